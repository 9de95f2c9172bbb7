// How an origin tells another which tier it calls from.
#pragma once

#include <string_view>

namespace lacuna::origin {

// The caller's address and then its tier's ids, between commas. It is sent once the caller has the
// roster of a tier with an id.
inline constexpr std::string_view kCallerHeader = "Lacuna-Caller";

}  // namespace lacuna::origin
