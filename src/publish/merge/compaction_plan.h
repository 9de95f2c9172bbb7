// Which files a compaction merges.
#pragma once

#include <cstdint>
#include <optional>
#include <span>
#include <string>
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

// The same, for files that may first be given the table's columns, as in a live merge.
Digest JoinKey(const format::FileEntry& file, const format::Footer& footer,
               std::span<const format::Column> columns);

// Which files the rows of a merge may move past.
enum class Passing : uint8_t {
  kNone,             // So every row keeps its place, and every tie its winner.
  kOtherPartitions,  // For a compaction that was asked to sort.
};

// Equal for files that must keep their order among each other.
std::string LaneOf(const format::FileEntry& file, Passing passing);

// Groups of neighbours in a lane that have equal keys, as ascending places in `files`. A file with
// no key is in no group.
std::vector<std::vector<size_t>> PlanCompaction(std::span<const format::FileEntry> files,
                                                std::span<const std::optional<Digest>> keys,
                                                const CompactionLimits& limits, Passing passing);

}  // namespace lacuna::publish
