// Merged files that 0.2.0 took from an export without noting their parts.
#pragma once

#include <vector>

#include "base/result.h"
#include "publish/head/table.h"
#include "publish/rows/parts.h"
#include "rules/record/contents.h"

namespace lacuna::publish {

// The files with a compaction's name that no compaction of this table made. It reads the whole name
// index.
Result<std::vector<rules::Published>> ListMergedElsewhere(Table& table, const format::Tree& tree);
// The parts of one of them. `holder` is the file itself, or what it has been merged into.
std::vector<Part> PartsWithin(const rules::Published& file, const format::NamedFile& holder,
                              const format::Footer& footer);

// Links the parts that such files list, and notes those that list none (untold.h). It reads the
// whole name index, unless an earlier commit has done this.
Status LinkEarlierExports(Table& table, const format::Root& root, rules::Contents& contents);

}  // namespace lacuna::publish
