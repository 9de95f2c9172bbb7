// Which files of a live table are due to be merged. It follows from a version's pages alone, so
// whoever takes the merging over goes on where the last one died.
#pragma once

#include <cstdint>
#include <span>
#include <string>
#include <vector>

#include "base/result.h"
#include "format/file_entry.h"
#include "format/root.h"
#include "format/tree/page.h"

namespace lacuna::format {

// A row is merged twice at most, so a host fetches it three times at most.
enum class MergeLevel : uint8_t {
  kFirst = 1,   // of small files as they were committed
  kSecond = 2,  // of the outputs of the first
};

struct LivePlan {
  // In the table's order. The files of each are neighbours, with the same folder values.
  std::vector<std::vector<FileEntry>> merges;
  // The `since` for the next plan: no file that was written earlier is due, or can become so.
  uint64_t since = 0;
};

// Of the files that were written in version `since` or later. It reads no page without one.
Result<LivePlan> PlanLiveMerges(const Root& root, MergeLevel level, uint64_t since,
                                PageSource& pages);

// It has the level. Names sort by age, so a merge changes few pages of the name index.
std::string LiveMergeName(std::span<const FileEntry> inputs, MergeLevel level);

}  // namespace lacuna::format
