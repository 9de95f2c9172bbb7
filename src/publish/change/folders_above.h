// `column=value` folders that lie above the names of a table's files and give it no column. While
// all the files have one value there, as in env=prod/lake, that loses nothing. A second value may
// be another partition or only another run, so the user is asked, once.
#pragma once

#include "base/result.h"
#include "publish/change/change.h"
#include "publish/change/sift.h"

namespace lacuna::publish {

// Whether the version has a column that has or had this name, or has dropped one.
bool KnowsColumn(const format::Root& root, const std::string& name);

// Adds to `problems`, as bad_partition, a new file that has a second value and was given no --base.
// Keeps the values in a note of `arrivals`, from the table's first files on. `tree` is the one that
// is edited, and `draft` has the next version's columns.
Status CheckFoldersAbove(Table& table, const format::Tree& tree, const format::Root& draft,
                         Arrivals& arrivals, Problems& problems);

}  // namespace lacuna::publish
