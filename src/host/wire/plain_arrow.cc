#include "host/wire/plain_arrow.h"

#include <arrow/array.h>
#include <arrow/array/builder_base.h>
#include <arrow/array/util.h>
#include <arrow/table.h>
#include <arrow/type.h>
#include <arrow/util/ree_util.h>

#include <algorithm>
#include <utility>

namespace lacuna::host {
namespace {

using DataPtr = std::shared_ptr<arrow::ArrayData>;

// Builds an array of pieces of another.
class Gatherer {
 public:
  static arrow::Result<Gatherer> Of(const DataPtr& values) {
    ARROW_ASSIGN_OR_RAISE(auto builder, arrow::MakeBuilder(values->type));
    return Gatherer(*values, std::move(builder));
  }

  arrow::Status Add(int64_t first, int64_t count) {
    return builder_->AppendArraySlice(values_, first, count);
  }
  arrow::Status AddNull() { return builder_->AppendNull(); }
  arrow::Result<DataPtr> Finish() {
    ARROW_ASSIGN_OR_RAISE(const auto array, builder_->Finish());
    return array->data();
  }

 private:
  Gatherer(const arrow::ArrayData& values, std::unique_ptr<arrow::ArrayBuilder> builder)
      : values_(values), builder_(std::move(builder)) {}

  arrow::ArraySpan values_;
  std::unique_ptr<arrow::ArrayBuilder> builder_;
};

arrow::Result<DataPtr> Plain(const DataPtr& data);

arrow::Result<DataPtr> Decode(const arrow::DictionaryArray& array) {
  ARROW_ASSIGN_OR_RAISE(const DataPtr values, Plain(array.dictionary()->data()));
  ARROW_ASSIGN_OR_RAISE(Gatherer rows, Gatherer::Of(values));
  for (int64_t row = 0; row < array.length(); ++row) {
    ARROW_RETURN_NOT_OK(array.IsNull(row) ? rows.AddNull() : rows.Add(array.GetValueIndex(row), 1));
  }
  return rows.Finish();
}

arrow::Result<DataPtr> Decode(const arrow::RunEndEncodedArray& array) {
  ARROW_ASSIGN_OR_RAISE(const DataPtr values, Plain(array.values()->data()));
  ARROW_ASSIGN_OR_RAISE(Gatherer rows, Gatherer::Of(values));
  const arrow::ArraySpan runs(*array.data());
  for (int64_t row = 0; row < array.length(); ++row) {
    ARROW_RETURN_NOT_OK(rows.Add(arrow::ree_util::FindPhysicalIndex(runs, row, runs.offset), 1));
  }
  return rows.Finish();
}

template <typename List, typename View>
arrow::Result<DataPtr> FromViews(const DataPtr& data) {
  ARROW_ASSIGN_OR_RAISE(const auto list,
                        List::FromListView(View(data), arrow::default_memory_pool()));
  return list->data();
}

// The engine would cut them to microseconds.
arrow::Status CheckIntervals(const arrow::MonthDayNanoIntervalArray& spans) {
  for (int64_t row = 0; row < spans.length(); ++row) {
    if (spans.IsValid(row) && spans.Value(row).nanoseconds % 1000 != 0)
      return arrow::Status::Invalid("an interval can't have nanoseconds; send a duration");
  }
  return arrow::Status::OK();
}

arrow::Result<DataPtr> Plain(const DataPtr& data) {
  const arrow::Type::type kind = data->type->id();
  if (kind == arrow::Type::INTERVAL_MONTH_DAY_NANO)
    ARROW_RETURN_NOT_OK(CheckIntervals(arrow::MonthDayNanoIntervalArray(data)));
  if (kind == arrow::Type::DICTIONARY) return Decode(arrow::DictionaryArray(data));
  if (kind == arrow::Type::RUN_END_ENCODED) return Decode(arrow::RunEndEncodedArray(data));

  DataPtr plain = data->Copy();
  arrow::FieldVector fields = data->type->fields();
  for (size_t i = 0; i < fields.size(); ++i) {
    ARROW_ASSIGN_OR_RAISE(plain->child_data[i], Plain(data->child_data[i]));
    fields[i] = fields[i]->WithType(plain->child_data[i]->type);
  }
  switch (kind) {
    case arrow::Type::STRUCT:
      plain->type = arrow::struct_(fields);
      break;
    case arrow::Type::SPARSE_UNION:
      if (!std::ranges::is_sorted(static_cast<const arrow::UnionType&>(*data->type).type_codes())) {
        return arrow::Status::Invalid("a union's type codes must be 0, 1, 2 and so on, in order");
      }
      plain->type = arrow::sparse_union(
          fields, static_cast<const arrow::UnionType&>(*data->type).type_codes());
      break;
    case arrow::Type::LIST:
      plain->type = arrow::list(fields[0]);
      break;
    case arrow::Type::LARGE_LIST:
      plain->type = arrow::large_list(fields[0]);
      break;
    case arrow::Type::MAP:
      plain->type = std::make_shared<arrow::MapType>(fields[0]);
      break;
    case arrow::Type::FIXED_SIZE_LIST:
      plain->type = arrow::fixed_size_list(
          fields[0], static_cast<const arrow::FixedSizeListType&>(*data->type).list_size());
      break;
    case arrow::Type::LIST_VIEW:
      plain->type = arrow::list_view(fields[0]);
      return FromViews<arrow::ListArray, arrow::ListViewArray>(plain);
    case arrow::Type::LARGE_LIST_VIEW:
      plain->type = arrow::large_list_view(fields[0]);
      return FromViews<arrow::LargeListArray, arrow::LargeListViewArray>(plain);
    default:
      return data;
  }
  return plain;
}

}  // namespace

arrow::Result<std::shared_ptr<arrow::Table>> InPlainLayouts(const arrow::Table& table) {
  arrow::FieldVector fields = table.fields();
  arrow::ChunkedArrayVector columns;
  for (auto& field : fields) {
    arrow::ArrayVector chunks = table.column(static_cast<int>(columns.size()))->chunks();
    if (chunks.empty()) {
      ARROW_ASSIGN_OR_RAISE(chunks.emplace_back(), arrow::MakeEmptyArray(field->type()));
    }
    for (auto& chunk : chunks) {
      ARROW_ASSIGN_OR_RAISE(const DataPtr plain, Plain(chunk->data()));
      chunk = arrow::MakeArray(plain);
    }
    field = field->WithType(chunks[0]->type());
    columns.push_back(std::make_shared<arrow::ChunkedArray>(std::move(chunks)));
  }
  return arrow::Table::Make(arrow::schema(fields), columns, table.num_rows());
}

}  // namespace lacuna::host
