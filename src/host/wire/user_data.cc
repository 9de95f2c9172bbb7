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
#include "host/wire/request.h"

namespace lacuna::host {
namespace {

bool IsPastInt64(const Json* value) {
  return value->is_number_unsigned() &&
         value->get<uint64_t>() > uint64_t{std::numeric_limits<int64_t>::max()};
}

// The one type for values that share a column. Any that don't fit it fail to convert later.
std::shared_ptr<arrow::DataType> TypeOf(const std::vector<const Json*>& values) {
  const auto any = [&values](auto test) { return std::ranges::any_of(values, test); };
  if (any(&Json::is_array)) {
    std::vector<const Json*> items;
    for (const Json* list : values) {
      for (const Json& item : *list) items.push_back(&item);
    }
    return arrow::list(TypeOf(items));
  }
  if (any(&Json::is_string)) return arrow::utf8();
  if (any(&Json::is_number_float)) return arrow::float64();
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
  LACUNA_ASSIGN(UserData data, FromArrow(reader->ToTable()));
  LACUNA_TRY(FromArrow(data->ValidateFull()));
  return data;
}

Result<UserData> ParamsFromJson(const Json& params) {
  if (!params.is_structured()) {
    return BadRequest("'params' must be an array or an object, not {:.100}", Dump(params));
  }
  arrow::FieldVector fields;
  arrow::ArrayVector columns;
  for (const auto& [key, value] : params.items()) {
    const std::string name = params.is_array() ? std::to_string(columns.size() + 1) : key;
    const std::string row = '[' + Dump(value) + ']';
    const auto column = arrow::json::ArrayFromJSONString(TypeOf({&value}), row);
    if (!column.ok()) {
      return Fail(Code::kInvalid, "bad_parameters",
                  "parameter {} must be a scalar or a list of one type, not {:.100}", name,
                  Dump(value));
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
