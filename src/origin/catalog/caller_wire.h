// How an origin tells another which tier it calls from.
#pragma once

#include <string_view>

namespace lacuna::origin {

// Every call between origins has this header, except a call from an origin of 0.5.0. It lists the
// ids of the caller's tier, between commas. If the tier has no id yet, it lists every address that
// the caller knows to have been in the tier.
inline constexpr std::string_view kCallerHeader = "Lacuna-Caller";
// The id of the etcd cluster that the caller follows, in decimal. It is absent until the caller has
// reached that etcd.
inline constexpr std::string_view kCallersEtcdHeader = "Lacuna-Etcd";

}  // namespace lacuna::origin
