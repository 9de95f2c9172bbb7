// The versions that a user named for a query.
#pragma once

#include <map>
#include <optional>
#include <span>
#include <string>

#include "base/result.h"
#include "format/token.h"

namespace lacuna::host {

// Wherever a tag can stand, so can the name of one of this host's pins.
struct NamedVersions {
  std::map<std::string, format::VersionName> by_table;
  // A tag or a time, with no table: it holds for every table that is not named above.
  std::optional<format::VersionName> for_others;

  // Empty if the table is read at its latest.
  std::optional<format::VersionName> For(const std::string& table) const;
};

// Fails if a name is malformed, or a table is given two versions.
Result<NamedVersions> ParseNamedVersions(std::span<const std::string> names);

}  // namespace lacuna::host
