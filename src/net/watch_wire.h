// How a client that waits for a long request learns that it no longer reaches the origin.
#pragma once

#include <string_view>

namespace lacuna::net {

// A random name that the client gives the request.
inline constexpr std::string_view kRequestNameHeader = "Lacuna-Request";
// On a ping, the name of the request that the client waits for. The reply has this header only if
// the origin is not serving that request.
inline constexpr std::string_view kAwaitedHeader = "Lacuna-Awaited";

}  // namespace lacuna::net
