// What a leaf's values stand for, where the Parquet schema does not say and a footer's key does.
#pragma once

#include <cstdint>
#include <map>
#include <string>
#include <string_view>
#include <vector>

namespace lacuna::mend {

struct Meaning {
  enum class Kind : uint8_t {
    kNone,
    kDuration,
    kInstant,
    kLocalTimestamp,
    kTimeOfDay,
    kDate,
    kMonths,
    kPeriod,
    kInt128,
    kUnsignedInt128,
    kBoolean,
    kVariant,  // a part of one
  };
  Kind kind = Kind::kNone;
  int64_t unit_nanos = 1;
  std::string frequency;     // of a period, as pandas names it
  bool overrules = false;    // what the Parquet schema says
  bool has_no_zone = false;  // If it is stored as a timestamp, that is a local one.
};

// For each top-level column, by name, the meaning of each of its leaves.
using ColumnMeanings = std::map<std::string, std::vector<Meaning>>;

inline constexpr std::string_view kArrowKey = "ARROW:schema";
inline constexpr std::string_view kPandasKey = "pandas";
inline constexpr std::string_view kSparkKeyPrefix = "org.apache.spark.";
inline constexpr std::string_view kHiveCalendarKey = "writer.date.proleptic";
inline constexpr std::string_view kHiveZoneKey = "writer.time.zone";
inline constexpr std::string_view kHiveLegacyZonesKey = "writer.zone.conversion.legacy";
// Arrow's own version is left out, so that an upgrade alone does not make another file.
inline constexpr std::string_view kOwnWriter = "lacuna publish";

// Python writes NaN, which JSON lacks, if a frame's attributes have one. Text is left as it is.
std::string WithoutNonNumbers(std::string_view text);

// Each takes the value of its writer's key, and throws Failure if that is malformed.
ColumnMeanings ArrowMeanings(std::string_view value);
ColumnMeanings PandasMeanings(std::string_view value);
ColumnMeanings SparkMeanings(std::string_view value);

// A named index of evenly spaced integers, of which pandas stores only the ends.
struct RangeIndex {
  std::string name;
  int64_t start = 0;
  int64_t step = 1;
  int64_t rows = 0;
};

std::vector<RangeIndex> PandasRangeIndexes(std::string_view value);

}  // namespace lacuna::mend
