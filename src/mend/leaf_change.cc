#include "mend/leaf_change.h"

#include <arrow/util/decimal.h>

#include <algorithm>
#include <limits>

#include "base/text.h"
#include "format/bounds.h"
#include "format/writers.h"
#include "mend/calendar.h"

namespace lacuna::mend {
namespace {

using parquet::LogicalType;
using Kind = Meaning::Kind;
using Physical = parquet::Type;
using Unit = LogicalType::TimeUnit;

constexpr int64_t kFirstDayOf1900 = -25'567;
constexpr int64_t kDayNanos = kDayMicros * 1000;
constexpr int64_t kEndOfTime = std::numeric_limits<int64_t>::max();
constexpr std::string_view kVersionsKey = "lacuna.versions";  // In a query's result.

struct Int96 {
  int64_t micros = 0;
  int64_t nanos = 0;  // past the microsecond
  bool regular = true;
};

// Spark overflows as it writes years past 287,000, and back again as it reads them. It also gives
// days before 4713 BC a sign, which the engine ignores.
Int96 ReadInt96(std::string_view bytes) {
  constexpr int64_t kJulianDayOf1970 = 2'440'588;
  const auto nanos = Load<int64_t>(bytes);
  const auto day = Load<int32_t>(bytes.substr(8));
  const uint64_t micros = (static_cast<uint64_t>(day - kJulianDayOf1970) * kDayMicros) +
                          static_cast<uint64_t>(FloorDivide(nanos, 1000));
  return {static_cast<int64_t>(micros), ((nanos % 1000) + 1000) % 1000,
          day >= 0 && nanos >= 0 && nanos < kDayNanos};
}

int64_t NanosOf(Unit::unit unit) {
  if (unit == Unit::MILLIS) return 1'000'000;
  return unit == Unit::MICROS ? 1000 : 1;
}

Unit::unit UnitOf(int64_t nanos) {
  if (nanos >= 1'000'000) return Unit::MILLIS;
  return nanos == 1000 ? Unit::MICROS : Unit::NANOS;
}

std::string BigEndian(const arrow::Decimal128& number) {
  std::string bytes = BytesOf(number.ToBytes());
  std::ranges::reverse(bytes);
  return bytes;
}

arrow::Decimal128 AsDecimal(format::Int128 number) {
  return {static_cast<int64_t>(number >> 64), static_cast<uint64_t>(number)};
}

bool IsUtc(std::string_view zone) {
  return zone == "UTC" || zone == "Etc/UTC" || zone == "GMT" || zone == "Z" || zone == "+00:00";
}

// Copied into the conversions that it makes, which outlive it.
class Judge {
 public:
  Judge(const Input& input, int leaf, Meaning meaning)
      : input_(input),
        index_(leaf),
        leaf_(input.leaf(leaf)),
        logical_(*leaf_.logical_type()),
        meaning_(std::move(meaning)) {}

  std::optional<LeafChange> Run() const {
    if (Is(Physical::INT96)) return OfInt96();
    if (logical_.is_timestamp()) return OfTimestamp();
    if (logical_.is_date()) return OfDate();
    if (logical_.is_decimal() && leaf_.type_precision() > kDigitsMax) return OfWideDecimal();
    if (logical_.is_BSON()) return LeafChange{"BSON, now a BLOB", {}, Physical::BYTE_ARRAY};
    if (IsDurationStoredAsTime()) {
      return OfDuration(NanosOf(As<parquet::TimeLogicalType>().time_unit()));
    }
    if (!logical_.is_none() && !logical_.is_int()) return std::nullopt;
    if (Is(Physical::INT64)) return OfInt64();
    if (Is(Physical::INT32)) return OfInt32();
    const bool is_int128 = meaning_.kind == Kind::kInt128 || meaning_.kind == Kind::kUnsignedInt128;
    if (is_int128) return OfInt128();
    return std::nullopt;
  }

