#include "host/wire/user_data.h"

#include <arrow/array.h>
#include <arrow/buffer.h>
#include <arrow/c/bridge.h>
#include <arrow/c/helpers.h>
#include <arrow/io/memory.h>
#include <arrow/ipc/reader.h>
#include <arrow/json/from_string.h>
#include <arrow/table.h>

#include <algorithm>
#include <limits>
#include <string>
#include <vector>

#include "host/arrow_status.h"
#include "host/wire/plain_arrow.h"
#include "host/wire/request.h"
#include "host/wire/request_json.h"

namespace lacuna::host {
namespace {

bool IsPastInt64(const Json* value) {
  return value->is_number_unsigned() &&
         value->get<uint64_t>() > uint64_t{std::numeric_limits<int64_t>::max()};
}

// As in SQL, a number is exact unless it has an exponent. Null if it has too many digits.
std::shared_ptr<arrow::DataType> TypeOfFractions(const std::vector<const Json*>& values) {
  size_t whole = 1;
  size_t scale = 0;
  for (const Json* value : values) {
    if (!value->is_number() && !WrittenNumber(*value)) continue;
    const std::string text(WrittenNumber(*value).value_or(value->is_number() ? Dump(*value) : ""));
    if (text.find_first_of("eE") != std::string::npos) return arrow::float64();
    const size_t point = std::min(text.find('.'), text.size());
    whole = std::max(whole, point - std::min(point, text.find_first_not_of("-0")));
    scale = std::max(scale, text.size() - std::min(point + 1, text.size()));
  }
  if (whole + scale > arrow::Decimal128Type::kMaxPrecision) return nullptr;
  return arrow::decimal128(static_cast<int>(whole + scale), static_cast<int>(scale));
}

// As Arrow reads JSON: a decimal is a string with all of its type's places.
void AppendValue(std::string& out, const Json& value, const arrow::DataType& type) {
  if (value.is_array() && type.id() == arrow::Type::LIST) {
    out += '[';
    for (const Json& item : value) {
      if (&item != &value.front()) out += ',';
      AppendValue(out, item, *type.field(0)->type());
    }
    out += ']';
    return;
  }
  const auto written = WrittenNumber(value);
  const std::string text = written ? std::string(*written) : Dump(value);
  if (type.id() != arrow::Type::DECIMAL128 || (!written && !value.is_number())) {
    out += text;
    return;
  }
  const size_t scale = static_cast<const arrow::DecimalType&>(type).scale();
  const size_t point = text.find('.');
  const size_t places = point == std::string::npos ? 0 : text.size() - point - 1;
  out += std::format("\"{}{}{}\"", text, places == 0 && scale > 0 ? "." : "",
                     std::string(scale - places, '0'));
}

// The one type for values that share a column. Any that don't fit it fail to convert later.
std::shared_ptr<arrow::DataType> TypeOf(const std::vector<const Json*>& values) {
  const auto any = [&values](auto test) { return std::ranges::any_of(values, test); };
  if (any(&Json::is_array)) {
    std::vector<const Json*> items;
    for (const Json* list : values) {
      for (const Json& item : *list) items.push_back(&item);
    }
    const auto item_type = TypeOf(items);
    return item_type ? arrow::list(item_type) : nullptr;
  }
  if (any(&Json::is_string)) return arrow::utf8();
  if (any([](const Json* value) { return WrittenNumber(*value).has_value(); }))
    return TypeOfFractions(values);
  if (any(IsPastInt64)) return arrow::uint64();
  if (any(&Json::is_number)) return arrow::int64();
  if (any(&Json::is_boolean)) return arrow::boolean();
  return arrow::null();
}

}  // namespace

Result<UserData> ReadUserData(std::string stream) {
  const auto input =
      std::make_shared<arrow::io::BufferReader>(arrow::Buffer::FromString(std::move(stream)));
  LACUNA_ASSIGN(const auto reader, FromArrow(arrow::ipc::RecordBatchStreamReader::Open(input)));
  LACUNA_ASSIGN(const UserData data, FromArrow(reader->ToTable()));
  LACUNA_TRY(FromArrow(data->ValidateFull()));
  return FromArrow(InPlainLayouts(*data));
}

Result<UserData> ParamsFromJson(const Json& params) {
  if (params.is_string()) {
    LACUNA_ASSIGN(const Json parsed, ParseParams(params.get_ref<const std::string&>()));
    if (!parsed.is_string()) return ParamsFromJson(parsed);
  }
  if (!params.is_structured()) {
    return BadRequest("'params' must be an array or an object, not {:.100}", Dump(params));
  }
  arrow::FieldVector fields;
  arrow::ArrayVector columns;
  for (const auto& [key, value] : params.items()) {
    const std::string name = params.is_array() ? std::to_string(columns.size() + 1) : key;
    const auto type = TypeOf({&value});
    if (!type) {
      return Fail(Code::kInvalid, Reason::kBadParameters,
                  "parameter {} needs over 38 digits; round it, or add e0 to make it a DOUBLE",
                  name);
    }
    std::string row;
    AppendValue(row, value, *type);
    const auto column = arrow::json::ArrayFromJSONString(type, '[' + row + ']');
    if (!column.ok()) {
      return Fail(Code::kInvalid, Reason::kBadParameters,
                  "parameter {} must be a scalar or a list of one type, not {:.100}", name, row);
    }
    fields.push_back(arrow::field(name, (*column)->type()));
    columns.push_back(*column);
  }
  return arrow::Table::Make(arrow::schema(fields), columns, 1);
}

Result<std::shared_ptr<ArrowArrayStream>> OpenStream(const UserData& data) {
  std::shared_ptr<ArrowArrayStream> stream(new ArrowArrayStream{}, [](ArrowArrayStream* owned) {
    ArrowArrayStreamRelease(owned);
    delete owned;
  });
  LACUNA_TRY(FromArrow(arrow::ExportRecordBatchReader(
      std::make_shared<arrow::TableBatchReader>(data), stream.get())));
  return stream;
}

}  // namespace lacuna::host
