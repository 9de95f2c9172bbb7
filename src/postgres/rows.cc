#include "postgres/rows.h"

#include <arrow/array.h>
#include <arrow/record_batch.h>
#include <arrow/type.h>

#include <algorithm>
#include <bit>
#include <charconv>
#include <limits>
#include <utility>

#include "base/bytes.h"
#include "host/output/cell.h"
#include "host/output/time_text.h"

namespace lacuna::postgres {
namespace {

using host::CellPrinter;
using Kind = arrow::Type;

constexpr int64_t kInfinite = std::numeric_limits<int64_t>::max();

arrow::TimeUnit::type UnitOf(const arrow::DataType& type) {
  if (type.id() == Kind::TIMESTAMP) return static_cast<const arrow::TimestampType&>(type).unit();
  if (type.id() == Kind::DURATION) return static_cast<const arrow::DurationType&>(type).unit();
  if (type.id() == Kind::TIME64) return static_cast<const arrow::Time64Type&>(type).unit();
  return arrow::TimeUnit::MICRO;
}

Oid OidOf(const arrow::DataType& type) {
  switch (type.id()) {
    case Kind::BOOL:
      return kBool;
    case Kind::INT8:
    case Kind::UINT8:
    case Kind::INT16:
      return kInt2;
    case Kind::UINT16:
    case Kind::INT32:
      return kInt4;
    case Kind::UINT32:
    case Kind::INT64:
      return kInt8;
    case Kind::UINT64:
    case Kind::DECIMAL128:
      return kNumeric;
    case Kind::FLOAT:
      return kFloat4;
    case Kind::DOUBLE:
      return kFloat8;
    case Kind::BINARY:
      return kBytea;
    case Kind::DATE32:
      return kDate;
    case Kind::TIME64:
      return kTime;
    case Kind::TIMESTAMP:
      return static_cast<const arrow::TimestampType&>(type).timezone().empty() ? kTimestamp
                                                                               : kTimestamptz;
    case Kind::DURATION:
    case Kind::INTERVAL_MONTH_DAY_NANO:
      return kInterval;
    default:
      return arrow::is_nested(type.id()) && !arrow::is_union(type.id()) ? kJson : kText;
  }
}

// Rounded down, of a timestamp, a time or a duration.
int64_t MicrosAt(const arrow::Array& array, int64_t row) {
  const int64_t count = array.data()->GetValues<int64_t>(1)[row];
  if (count == kInfinite || count == -kInfinite) return count;
  switch (UnitOf(*array.type())) {
    case arrow::TimeUnit::SECOND:
      return count * 1'000'000;
    case arrow::TimeUnit::MILLI:
      return count * 1000;
    case arrow::TimeUnit::NANO:
      return count / 1000 - (count % 1000 < 0 ? 1 : 0);
    default:
      return count;
  }
}

struct Interval {
  int32_t months = 0;
  int32_t days = 0;
  int64_t micros = 0;
};

Interval IntervalAt(const arrow::Array& array, int64_t row) {
  if (array.type_id() == Kind::DURATION) return {.micros = MicrosAt(array, row)};
  const auto value = static_cast<const arrow::MonthDayNanoIntervalArray&>(array).Value(row);
  return {value.months, value.days, value.nanoseconds / 1000};
}

// From ISO 8601, at `start`, to PostgreSQL's form.
void RespellTimestamp(std::string& out, size_t start, bool cut_nanoseconds) {
  if (const size_t t = out.find('T', start); t != std::string::npos) out[t] = ' ';
  if (const size_t point = out.find('.', start); cut_nanoseconds && point != std::string::npos) {
    out.erase(point + 7,
              std::min(out.find_first_not_of("0123456789", point + 7), out.size()) - (point + 7));
  }
  if (out.ends_with('Z')) out.replace(out.size() - 1, 1, "+00");
}

Result<CellPrinter> TextPrinter(const arrow::Array& array, Oid type) {
  LACUNA_ASSIGN(CellPrinter plain, host::MakeCellPrinter(array, host::CellStyle::kBare));
  if (array.type_id() == Kind::TIMESTAMP) {
    const bool cut = type != kText && UnitOf(*array.type()) == arrow::TimeUnit::NANO;
    return [plain = std::move(plain), cut](int64_t row, std::string& out) {
      const size_t start = out.size();
      plain(row, out);
      RespellTimestamp(out, start, cut);
    };
  }
  switch (type) {
    case kBool:
      return [&array](int64_t row, std::string& out) {
        out += static_cast<const arrow::BooleanArray&>(array).Value(row) ? 't' : 'f';
      };
    case kBytea:
      return [&array](int64_t row, std::string& out) {
        out += "\\x" + HexEncode(static_cast<const arrow::BinaryArray&>(array).GetView(row));
      };
    case kTime:
      return [&array](int64_t row, std::string& out) {
        host::AppendTime(out, {MicrosAt(array, row), 6});
      };
    case kInterval:
      return [&array](int64_t row, std::string& out) {
        const Interval value = IntervalAt(array, row);
        if (value.months != 0) out += std::format("{} mons ", value.months);
        if (value.days != 0) out += std::format("{} days ", value.days);
        host::AppendTime(out, {value.micros, 6});
      };
    default:
      return plain;
  }
}

// `text` is as Arrow prints a decimal, which may have an exponent.
void AppendNumeric(std::string& out, std::string_view text) {
  const bool negative = text.starts_with('-');
  const size_t end = std::min(text.find('E'), text.size());
  int exponent = 0;
  std::from_chars(text.data() + std::min(text.find_first_not_of("E+", end), text.size()),
                  text.data() + text.size(), exponent);
  std::string digits(text.substr(0, end).substr(negative ? 1 : 0));
  const size_t point = std::min(digits.find('.'), digits.size());
  digits.erase(point, 1);
  const int scale = std::max(static_cast<int>(digits.size() - point) - exponent, 0);
  const int fraction_groups = (scale + 3) / 4;
  digits.append(4 * fraction_groups - scale, '0');
  digits.insert(0, (4 - digits.size() % 4) % 4, '0');
  const auto groups = static_cast<int>(digits.size() / 4);
  for (const int field : {groups, groups - fraction_groups - 1, negative ? 0x4000 : 0, scale}) {
    AppendInt(out, static_cast<int16_t>(field));
  }
  for (size_t i = 0; i < digits.size(); i += 4)
    AppendInt(out, static_cast<int16_t>(std::stoi(digits.substr(i, 4))));
}

template <typename Stored, typename Sent = Stored>
CellPrinter Integers(const arrow::Array& array) {
  return [values = array.data()->GetValues<Stored>(1)](int64_t row, std::string& out) {
    AppendInt(out, static_cast<Sent>(values[row]));
  };
}

// The engine's minus infinity is one above PostgreSQL's.
template <typename Count>
void AppendSince2000(std::string& out, Count since_1970, Count before_2000) {
  constexpr Count kMax = std::numeric_limits<Count>::max();
  if (since_1970 == kMax) return AppendInt(out, kMax);
  AppendInt<Count>(out, since_1970 <= -kMax + before_2000 ? -kMax - 1 : since_1970 - before_2000);
}

Result<CellPrinter> BinaryPrinter(const arrow::Array& array, Oid type) {
  if (type == kText || type == kJson) return TextPrinter(array, type);
  switch (array.type_id()) {
    case Kind::BOOL:
      return [&array](int64_t row, std::string& out) {
        out += static_cast<char>(static_cast<const arrow::BooleanArray&>(array).Value(row));
      };
    case Kind::INT8:
      return Integers<int8_t, int16_t>(array);
    case Kind::UINT8:
      return Integers<uint8_t, int16_t>(array);
    case Kind::INT16:
      return Integers<int16_t>(array);
    case Kind::UINT16:
      return Integers<uint16_t, int32_t>(array);
    case Kind::INT32:
      return Integers<int32_t>(array);
    case Kind::UINT32:
      return Integers<uint32_t, int64_t>(array);
    case Kind::INT64:
      return Integers<int64_t>(array);
    case Kind::FLOAT:
      return [&array](int64_t row, std::string& out) {
        AppendInt(out, std::bit_cast<uint32_t>(array.data()->GetValues<float>(1)[row]));
      };
    case Kind::DOUBLE:
      return [&array](int64_t row, std::string& out) {
        AppendInt(out, std::bit_cast<uint64_t>(array.data()->GetValues<double>(1)[row]));
      };
    case Kind::BINARY:
      return [&array](int64_t row, std::string& out) {
        out += static_cast<const arrow::BinaryArray&>(array).GetView(row);
      };
    case Kind::DATE32:
      return [&array](int64_t row, std::string& out) {
        AppendSince2000(out, array.data()->GetValues<int32_t>(1)[row], kDaysBefore2000);
      };
    case Kind::TIME64:
      return [&array](int64_t row, std::string& out) { AppendInt(out, MicrosAt(array, row)); };
    case Kind::TIMESTAMP:
      return [&array](int64_t row, std::string& out) {
        AppendSince2000(out, MicrosAt(array, row), kDaysBefore2000 * kMicrosPerDay);
      };
    case Kind::DURATION:
    case Kind::INTERVAL_MONTH_DAY_NANO:
      return [&array](int64_t row, std::string& out) {
        const Interval value = IntervalAt(array, row);
        AppendInt(out, value.micros);
        AppendInt(out, value.days);
        AppendInt(out, value.months);
      };
    default:
      LACUNA_ASSIGN(CellPrinter plain, TextPrinter(array, kNumeric));
      return [plain = std::move(plain)](int64_t row, std::string& out) {
        std::string text;
        plain(row, text);
        AppendNumeric(out, text);
      };
  }
}

}  // namespace

Result<std::vector<Column>> DescribeColumns(const arrow::Schema& schema, const Formats& formats,
                                            bool cut_nanoseconds) {
  if (schema.num_fields() > std::numeric_limits<int16_t>::max())
    return SqlError("54011", "the result has too many columns");
  if (!formats.Fits(schema.num_fields())) return Malformed("list of result formats");
  std::vector<Column> columns;
  for (const auto& field : schema.fields()) {
    const arrow::DataType& type = *field->type();
    Column column{.name = field->name(), .binary = formats.IsBinary(columns.size())};
    if (cut_nanoseconds || UnitOf(type) != arrow::TimeUnit::NANO) column.type = OidOf(type);
    if (type.id() == Kind::DECIMAL128) {
      const auto& decimal = static_cast<const arrow::DecimalType&>(type);
      column.modifier = decimal.precision() * 65'536 + decimal.scale() + 4;
    }
    columns.push_back(std::move(column));
  }
  return columns;
}

void AppendRowDescription(std::string& out, const std::vector<Column>& columns) {
  Message message(out, 'T');
  message.Int(static_cast<int16_t>(columns.size()));
  for (const Column& column : columns) {
    message.Text(column.name).Int(uint32_t{0}).Int(int16_t{0});  // It comes from no table.
    message.Int(uint32_t{column.type}).Int(FindType(column.type)->bytes).Int(column.modifier);
    message.Int(static_cast<int16_t>(column.binary));
  }
}

Status AppendRows(std::string& out, const std::vector<Column>& columns,
                  const arrow::RecordBatch& rows) {
  const arrow::ArrayVector& arrays = rows.columns();
  std::vector<CellPrinter> printers(columns.size());
  for (size_t i = 0; i < columns.size(); ++i) {
    LACUNA_ASSIGN(printers[i],
                  (columns[i].binary ? BinaryPrinter : TextPrinter)(*arrays[i], columns[i].type));
  }
  for (int64_t row = 0; row < rows.num_rows(); ++row) {
    Message message(out, 'D');
    message.Int(static_cast<int16_t>(columns.size()));
    for (size_t i = 0; i < columns.size(); ++i) {
      const size_t length_at = out.size();
      out.append(4, '\xff');  // Null.
      if (arrays[i]->IsNull(row)) continue;
      printers[i](row, out);
      SetLength(out, length_at, out.size() - length_at - 4);
    }
  }
  return {};
}

}  // namespace lacuna::postgres