  // The engine keeps these two values for the infinities, and writes them so itself.
  void RefuseEndsOfTime() const {
    const bool by_engine = input_.metadata().created_by().starts_with("DuckDB") ||
                           input_.metadata().created_by() == kOwnWriter ||
                           input_.Find(kVersionsKey);
    if (!CountsNanoseconds() || by_engine || !MayHaveEndsOfTime()) return;
    input_.ForEachValue(index_, [&](std::string_view bytes) {
      if (Load<int64_t>(bytes) != kEndOfTime && Load<int64_t>(bytes) != -kEndOfTime) return;
      Refuse(
          "the very least or greatest count of nanoseconds, as pandas' Timestamp.min, "
          "Timestamp.max and Timedelta.max are, which would be read as infinite",
          "write null there, or a value at least a nanosecond further in",
          Reason::kTimestampOutOfRange);
    });
  }

  bool MayHaveEndsOfTime() const {
    for (int i = 0; i < input_.metadata().num_row_groups(); ++i) {
      const auto known = input_.metadata().RowGroup(i)->ColumnChunk(index_)->statistics();
      if (!known || !known->HasMinMax()) return true;
      if (Load<int64_t>(known->EncodeMin()) <= -kEndOfTime ||
          Load<int64_t>(known->EncodeMax()) == kEndOfTime)
        return true;
    }
    return false;
  }

  bool HasUnmarkedInstants() const {
    if (meaning_.kind != Kind::kNone || meaning_.has_no_zone || BySpark()) return false;
    if (Is(Physical::INT96)) return ByHiveOutsideUtc();
    return logical_.is_timestamp() && As<parquet::TimestampLogicalType>().is_from_converted_type();
  }

  std::optional<LeafChange> ToHold(const IntegerRange& stored) const {
    const std::optional<IntegerRange> allowed = AllowedRange(leaf_);
    if (!allowed || allowed->Holds(stored) || IsDurationStoredAsTime()) return std::nullopt;
    if (logical_.is_time()) RefuseTimeOfDay();
    // Readers disagree on what such an integer is: some cut it, and some give null.
    if (logical_.is_int()) {
      Refuse(std::format("the value {}, though its type is for {} to {}",
                         static_cast<int64_t>(stored.min < allowed->min ? stored.min : stored.max),
                         static_cast<int64_t>(allowed->min), static_cast<int64_t>(allowed->max)),
             "write it as a wider integer");
    }
    if (!RangeOfDigits(kDigitsMax).Holds(stored)) RefuseDigits();
    // Two widths only, so that the files of one writer tend to agree.
    constexpr int kDigitsOfInt64 = 18;
    const bool is_short = RangeOfDigits(kDigitsOfInt64).Holds(stored);
    const int digits = is_short ? kDigitsOfInt64 : kDigitsMax;
    return LeafChange{
        std::format("decimals of more than the {} digits that it declares, now DECIMAL({},{})",
                    leaf_.type_precision(), digits, leaf_.type_scale()),
        LogicalType::Decimal(digits, leaf_.type_scale()),
        is_short ? Physical::INT64 : Physical::FIXED_LEN_BYTE_ARRAY, is_short ? -1 : 16,
        [&leaf = leaf_, is_short](std::string_view bytes) {
          const format::Int128 number = StoredInteger(leaf, bytes);
          return is_short ? BytesOf(static_cast<int64_t>(number)) : BigEndian(AsDecimal(number));
        }};
  }

 private:
  // As fastparquet does.
  bool IsDurationStoredAsTime() const {
    return meaning_.kind == Kind::kDuration && logical_.is_time() && Is(Physical::INT64);
  }

  [[noreturn]] void RefuseTimeOfDay() const {
    Refuse("a time of day before 00:00 or after 24:00",
           "write it as a duration or a timestamp, or with null for those times");
  }

  bool Is(Physical::type type) const { return leaf_.physical_type() == type; }

  template <typename Logical>
  const Logical& As() const {
    return static_cast<const Logical&>(logical_);
  }

  [[noreturn]] void Refuse(std::string_view what, std::string_view advice,
                           Reason::Known reason = Reason::kUnsupportedValue) const {
    throw Failure(Fail(Code::kInvalid, reason, "its column '{}' has {}; {}",
                       Printable(leaf_.path()->ToDotString()), what, advice));
  }

