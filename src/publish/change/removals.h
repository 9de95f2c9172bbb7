// What a change takes out of a version, and whether it may.
#pragma once

#include <cstdint>
#include <map>
#include <span>
#include <string>
#include <vector>

#include "base/result.h"
#include "format/tree/added_files.h"
#include "publish/change/change.h"

namespace lacuna::publish {

using format::kDeleteOperation;

// How a change's removals fall in one version.
struct Removed {
  struct Split {
    format::FileEntry merged;
    std::vector<Part> parts;
  };
  std::vector<std::string> whole;
  std::map<std::string, Split> splits;  // by the merged file's name
  // For a deletion of rows.
  std::map<std::string, format::FileEntry> thinned;  // by name
  std::vector<std::string> emptied_parts;
  std::vector<std::string> forgotten;  // parts that had no rows, of files that lose none
  uint64_t rows = 0;
};

std::vector<std::string> NamesOf(std::span<const Removal> removals);
// Whether a version after `after`, up to `last`, may have taken rows out of a file that it kept.
Result<bool> MayHaveLostRows(Table& table, uint64_t after, uint64_t last);

// What can't be removed goes into `problems`.
Result<Removed> FindRemoved(Table& table, const format::Tree& tree, const Change& change,
                            std::span<const Removal> removals, Problems& problems);
// Adds to `problems` the files that have been published again, with the same bytes, since the
// publisher saw them.
Status CheckNotPublishedAgain(Table& table, const format::Root& head,
                              std::span<const Removal> removals, Problems& problems);
// Adds to `problems` the files that have lost rows since the publisher saw them, if others are to
// take their place: those were made without knowing of it.
Status CheckNoRowsReturn(Table& table, const format::Root& head, const Change& change,
                         std::span<const Removal> removals, const Workspace& workspace,
                         Problems& problems);
// Adds to `problems` a folder of --replace that had no file when the publisher looked, if it has
// one by now, or had one that was rewritten into files that stay.
Status CheckScopesAreStillEmpty(Table& table, const format::Root& head, const Change& change,
                                Problems& problems);

// Adds to `removals` the names that no row is left under.
Result<Removed> DeleteRows(Table& table, const format::Root& root, const Change& change,
                           const Workspace& workspace, std::vector<Removal>& removals);

// Files that were made from `basis` would bring back what has been taken away since. `head` is a
// draft of the next version.
Status CheckBasis(const format::Root& basis, const format::Root& head, bool replace_all);
Status CheckNoRowsDeleted(Table& table, const format::Root& basis, const format::Root& head,
                          std::span<const Removal> removals);

}  // namespace lacuna::publish
