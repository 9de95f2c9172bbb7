// Merged files that a table has taken from an export without learning their parts. 0.2.0 did not
// look for those, and its export left them out of a file that it wrote again.
#pragma once

#include <map>
#include <span>
#include <string>
#include <vector>

#include "base/result.h"
#include "publish/contents.h"
#include "publish/head/table.h"
#include "publish/input/staged_file.h"
#include "publish/merge/deletion.h"

namespace lacuna::publish {

// The files with a compaction's name that no compaction of this table made. It reads the whole name
// index.
Result<std::vector<Published>> ListMergedElsewhere(Table& table, const format::Tree& tree);
// The parts of one of them. `holder` is the file itself, or what it has been merged into.
std::vector<Part> PartsWithin(const Published& file, const format::NamedFile& holder,
                              const format::Footer& footer);

// Links the parts that such files list, and notes as *untold* those that list none. It reads the
// whole name index, unless an earlier commit has done this.
Status LinkEarlierExports(Table& table, const format::Root& root, Contents& contents);

// Notes those of a commit's new files that are untold.
Status NoteUntold(std::span<const StagedFile* const> files, Contents& contents);

// Those of a commit's new files whose rows may all be in an untold file, with its name. Without
// times most files lie within its bounds, so they count only if together they could fill it, or if
// `rows` finds their least and greatest numbers there. That may be null.
Result<std::map<const StagedFile*, std::string>> FindUntoldHolders(
    Table& table, const format::Root& root, Contents& contents,
    std::span<const StagedFile* const> files, const RowRemover* rows);

}  // namespace lacuna::publish