  bool BySpark() const {
    return !input_.Find(kArrowKey) && (SparkKey("version") || SparkKey("sql.parquet.row.metadata"));
  }

  std::optional<std::string> SparkKey(std::string_view name) const {
    return input_.Find(std::string(kSparkKeyPrefix) += name);
  }

  // Spark 3.0 left the legacy calendar, and 3.1 did so for INT96. Later ones say if they use it.
  bool HasLegacyCalendar() const {
    const bool int96 = Is(Physical::INT96);
    if (SparkKey(int96 ? "legacyINT96" : "legacyDateTime")) return true;
    const std::optional<std::string> version = SparkKey("version");
    if (!version) return BySpark();
    return version->starts_with("1.") || version->starts_with("2.") ||
           (int96 && version->starts_with("3.0."));
  }

  // Files that earlier releases mended have the key still, with dates that are already moved.
  bool HasHivesLegacyCalendar() const {
    return input_.Find(kHiveCalendarKey) == "false" && input_.metadata().created_by() != kOwnWriter;
  }

  // Before 1900 the old and new libraries also disagree on the offsets of zones.
  int64_t FromLegacyInstant(int64_t value, int64_t per_day, bool in_utc) const {
    const int64_t day = FloorDivide(value, per_day);
    if (day >= kFirstDayOf1900) return value;
    if (!in_utc ||
        __builtin_add_overflow(value, (FromLegacyCalendar(day) - day) * per_day, &value)) {
      Refuse("times before 1900 in Spark's legacy calendar, and a session zone that is not UTC",
             "write it again with Spark's rebase modes set to CORRECTED");
    }
    return value;
  }

  bool WrittenInUtc() const { return IsUtc(SparkKey("timeZone").value_or("")); }

  // In UTC, Hive's clock is the stored one. Arrow passes on the keys of the files that it has read.
  bool ByHiveOutsideUtc() const {
    const std::optional<std::string> zone = input_.Find(kHiveZoneKey);
    return zone && !IsUtc(*zone) && !input_.Find(kArrowKey);
  }

  template <typename T, typename Convert>
  bool ChangesAnyValue(const Convert& convert) const {
    bool changes = false;
    input_.ForEachValue(index_, [&](std::string_view bytes) {
      changes |= convert(Load<T>(bytes)) != Load<T>(bytes);
    });
    return changes;
  }

  std::optional<LeafChange> OfInt96() const {
    const bool has_legacy_offsets = meaning_.kind == Kind::kInstant && ByHiveOutsideUtc() &&
                                    input_.Find(kHiveLegacyZonesKey) == "true";
    const auto read = [*this, legacy = HasLegacyCalendar(), hive = HasHivesLegacyCalendar(),
                       utc = WrittenInUtc(), has_legacy_offsets](auto bytes) {
      Int96 value = ReadInt96(bytes);
      if (has_legacy_offsets && FloorDivide(value.micros, kDayMicros) < kFirstDayOf1900) {
        Refuse("times before 1900 that Hive moved to UTC by its legacy rules for zones",
               "write it again with hive.parquet.timestamp.write.legacy.conversion.enabled=false");
      }
      if (hive && FloorDivide(value.micros, kDayMicros) < kFirstGregorianDay) {
        Refuse("times before 1582-10-15 in Hive's legacy calendar",
               "write it again as text, or with null for those times");
      }
      if (legacy) value.micros = FromLegacyInstant(value.micros, kDayMicros, utc);
      return value;
    };
    constexpr int64_t kMicrosMax = (std::numeric_limits<int64_t>::max() / 1000) - 1;
    bool irregular = false;
    bool has_nanos = false;
    bool far = false;
    input_.ForEachValue(index_, [&](std::string_view bytes) {
      const Int96 value = read(bytes);
      irregular |= !value.regular || value.micros != ReadInt96(bytes).micros;
      has_nanos |= value.nanos != 0;
      far |= value.micros > kMicrosMax || value.micros < -kMicrosMax;
    });
    const bool instant = meaning_.kind == Kind::kInstant || BySpark();
    if (!instant && !irregular) return std::nullopt;
    if (has_nanos && far) {
      Refuse("both nanoseconds and times outside the years 1678 to 2261",
             "write it again in microseconds, or with null for those times",
             Reason::kTimestampOutOfRange);
    }
    return LeafChange{
        instant ? "INT96 instants, now with a time zone" : "INT96 times of far years",
        LogicalType::Timestamp(instant, has_nanos ? Unit::NANOS : Unit::MICROS), Physical::INT64,
        -1, [read, has_nanos](std::string_view bytes) {
          const Int96 value = read(bytes);
          return BytesOf(has_nanos ? (value.micros * 1000) + value.nanos : value.micros);
        }};
  }

