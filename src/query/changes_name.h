// The names under which the engine asks a Source for the parts of changes_since().
#pragma once

#include <optional>
#include <string>
#include <string_view>
#include <utility>

#include "query/source.h"

namespace lacuna::query {

// One of the four lists of format::VersionChanges.
struct ChangesPart {
  bool came = false;
  bool doubtful = false;
  bool in_order = false;  // as for format::FindChanges()
};

inline std::string ChangesName(ChangesPart part, const std::string& version) {
  return std::string{kAddedSince, part.came ? '>' : '<'} + (part.doubtful ? "?" : "") +
         (part.in_order ? "=" : "") + version;
}

// Of a name that starts with kAddedSince. One for rows_since() has only a version.
inline std::pair<std::optional<ChangesPart>, std::string> SplitChangesName(std::string_view name) {
  name.remove_prefix(1);
  if (!name.starts_with('<') && !name.starts_with('>')) return {std::nullopt, std::string(name)};
  ChangesPart part{name.front() == '>', name.substr(1).starts_with('?')};
  name.remove_prefix(part.doubtful ? 2 : 1);
  part.in_order = name.starts_with('=');
  return {part, std::string(name.substr(part.in_order ? 1 : 0))};
}

}  // namespace lacuna::query
