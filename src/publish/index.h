// `lacuna index`: giving outlines (format/outline.h) to the files that earlier releases published.
#pragma once

#include <cstdint>
#include <span>

#include "base/result.h"
#include "publish/head/commit.h"
#include "publish/workspace.h"

namespace lacuna::publish {

struct Indexed {
  Outcome outcome;
  uint64_t files = 0;
};

// Reads only the footers of those of `files` that lack one, and commits new entries for those that
// the head still has. No file changes, so hosts keep all that they hold.
Result<Indexed> Index(Table& table, const Snapshot& snapshot,
                      std::span<const format::FileEntry> files, const Workspace& workspace);

}  // namespace lacuna::publish
