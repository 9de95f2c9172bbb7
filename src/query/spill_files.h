// Where the engine puts the blocks that do not fit in its memory.
//
// DuckDB's own temporary files have no checksums, and any user may read them. So its files exist
// here only as names. Their blocks lie in one file of ours, and each has its hash in memory.
#pragma once

#include <functional>
#include <memory>
#include <string_view>

#include "base/file.h"
#include "base/result.h"
#include "query/duck.h"

namespace lacuna::query {

// How the duck::IOException starts if a block does not read back as it was written.
inline constexpr std::string_view kSpillDamaged = "the disk damaged rows that were spilled";
// And if the disk has no room for one.
inline constexpr std::string_view kSpillDiskFull = "the disk has no room for the rows to spill";

// Called once, at the first spill. The file must be empty.
using SpillOpener = std::function<Result<std::unique_ptr<File>>()>;

// Call it before the first query. `folder` is the database's temporary directory.
void RegisterSpillFiles(duck::DatabaseInstance& database, const Path& folder, SpillOpener open);

}  // namespace lacuna::query
