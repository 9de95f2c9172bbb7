// Putting a change's files into the table's order, and cutting merged files around them.
#pragma once

#include <map>
#include <string>
#include <vector>

#include "base/result.h"
#include "format/tree/tree_edit.h"
#include "publish/change/change.h"
#include "publish/change/removals.h"
#include "publish/change/sift.h"

namespace lacuna::publish {

// By the name of each file that was cut from a merged one: that one, and the parts that it lacks.
using Pieces = std::map<std::string, Removed::Split>;

struct Arranged {
  Pieces pieces;
  std::map<std::string, std::string>
      leavers;  // by the name of a new file that has the place of one
  // By the name of a new file that is stored last: the index of the moved row that it goes before.
  std::map<std::string, uint64_t> moved;
};

// No place is inferred. Files go last, or where --before says, except that a replacement stands as
// one block where the first file that it empties stood, or else where the correction stood that is
// its first row. Fails with kConflict (place_in_doubt) if it starts inside a file that stays.
//
// Adds the removals and `entries` to `edit`, which has the updates and the published ids. `head` is
// the version that is edited, and `draft` has the next one's number and columns.
Result<Arranged> Arrange(Table& table, const format::Root& head, const format::Root& draft,
                         const Change& change, const Removed& removed, const Arrivals& arrivals,
                         std::vector<format::FileEntry> entries, const Workspace& workspace,
                         format::TreeEdit& edit);

}  // namespace lacuna::publish
