// One client's statements, in the simple and the extended protocol.
#pragma once

#include <atomic>

#include "base/result.h"
#include "postgres/answer.h"
#include "postgres/connection.h"
#include "postgres/settings.h"

namespace lacuna::postgres {

// Returns when the client leaves or breaks the protocol. Setting `cancelled`, from any thread, ends
// the statement that is running.
Status RunSession(Connection& connection, const Settings& settings, const CallHost& call_host,
                  std::atomic<bool>& cancelled);

}  // namespace lacuna::postgres
