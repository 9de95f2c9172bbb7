// Which files a compaction merges.
#pragma once

#include <cstdint>
#include <optional>
#include <set>
#include <span>
#include <vector>

#include "base/hash.h"
#include "format/file_entry.h"

namespace lacuna::publish {

// Of each output. A host fetches a whole footer to read any of a file, and it takes about 20 KB a
// row group at 120 columns.
struct CompactionLimits {
  uint64_t row_groups_max = 128;
  uint64_t bytes_max = uint64_t{1} << 30;
};

// Only files within half of both limits are merged, so that a nearly full file is not copied again
// each night for the sake of a few more rows.
bool IsSmall(const format::FileEntry& file, const CompactionLimits& limits);

// Equal for files that can be merged without changing any answer: their Parquet schemas and
// folder values are the same, and the same ones of their columns are in the table. A file that
// was re-sorted merges with no other.
Digest CompatibilityKey(const format::FileEntry& file, const format::Footer& footer,
                        std::span<const format::Column> columns);

// Groups of candidates with equal keys, as ascending places in `files`. A file with no key is no
// candidate, and no group spans one of its own partition, so that each covers a narrow range of
// time. Nor does a file jump over a correction: one that was written after a file that follows it,
// or by one of the versions in `corrections`. A group that has a correction jumps over nothing.
std::vector<std::vector<size_t>> PlanCompaction(std::span<const format::FileEntry> files,
                                                std::span<const std::optional<Digest>> keys,
                                                const CompactionLimits& limits,
                                                const std::set<uint64_t>& corrections = {});

}  // namespace lacuna::publish
