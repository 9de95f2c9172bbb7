// How an origin tells a client which origins are unwell. See journal/wellness.md.
#pragma once

#include <string_view>

namespace lacuna::net {

// Both come with the membership and with each answer from the catalog, and list members between
// commas. They are only advice. An origin that lists itself is believed about nobody else, since
// it may be the one that is cut off.
inline constexpr std::string_view kDownHeader = "Lacuna-Down";  // They do not answer.
inline constexpr std::string_view kSlowHeader = "Lacuna-Slow";  // Their answers or disks are late.
// Stands for the sender in kSlowHeader, whatever the client calls it.
inline constexpr std::string_view kSelf = "self";

}  // namespace lacuna::net
