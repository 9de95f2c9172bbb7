#include "mend/variant_json.h"

#include <arrow/util/decimal.h>
#include <parquet/exception.h>

#include <array>
#include <cmath>
#include <nlohmann/json.hpp>

#include "base/bytes.h"
#include "format/columns/uuid.h"
#include "mend/calendar.h"
#include "mend/cells.h"

namespace lacuna::mend {
namespace {

constexpr int kDepthMax = 500;

enum Basic : uint8_t { kPrimitive, kShortText, kObject, kArray };

[[noreturn]] void Malformed() { throw parquet::ParquetException("a variant is malformed"); }

std::string_view Slice(std::string_view bytes, size_t start, size_t length) {
  if (start > bytes.size() || length > bytes.size() - start) Malformed();
  return bytes.substr(start, length);
}

size_t Unsigned(std::string_view bytes, size_t start, size_t width) {
  return Load<uint32_t>(Slice(bytes, start, width));
}

template <typename T>
T Fixed(std::string_view bytes) {
  return Load<T>(Slice(bytes, 0, sizeof(T)));
}

std::string Quoted(std::string_view text) { return nlohmann::json(text).dump(); }

template <typename T>
std::string FloatJson(T number) {
  if (std::isnan(number)) return Quoted("NaN");
  if (std::isinf(number)) return Quoted(number < 0 ? "-Infinity" : "Infinity");
  const std::string text = std::format("{}", number);
  return text.find_first_of(".e") == std::string::npos ? text + ".0" : text;
}

std::string DecimalJson(const arrow::Decimal128& unscaled, size_t scale) {
  std::string digits = unscaled.ToIntegerString();
  const size_t sign = digits.starts_with('-') ? 1 : 0;
  if (scale == 0) return digits;
  digits.insert(sign, std::max(digits.size() - sign, scale + 1) - (digits.size() - sign), '0');
  return digits.insert(digits.size() - scale, ".");
}

std::string TimestampJson(int64_t value, int64_t unit_nanos, bool zoned) {
  const int64_t per_day = kDayMicros * 1000 / unit_nanos;
  const int64_t in_day = ((value % per_day) + per_day) % per_day;
  return Quoted(DateText(FloorDivide(value, per_day)) + " " + TimeText(in_day * unit_nanos) +
                (zoned ? "+00:00" : ""));
}

std::string TimeJson(int64_t micros) {
  if (micros < 0 || micros > kDayMicros) Malformed();
  return Quoted(TimeText(micros * 1000));
}

std::string UuidJson(std::string_view bytes) {
  return Quoted(format::UuidText(Slice(bytes, 0, 16)));
}

std::string PrimitiveJson(size_t id, std::string_view bytes) {
  const auto counted = [&] { return Slice(bytes, 4, Unsigned(bytes, 0, 4)); };
  const auto decimal = [&]<typename T>(T) {
    return DecimalJson(arrow::Decimal128(Load<T>(Slice(bytes, 1, sizeof(T)))),
                       Unsigned(bytes, 0, 1));
  };
  // clang-format off
  switch (id) {
    case 0: return "null";
    case 1: return "true";
    case 2: return "false";
    case 3: return std::to_string(Fixed<int8_t>(bytes));
    case 4: return std::to_string(Fixed<int16_t>(bytes));
    case 5: return std::to_string(Fixed<int32_t>(bytes));
    case 6: return std::to_string(Fixed<int64_t>(bytes));
    case 7: return FloatJson(Fixed<double>(bytes));
    case 8: return decimal(int32_t());
    case 9: return decimal(int64_t());
    case 10: return decimal(std::array<uint64_t, 2>());
    case 11: return Quoted(DateText(Fixed<int32_t>(bytes)));
    case 12: case 13: return TimestampJson(Fixed<int64_t>(bytes), 1000, id == 12);
    case 14: return FloatJson(Fixed<float>(bytes));
    case 15: return Quoted(Base64Encode(counted()));
    case 16: return Quoted(counted());
    case 17: return TimeJson(Fixed<int64_t>(bytes));
    case 18: case 19: return TimestampJson(Fixed<int64_t>(bytes), 1, id == 18);
    case 20: return UuidJson(bytes);
    default: Malformed();
  }
  // clang-format on
}

class Decoder {
 public:
  // Sound offsets give each byte to one value at most, which bounds the work.
  Decoder(std::string_view metadata, std::string_view value)
      : metadata_(metadata), values_left_(value.size()) {}

