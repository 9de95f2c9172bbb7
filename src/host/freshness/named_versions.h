// The versions that a user named for a query.
#pragma once

#include <map>
#include <optional>
#include <span>
#include <string>
#include <string_view>

#include "base/result.h"
#include "format/token.h"
#include "host/user.h"
#include "mirror/types.h"

namespace lacuna::host {

// In place of a version: the one that is the latest as the query starts. No tag can have this name.
inline constexpr std::string_view kAtStart = ":start";

// Wherever a tag can stand, so can the name of one of this host's pins.
struct NamedVersions {
  std::map<std::string, format::VersionName> by_table;
  // A tag or a time, with no table: it holds for every table that is not named above.
  std::optional<format::VersionName> for_others;
  User user;  // who named them
  bool others_at_start = false;

  // Empty if the table is read at its latest.
  std::optional<format::VersionName> For(const std::string& table) const;
};

// Fails if a name is malformed or can be read two ways, or a table is given two versions. `pins`
// are the host's.
Result<NamedVersions> ParseNamedVersions(std::span<const std::string> names,
                                         std::span<const mirror::PinInfo> pins, const User& user);

// Fails if a query would read this name, or TABLE@ and this name, as another version.
Status CheckNewPinName(const std::string& name);

}  // namespace lacuna::host
