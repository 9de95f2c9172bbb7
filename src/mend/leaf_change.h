// How one leaf's type and values must change for the engine to read what the writer meant.
#pragma once

#include <parquet/types.h>

#include <cstdint>
#include <limits>
#include <memory>
#include <optional>
#include <string>

#include "mend/cells.h"
#include "mend/meaning.h"
#include "mend/stored_ranges.h"

namespace lacuna::mend {

struct LeafChange {
  std::string what;  // the leaf is...: "a duration, now in nanoseconds"
  std::shared_ptr<const parquet::LogicalType> logical;
  parquet::Type::type physical = parquet::Type::INT64;
  int length = -1;
  Conversion conversion;  // empty if the bytes stay; may throw Failure
  bool is_duration = false;
};

// Empty if the leaf is right as it is, which may take reading it. Throws Failure if no type of ours
// holds its values.
std::optional<LeafChange> ChangeOfLeaf(const Input& input, int leaf, const Meaning& meaning);

// Arrow's times of day have no zone, but its older writers mark them all as in UTC. Empty for any
// other leaf.
std::optional<LeafChange> WithoutFalseZone(const parquet::ColumnDescriptor& leaf,
                                           const Meaning& meaning);

// Whether the leaf has instants that the engine would take for local times, although neither
// `meaning` nor Spark's keys call them instants. Parquet defines a timestamp with only the legacy
// annotation as one, and Hive stores its INT96 times in UTC if it names its own zone.
bool HasUnmarkedInstants(const Input& input, int leaf, const Meaning& meaning);

// For a leaf whose `stored` values may lie outside its AllowedRange. A decimal gets more digits.
// Empty if they all lie within. Throws Failure if no type of ours holds them.
std::optional<LeafChange> ToHoldValues(const Input& input, int leaf, const Meaning& meaning,
                                       const IntegerRange& stored);

// Throws Failure if the leaf has a time or a duration that the engine would take for infinite.
void RefuseEndsOfTime(const Input& input, int leaf, const Meaning& meaning);

// How pandas holds NaT.
inline constexpr int64_t kNotATime = std::numeric_limits<int64_t>::min();
// What that value stands for in a required leaf of times or durations. It is unknown in a file that
// an earlier release wrote again (format/writers.h).
enum class LowestTime : uint8_t { kAbsent, kTime, kNull, kUnknown };
LowestTime FindLowestTime(const Input& input, int leaf, const Meaning& meaning);

}  // namespace lacuna::mend