  // Statistics only spare the search here: a file that lies in them gets what it claims.
  bool CountsNanoseconds() const {
    if (!Is(Physical::INT64)) return false;
    if (logical_.is_timestamp())
      return As<parquet::TimestampLogicalType>().time_unit() == Unit::NANOS;
    if (meaning_.kind == Kind::kDuration && logical_.is_time())
      return As<parquet::TimeLogicalType>().time_unit() == Unit::NANOS;
    return meaning_.unit_nanos == 1 &&
           (meaning_.kind == Kind::kDuration || meaning_.kind == Kind::kInstant ||
            meaning_.kind == Kind::kLocalTimestamp);
  }

  std::optional<LeafChange> OfTimestamp() const {
    const auto& type = As<parquet::TimestampLogicalType>();
    // The engine takes a timestamp that has only the older annotation for a local one.
    const bool zone_lost = type.is_from_converted_type()
                               ? meaning_.kind == Kind::kInstant || BySpark()
                               : meaning_.overrules && !type.is_adjusted_to_utc();
    LeafChange change{"instants, now with a time zone",
                      LogicalType::Timestamp(true, type.time_unit())};
    const auto rebase = [*this, per_day = kDayNanos / NanosOf(type.time_unit()),
                         utc = WrittenInUtc()](int64_t value) {
      return FromLegacyInstant(value, per_day, utc);
    };
    if (type.is_adjusted_to_utc() && HasLegacyCalendar() && ChangesAnyValue<int64_t>(rebase)) {
      change.what = "times in Spark's legacy calendar, now in the Gregorian one";
      change.conversion = [rebase](auto bytes) { return BytesOf(rebase(Load<int64_t>(bytes))); };
    }
    return zone_lost || change.conversion ? std::optional(change) : std::nullopt;
  }

  std::optional<LeafChange> OfDate() const {
    const bool hive = HasHivesLegacyCalendar();
    if ((!hive && !HasLegacyCalendar()) || !ChangesAnyValue<int32_t>(FromLegacyCalendar))
      return std::nullopt;
    return LeafChange{
        hive ? "dates in Hive's legacy calendar, now in the Gregorian one"
             : "dates in Spark's legacy calendar, now in the Gregorian one",
        LogicalType::Date(), Physical::INT32, -1, [](std::string_view bytes) {
          return BytesOf(static_cast<int32_t>(FromLegacyCalendar(Load<int32_t>(bytes))));
        }};
  }

  Conversion Times(int64_t factor, std::string_view too_large) const {
    if (factor == 1) return {};
    return [*this, factor, too_large](std::string_view bytes) {
      int64_t product = 0;
      if (__builtin_mul_overflow(Load<int64_t>(bytes), factor, &product)) {
        Refuse(too_large, "write it as a plain number, or with null for those values");
      }
      return BytesOf(product);
    };
  }

  LeafChange OfDuration(int64_t unit_nanos) const {
    return {"durations, now in nanoseconds",
            {},
            Physical::INT64,
            -1,
            Times(unit_nanos, "a duration of over 292 years"),
            true};
  }

  LeafChange OfPeriod() const {
    const auto text = [*this](std::string_view bytes) {
      std::optional<std::string> period = PeriodText(meaning_.frequency, Load<int64_t>(bytes));
      if (period) return *std::move(period);
      Refuse(std::format("pandas periods of the frequency '{}'", Printable(meaning_.frequency)),
             "write it as timestamps, with to_timestamp(), or as text");
    };
    return {"pandas periods, now text", LogicalType::String(), Physical::BYTE_ARRAY, -1, text};
  }

