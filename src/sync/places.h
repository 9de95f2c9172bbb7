// Keeps the rows that a sync reads again where they were in the table's order, and new ones last.
#pragma once

#include <span>

#include "sync/difference.h"
#include "sync/snapshot.h"

namespace lacuna::sync {

// Call after Difference::Complete. Names the leaving file whose place each such file takes, and
// puts those files in the order that their rows had, which need not be the source's. In a
// lake, a file that has lost or regained rows under another name counts as read again.
Status KeepPlaces(publish::Table& table, const format::Tree& tree, const Difference& difference,
                  bool is_lake, publish::Change& change);

// Then one of these gives the files with new names their Change::forebears, where that is known.
void TraceByCommits(std::span<const SourceCommit> commits, const Difference& difference,
                    publish::Change& change);
// In a folder, a file may stand for the one with its bytes, or else for those that no unchanged
// file parts it from in the order of names.
void TraceByNames(const Difference& difference, AfterPoint reading, publish::Change& change);

}  // namespace lacuna::sync
