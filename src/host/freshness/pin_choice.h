// Which versions the name of a pin stands for. It touches no disk and no network.
#pragma once

#include <cstddef>
#include <map>
#include <set>
#include <string>
#include <vector>

#include "base/result.h"
#include "format/token.h"
#include "mirror/types.h"

namespace lacuna::host {

using TokensByTable = std::map<std::string, format::Token>;

// A name, with the pin and the tag that have it. Either may be absent.
struct PinAndTag {
  std::string name;
  std::vector<mirror::PinRecord> fetches;  // The last first.
  std::vector<format::Token> dropped;      // See mirror::PinnedVersion::is_dropped.
  TokensByTable tagged;
  bool tag_known = false;  // An origin has just said what the tag is, or that there is none.

  // Takes in a fetch that is earlier than those it has, with only the versions that it stands for.
  void AddFetch(mirror::PinRecord fetch);
  void AddTag(const mirror::PinRecord& tag);
  // The tables that either has.
  std::set<std::string> Tables() const;
  // Fails if the pin has another version of the table than the tag has.
  Status CheckAgree(const std::string& table) const;

  // The newest versions of `tables`, which are among Tables(), that have no mere part of a commit
  // across tables. Fails if there are none. What the host holds plays no part: an older version
  // may need no chunk at all, and so turn a hole into an answer.
  Result<TokensByTable> Choose(const std::set<std::string>& tables) const;
};

}  // namespace lacuna::host
