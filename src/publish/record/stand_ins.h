// A file *stands in* for another if it came in the place of that one's rows, with no claim to have
// them. It may be merged, rewritten, corrected or replaced in turn, any number of times, and
// whatever then has its rows or its place stands in too.
#pragma once

#include <optional>
#include <set>
#include <string>
#include <utility>

#include "rules/record/contents.h"

namespace lacuna::publish {

// Those that came when a file left. One that only lost rows is noted as after an upsert.
struct StandIns {
  std::set<rules::Published> files;
  // Its name was loaded again beside them, and no longer means them. An earlier file's still does.
  bool are_released = false;

  static Result<StandIns> Of(const rules::Published& old, const format::Tree& tree,
                             format::PageSource& pages);
  std::pair<std::string, std::string> AsNote(const rules::Published& old) const;
};

// The files that are among `files`, have had their rows or have stood in for them.
struct Followed {
  std::set<rules::Published> all;
  std::set<rules::Published> staying;
  std::set<rules::Published> removed;  // with nothing in their place
};
Result<Followed> FollowStandIns(std::set<rules::Published> files, const format::Tree& tree,
                                format::PageSource& pages, rules::Contents& contents,
                                const rules::Contents::Upserts& upserts);

// A correction may be replaced in two steps: it is removed, and then a file of its name comes. So
// this also follows such a file, unless that came in the place of some other.
Result<Followed> FollowRepublished(std::set<rules::Published> files, const format::Tree& tree,
                                   format::PageSource& pages, rules::Contents& contents,
                                   const rules::Contents::Upserts& upserts);

}  // namespace lacuna::publish
