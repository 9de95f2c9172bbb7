// How an origin learns which tier a client means.
#pragma once

#include <string_view>

namespace lacuna::net {

// The origins that the client is configured with, between commas. It is sent with each request that
// any origin may answer.
inline constexpr std::string_view kSeedsHeader = "Lacuna-Origins";

}  // namespace lacuna::net
