// `lacuna compact`: merging small files, beside appends and corrections.
#pragma once

#include <cstdint>
#include <span>

#include "base/result.h"
#include "publish/export.h"
#include "publish/head/commit.h"
#include "publish/merge/compaction_plan.h"
#include "publish/rows/row_editor.h"
#include "publish/workspace.h"

namespace lacuna::publish {

struct Compacted {
  Outcome outcome;
  uint64_t inputs = 0;
  uint64_t outputs = 0;
  uint64_t bytes = 0;
  uint64_t groups_overtaken = 0;  // left out, because another commit changed one of their files
};

struct CompactOptions {
  CompactionLimits limits;
  SortOrder order;  // if it has keys, the rows of each output are sorted together
  // Files merge only if their writers recorded the same, except under these keys. An output lacks
  // those on which its inputs differ.
  std::vector<std::string> dropped_keys;
  bool dry_run = false;  // only count
  Rewriter rewrite;      // for a sort of files with different schemas
};

// Merges some of `files`, which are files of `snapshot` in its order. A merge is committed only if
// the head still has the very files that went into it. Fails with kConflict if that leaves none.
Result<Compacted> Compact(Table& table, const Snapshot& snapshot,
                          std::span<const format::FileEntry> files, const CompactOptions& options,
                          const Workspace& workspace);

}  // namespace lacuna::publish
