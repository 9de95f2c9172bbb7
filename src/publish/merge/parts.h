// Where each published file's rows are in a merged file. The list is a key-value entry of the
// merged file's footer, and lets a correction take one file out again.
#pragma once

#include <cstdint>
#include <span>
#include <string>
#include <vector>

#include "base/hash.h"
#include "base/result.h"
#include "format/file_entry.h"
#include "format/merge.h"

namespace lacuna::publish {

// A part that was itself merged contains other parts.
struct Part {
  std::string name;
  Digest id;
  uint32_t first_row_group = 0;
  uint32_t row_groups = 0;
};

// Empty if the file is not a merged one.
std::vector<Part> PartsOf(const format::Footer& footer);

// For merging these files whole.
format::MergeOptions JoinParts(std::span<const format::FileEntry> files,
                               std::span<const format::FooterPtr> footers);

// For copying one merged file without some of its parts, given by name and id. Fails with
// kNotFound if it has no such part.
Result<format::MergeOptions> LeaveOutParts(const format::Footer& merged,
                                           std::span<const Part> unwanted);

}  // namespace lacuna::publish
