// One client's statements, in the simple and the extended protocol.
#pragma once

#include <atomic>
#include <functional>

#include "base/result.h"
#include "postgres/answer.h"
#include "postgres/connection.h"
#include "postgres/settings.h"

namespace lacuna::postgres {

// Returns when the client leaves or breaks the protocol. Setting `cancelled`, from any thread, ends
// the statement that is running. It also ends once `may_stay` fails, which is asked for each
// request.
Status RunSession(Connection& connection, const Settings& settings, const CallHost& call_host,
                  const std::function<Status()>& may_stay, std::atomic<bool>& cancelled);

}  // namespace lacuna::postgres
