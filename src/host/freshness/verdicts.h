// What the origins' replies mean for a query. These ask nobody and change nothing.
#pragma once

#include <optional>
#include <string>
#include <string_view>

#include "base/result.h"
#include "format/token.h"
#include "net/moment_wire.h"

namespace lacuna::host {

// Whether an origin gave this error as its answer, as opposed to giving none.
bool IsAnswer(const Error& error);

Error Unconfirmed(std::string_view what, const Error& cause);
Error Dropped(std::string_view table);
Error Expired(const net::Version& version);

// Refuses as stale unless the head is the floor or one of its descendants. `uuid` is that of the
// floor's table, or is empty if the floor is only a bound that a partner has set.
Status CheckAgainstFloor(const net::HeadsReply::Found& found, const format::Token& floor,
                         const std::string& uuid);
// Fails unless `version`, which has the token's number, is the token's and has not expired.
Status CheckServed(const format::Token& token, const net::Version& version);
// The same, but silence passes.
Status CheckServedIfKnown(const format::Token& token, const Result<net::Version>& version);

}  // namespace lacuna::host