  // Rust's writer stores the Arrow types that Parquet lacks as bare integers.
  std::optional<LeafChange> OfInt64() const {
    const Unit::unit unit = UnitOf(meaning_.unit_nanos);
    switch (meaning_.kind) {
      case Kind::kDuration:
        return OfDuration(meaning_.unit_nanos);
      case Kind::kPeriod:
        return OfPeriod();
      case Kind::kInstant:
      case Kind::kLocalTimestamp:
        return LeafChange{"timestamps that were stored as integers",
                          LogicalType::Timestamp(meaning_.kind == Kind::kInstant, unit),
                          Physical::INT64, -1,
                          Times(meaning_.unit_nanos / NanosOf(unit), "a time out of range")};
      case Kind::kDate:
        return LeafChange{"dates that were stored as milliseconds", LogicalType::Date(),
                          Physical::INT32, -1, [*this](std::string_view bytes) {
                            const auto millis = Load<int64_t>(bytes);
                            const auto day = static_cast<int32_t>(millis / (kDayMicros / 1000));
                            if (day * (kDayMicros / 1000) == millis) return BytesOf(day);
                            Refuse("dates that are not whole days", "write it as timestamps");
                          }};
      default:
        return std::nullopt;
    }
  }

  std::optional<LeafChange> OfInt32() const {
    switch (meaning_.kind) {
      case Kind::kMonths:
        return LeafChange{"intervals of months", LogicalType::Interval(),
                          Physical::FIXED_LEN_BYTE_ARRAY, 12,
                          [](auto bytes) { return std::string(bytes).append(8, '\0'); }};
      case Kind::kBoolean:
        return LeafChange{
            "booleans that were stored as integers", {}, Physical::BOOLEAN, -1, [](auto bytes) {
              return BytesOf(Load<int32_t>(bytes) != 0);
            }};
      case Kind::kTimeOfDay:
        return LeafChange{
            "times of day that were stored as integers", LogicalType::Time(false, Unit::MICROS),
            Physical::INT64, -1, [*this](std::string_view bytes) {
              const int64_t time = Load<int32_t>(bytes) * (meaning_.unit_nanos / 1000);
              if (time < 0 || time > kDayMicros) RefuseTimeOfDay();
              return BytesOf(time);
            }};
      default:
        return std::nullopt;
    }
  }

  [[noreturn]] void RefuseDigits() const {
    Refuse("numbers of over 38 digits", "write it as text, or as a DOUBLE if rounding is harmless");
  }

  LeafChange OfInt128() const {
    return {"128-bit integers, now DECIMAL(38,0)", LogicalType::Decimal(kDigitsMax, 0),
            Physical::FIXED_LEN_BYTE_ARRAY, 16, [*this](std::string_view bytes) {
              const auto number = Load<format::Int128>(bytes);
              const arrow::Decimal128 decimal = AsDecimal(number);
              const arrow::Decimal128 limit = arrow::Decimal128::GetMaxValue(kDigitsMax);
              const bool wrapped = number < 0 && meaning_.kind == Kind::kUnsignedInt128;
              if (wrapped || decimal > limit || decimal < -limit) RefuseDigits();
              return BigEndian(decimal);
            }};
  }

  // Empty if that would lose a digit.
  std::optional<arrow::Decimal256> AtScale(std::string_view bytes, int scale) const {
    const auto number = arrow::Decimal256::FromBigEndian(
        reinterpret_cast<const uint8_t*>(bytes.data()), static_cast<int32_t>(bytes.size()));
    if (!number.ok() || leaf_.type_scale() > arrow::Decimal256::kMaxScale) RefuseDigits();
    if (scale == leaf_.type_scale()) return *number;
    const auto rescaled = number->Rescale(leaf_.type_scale(), scale);
    return rescaled.ok() ? std::optional(*rescaled) : std::nullopt;
  }

