// `lacuna index`: giving outlines (format/outline.h) and filter files to the files that lack them.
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

// Reads the footers of those of `files` that lack an outline, and with `filters` the whole of those
// that lack filters. It commits new entries for those that the head still has. No file changes, so
// hosts keep all that they hold.
Result<Indexed> Index(Table& table, const Snapshot& snapshot,
                      std::span<const format::FileEntry> files, const Workspace& workspace,
                      bool filters = false);

}  // namespace lacuna::publish
