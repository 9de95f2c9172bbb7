#include "sync/store/parquet_rows.h"

#include <arrow/api.h>
#include <parquet/arrow/reader.h>

#include <algorithm>
#include <nlohmann/json.hpp>
#include <numeric>

#include "mend/cells.h"

namespace lacuna::sync {
namespace {

using Json = nlohmann::json;

template <typename Array>
const Array& As(const arrow::Array& array) {
  return static_cast<const Array&>(array);
}

Json JsonAt(const arrow::Array& array, int64_t row) {
  if (array.IsNull(row)) return nullptr;
  Json json;
  switch (array.type_id()) {
    case arrow::Type::BOOL:
      return As<arrow::BooleanArray>(array).Value(row);
    case arrow::Type::INT32:
      return As<arrow::Int32Array>(array).Value(row);
    case arrow::Type::INT64:
      return As<arrow::Int64Array>(array).Value(row);
    case arrow::Type::STRING:
    case arrow::Type::BINARY:
      return As<arrow::BinaryArray>(array).GetView(row);
    case arrow::Type::LARGE_STRING:
      return As<arrow::LargeStringArray>(array).GetView(row);
    case arrow::Type::STRING_VIEW:
      return As<arrow::StringViewArray>(array).GetView(row);
    case arrow::Type::DICTIONARY: {
      const auto& coded = As<arrow::DictionaryArray>(array);
      return JsonAt(*coded.dictionary(), coded.GetValueIndex(row));
    }
    case arrow::Type::STRUCT:
      json = Json::object();
      for (int i = 0; i < array.num_fields(); ++i) {
        const arrow::Array& field = *As<arrow::StructArray>(array).field(i);
        if (!field.IsNull(row)) json[array.type()->field(i)->name()] = JsonAt(field, row);
      }
      return json;
    case arrow::Type::MAP: {
      const auto& map = As<arrow::MapArray>(array);
      json = Json::object();
      for (int64_t i = map.value_offset(row); i < map.value_offset(row + 1); ++i) {
        json[JsonAt(*map.keys(), i).get<std::string>()] = JsonAt(*map.items(), i);
      }
      return json;
    }
    case arrow::Type::LIST: {
      const auto& list = As<arrow::ListArray>(array);
      json = Json::array();
      for (int64_t i = list.value_offset(row); i < list.value_offset(row + 1); ++i) {
        json.push_back(JsonAt(*list.values(), i));
      }
      return json;
    }
    default:
      throw std::runtime_error("it has a column of the type " + array.type()->ToString());
  }
}

}  // namespace

Status ForEachParquetRow(Store& store, const Object& object,
                         std::initializer_list<std::string_view> paths,
                         const std::function<void(nlohmann::json)>& visit) {
  LACUNA_ASSIGN(const publish::FetchedFile fetched, store.Fetch(object));
  LACUNA_ASSIGN(const format::ByteSource bytes, format::ByteSource::Of(*fetched.file));
  const auto metadata = parquet::ReadMetaData(mend::ArrowFile(bytes));
  parquet::ArrowReaderProperties properties;
  properties.set_pre_buffer(false);
  parquet::arrow::FileReaderBuilder builder;
  PARQUET_THROW_NOT_OK(builder.Open(mend::ArrowFile(bytes), parquet::ReaderProperties(), metadata));
  PARQUET_ASSIGN_OR_THROW(const auto reader, builder.properties(properties)->Build());
  std::vector<int> leaves;
  for (int leaf = 0; leaf < metadata->num_columns(); ++leaf) {
    const std::string path = metadata->schema()->Column(leaf)->path()->ToDotString() + ".";
    const auto wanted = [&](std::string_view top) {
      return path.starts_with(top) && path[top.size()] == '.';
    };
    if (std::ranges::any_of(paths, wanted)) leaves.push_back(leaf);
  }
  std::vector<int> row_groups(metadata->num_row_groups());
  std::iota(row_groups.begin(), row_groups.end(), 0);
  PARQUET_ASSIGN_OR_THROW(const auto batches, reader->GetRecordBatchReader(row_groups, leaves));
  for (const auto& batch : *batches) {
    PARQUET_THROW_NOT_OK(batch.status());
    PARQUET_ASSIGN_OR_THROW(const auto rows, (*batch)->ToStructArray());
    for (int64_t row = 0; row < rows->length(); ++row) visit(JsonAt(*rows, row));
  }
  return {};
}

}  // namespace lacuna::sync