  std::string Json(std::string_view value, int depth) {
    if (depth > kDepthMax || values_left_-- == 0) Malformed();
    const size_t head = Unsigned(value, 0, 1) >> 2;
    switch (Unsigned(value, 0, 1) & 3) {
      case kPrimitive:
        return PrimitiveJson(head, value.substr(1));
      case kShortText:
        return Quoted(Slice(value, 1, head));
      case kObject:
        return ObjectJson(Members(value, depth));
      default:
        return ArrayJson(value, head, depth);
    }
  }

  JsonMembers Members(std::string_view value, int depth) {
    if ((Unsigned(value, 0, 1) & 3) != kObject) Malformed();
    const size_t head = Unsigned(value, 0, 1) >> 2;
    const size_t ids = (head & 16) == 0 ? 2 : 5;
    const size_t count = Unsigned(value, 1, ids - 1);
    const size_t id_width = ((head >> 2) & 3) + 1;
    const Items items{value, ids + (count * id_width), (head & 3) + 1, count};
    JsonMembers members;
    for (size_t i = 0; i < count; ++i) {
      members[Name(Unsigned(value, ids + (i * id_width), id_width))] =
          Json(items.From(i), depth + 1);
    }
    return members;
  }

 private:
  // `count` + 1 offsets, and then the bytes that they point into.
  struct Items {
    std::string_view bytes;
    size_t start;
    size_t width;
    size_t count;

    size_t Offset(size_t i) const { return Unsigned(bytes, start + (i * width), width); }
    std::string_view From(size_t i) const {
      return Slice(bytes, start + ((count + 1) * width) + Offset(i), Offset(count) - Offset(i));
    }
  };

  std::string ArrayJson(std::string_view value, size_t head, int depth) {
    const size_t offsets = (head & 4) == 0 ? 2 : 5;
    const Items items{value, offsets, (head & 3) + 1, Unsigned(value, 1, offsets - 1)};
    std::string json = "[";
    for (size_t i = 0; i < items.count; ++i) {
      json += (i == 0 ? "" : ",") + Json(items.From(i), depth + 1);
    }
    return json += ']';
  }

  std::string Name(size_t id) const {
    const size_t width = (Unsigned(metadata_, 0, 1) >> 6) + 1;
    const Items names{metadata_, 1 + width, width, Unsigned(metadata_, 1, width)};
    if (id >= names.count) Malformed();
    return std::string(Slice(names.From(id), 0, names.Offset(id + 1) - names.Offset(id)));
  }

  const std::string_view metadata_;
  size_t values_left_;
};

}  // namespace

std::string VariantJson(std::string_view metadata, std::string_view value) {
  return Decoder(metadata, value).Json(value, 0);
}

JsonMembers VariantMembers(std::string_view metadata, std::string_view value) {
  return Decoder(metadata, value).Members(value, 0);
}

std::string ShreddedJson(const parquet::ColumnDescriptor& leaf, std::string_view value) {
  using parquet::Type;
  const parquet::LogicalType& logical = *leaf.logical_type();
  const Type::type physical = leaf.physical_type();
  if (physical == Type::BOOLEAN) return Load<uint8_t>(value) == 0 ? "false" : "true";
  if (physical == Type::FLOAT) return FloatJson(Load<float>(value));
  if (physical == Type::DOUBLE) return FloatJson(Load<double>(value));
  if (physical == Type::INT32 || physical == Type::INT64) {
    const int64_t number = physical == Type::INT32 ? Load<int32_t>(value) : Load<int64_t>(value);
    if (logical.is_date()) return Quoted(DateText(number));
    if (logical.is_time()) return TimeJson(number);
    if (!logical.is_timestamp()) return DecimalJson(number, std::max(leaf.type_scale(), 0));
    const auto& type = static_cast<const parquet::TimestampLogicalType&>(logical);
    const bool nanos = type.time_unit() == parquet::LogicalType::TimeUnit::NANOS;
    return TimestampJson(number, nanos ? 1 : 1000, type.is_adjusted_to_utc());
  }
  if (logical.is_decimal()) {
    PARQUET_ASSIGN_OR_THROW(const auto number, arrow::Decimal128::FromBigEndian(
                                                   reinterpret_cast<const uint8_t*>(value.data()),
                                                   static_cast<int32_t>(value.size())));
    return DecimalJson(number, leaf.type_scale());
  }
  if (logical.is_UUID()) return UuidJson(value);
  return logical.is_string() ? Quoted(value) : Quoted(Base64Encode(value));
}

std::string ObjectJson(const JsonMembers& members) {
  std::string json = "{";
  for (const auto& [name, value] : members) {
    json += (json.size() == 1 ? "" : ",") + Quoted(name) + ":" + value;
  }
  return json += '}';
}

}  // namespace lacuna::mend
