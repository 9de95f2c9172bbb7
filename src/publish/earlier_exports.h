// Merged files that a table has taken from an export without learning their parts. 0.2.0 did not
// look for those, and its export left them out of a file that it wrote again.
#pragma once

#include <optional>
#include <span>
#include <string>

#include "base/result.h"
#include "publish/contents.h"
#include "publish/head/table.h"
#include "publish/input/staged_file.h"

namespace lacuna::publish {

// Links the parts that such files list, and notes as *untold* those that list none. It reads the
// whole name index, unless an earlier commit has done this.
Status LinkEarlierExports(Table& table, const format::Root& root, Contents& contents);

// Notes those of a commit's new files that are untold.
Status NoteUntold(std::span<const StagedFile* const> files, Contents& contents);

// The name of an untold file that may have all the rows of this one. Only a table with times can
// tell that from a new file, so in any other there is none.
Result<std::optional<std::string>> FindUntoldHolder(Table& table, const format::Root& root,
                                                    Contents& contents, const StagedFile& file);

}  // namespace lacuna::publish
