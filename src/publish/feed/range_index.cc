#include "publish/feed/range_index.h"

#include <arrow/array.h>
#include <arrow/buffer.h>
#include <arrow/table.h>
#include <arrow/util/key_value_metadata.h>

#include <utility>
#include <vector>

#include "base/text.h"
#include "mend/cells.h"
#include "mend/meaning.h"

namespace lacuna::publish {
namespace {

Result<std::vector<mend::RangeIndex>> RangeIndexesOf(const arrow::Schema& schema) {
  std::vector<mend::RangeIndex> indexes;
  if (!schema.metadata() || !schema.metadata()->Contains(mend::kPandasKey)) return indexes;
  try {
    indexes = mend::PandasRangeIndexes(*schema.metadata()->Get(mend::kPandasKey));
  } catch (const mend::Failure& failure) {
    return failure.error;
  }
  std::erase_if(indexes, [&](const mend::RangeIndex& index) {
    return !schema.GetAllFieldIndices(index.name).empty();
  });
  return indexes;
}

Error OfOtherRows(const mend::RangeIndex& index) {
  return Fail(Code::kInvalid, Reason::kBadArrowData,
              "the pandas index '{}' is only in the schema, and describes other rows; convert each "
              "frame with preserve_index=True",
              Printable(index.name));
}

}  // namespace

Status AddRangeIndexes(std::shared_ptr<arrow::Table>& rows) {
  LACUNA_ASSIGN(const auto indexes, RangeIndexesOf(*rows->schema()));
  for (const mend::RangeIndex& index : indexes) {
    if (rows->num_rows() > 0 && index.rows != rows->num_rows()) return OfOtherRows(index);
    std::vector<int64_t> values(rows->num_rows());
    for (uint64_t row = 0; row < values.size(); ++row)
      values[row] = static_cast<int64_t>(index.start + (row * index.step));
    const auto column = std::make_shared<arrow::Int64Array>(
        rows->num_rows(), arrow::Buffer::FromVector(std::move(values)));
    rows = rows->AddColumn(rows->num_columns(), arrow::field(index.name, arrow::int64()),
                           std::make_shared<arrow::ChunkedArray>(column))
               .ValueOrDie();
  }
  return {};
}

Status RefuseRangeIndexes(const arrow::Schema& schema) {
  LACUNA_ASSIGN(const auto indexes, RangeIndexesOf(schema));
  return indexes.empty() ? Status() : OfOtherRows(indexes.front());
}

}  // namespace lacuna::publish
