// Judging a change's files by how their columns differ from those of the files before them.
#pragma once

#include <span>
#include <string>
#include <vector>

#include "base/result.h"
#include "publish/change/change.h"
#include "publish/change/removals.h"

namespace lacuna::publish {

// Fails with kConflict (table_changed) if a name in the change's condition or edits of columns has
// passed to another column since the options were given.
Status CheckOptionsKeepColumns(Table& table, const format::Root& head, const Change& change,
                               const Workspace& workspace);

// Adds to `problems` each of `files` in which a column may have been renamed, unless the change
// allows that, which the draft then records. Returns notes on the other differences.
//
// `draft` follows `head`, and its columns have admitted the files.
Result<std::vector<std::string>> JudgeColumnChanges(Table& table, const format::Root& head,
                                                    format::Root& draft, const Change& change,
                                                    const Removed& removed,
                                                    std::span<const StagedFile* const> files,
                                                    Problems& problems);

}  // namespace lacuna::publish