  // A modest scale is kept, so that all hours agree. Otherwise, as with BigQuery's 38 places, the
  // trailing zeros must go to leave room before the point.
  LeafChange OfWideDecimal() const {
    constexpr int kModestScale = 18;
    int scale = std::min(leaf_.type_scale(), kModestScale);
    input_.ForEachValue(index_, [&](std::string_view bytes) {
      while (!AtScale(bytes, scale)) ++scale;
    });
    if (scale > kDigitsMax) RefuseDigits();
    return {std::format("decimals of {} digits, now DECIMAL(38,{})", leaf_.type_precision(), scale),
            LogicalType::Decimal(kDigitsMax, scale), Physical::FIXED_LEN_BYTE_ARRAY, 16,
            [*this, scale](std::string_view bytes) {
              const std::optional<arrow::Decimal256> number = AtScale(bytes, scale);
              if (!number || !number->FitsInPrecision(kDigitsMax)) RefuseDigits();
              const auto words = number->little_endian_array();
              return BigEndian({static_cast<int64_t>(words[1]), words[0]});
            }};
  }

  const Input& input_;
  int index_;
  const parquet::ColumnDescriptor& leaf_;
  const LogicalType& logical_;
  Meaning meaning_;
};

bool StatesLowestTime(const Input& input, int leaf) {
  for (int i = 0; i < input.metadata().num_row_groups(); ++i) {
    const auto known = input.metadata().RowGroup(i)->ColumnChunk(leaf)->statistics();
    if (known && known->HasMinMax() && Load<int64_t>(known->EncodeMin()) == kNotATime) return true;
  }
  return false;
}

}  // namespace

bool HasUnmarkedInstants(const Input& input, int leaf, const Meaning& meaning) {
  return Judge(input, leaf, meaning).HasUnmarkedInstants();
}

std::optional<LeafChange> ToHoldValues(const Input& input, int leaf, const Meaning& meaning,
                                       const IntegerRange& stored) {
  return Judge(input, leaf, meaning).ToHold(stored);
}

void RefuseEndsOfTime(const Input& input, int leaf, const Meaning& meaning) {
  Judge(input, leaf, meaning).RefuseEndsOfTime();
}

LowestTime FindLowestTime(const Input& input, int leaf, const Meaning& meaning) {
  const parquet::ColumnDescriptor& stored = input.leaf(leaf);
  const bool is_time = stored.logical_type()->is_timestamp() || meaning.kind == Kind::kDuration;
  // An export that writes a file again makes its columns optional.
  const bool is_marked = input.Find(format::kNotATimeKey).has_value();
  const int levels_max = is_marked && stored.schema_node()->is_optional() ? 1 : 0;
  if (!is_time || stored.physical_type() != Physical::INT64 ||
      stored.max_definition_level() > levels_max)
    return LowestTime::kAbsent;
  const std::string& writer = input.metadata().created_by();
  const bool by_fastparquet = is_marked || writer.starts_with("fastparquet");
  if (!by_fastparquet && !Judge(input, leaf, meaning).MayHaveEndsOfTime())
    return LowestTime::kAbsent;
  if (!by_fastparquet && !format::IsOwnWriter(writer))
    return StatesLowestTime(input, leaf) ? LowestTime::kTime : LowestTime::kAbsent;
  bool found = false;
  input.ForEachValue(leaf,
                     [&](std::string_view bytes) { found |= Load<int64_t>(bytes) == kNotATime; });
  if (!found) return LowestTime::kAbsent;
  if (by_fastparquet) return LowestTime::kNull;
  return input.Find(format::kLowestTimeKey) ? LowestTime::kTime : LowestTime::kUnknown;
}

std::optional<LeafChange> WithoutFalseZone(const parquet::ColumnDescriptor& leaf,
                                           const Meaning& meaning) {
  if (meaning.kind != Kind::kTimeOfDay || !leaf.logical_type()->is_time()) return std::nullopt;
  const auto& time = static_cast<const parquet::TimeLogicalType&>(*leaf.logical_type());
  if (!time.is_adjusted_to_utc()) return std::nullopt;
  return LeafChange{"Arrow's times of day marked as in UTC, now without a zone",
                    LogicalType::Time(false, time.time_unit()), leaf.physical_type()};
}

std::optional<LeafChange> ChangeOfLeaf(const Input& input, int leaf, const Meaning& meaning) {
  return Judge(input, leaf, meaning).Run();
}

}  // namespace lacuna::mend
