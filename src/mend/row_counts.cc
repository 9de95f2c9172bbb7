#include "mend/row_counts.h"

#include "base/text.h"

namespace lacuna::mend {
namespace {

int64_t CountRows(Cells& cells) {
  int64_t rows = 0;
  for (; const Cell* cell = cells.Peek(); cells.Pop()) rows += cell->repetition == 0 ? 1 : 0;
  return rows;
}

}  // namespace

void RefuseUncountedRows(const Input& input) {
  const parquet::FileMetaData& file = input.metadata();
  std::vector<int> witnesses;
  for (int leaf = 0; leaf < file.num_columns(); ++leaf) {
    if (input.leaf(leaf).max_repetition_level() == 0) witnesses.push_back(leaf);
  }
  if (witnesses.empty() && file.num_columns() > 0) witnesses.push_back(0);
  for (int i = 0; i < file.num_row_groups(); ++i) {
    const auto group = file.RowGroup(i);
    for (const int leaf : witnesses) {
      if (group->ColumnChunk(leaf)->num_values() <= group->num_rows()) continue;
      const int64_t rows = CountRows(*input.Read(i, leaf));
      if (rows <= group->num_rows()) continue;
      throw Failure(Fail(Code::kInvalid, Reason::kBadFooter,
                         "its footer counts {} rows in row group {}, but the column '{}' has {} "
                         "there; write the file again, as pyarrow's read_table and write_table do",
                         group->num_rows(), i, Printable(input.leaf(leaf).path()->ToDotString()),
                         rows));
    }
  }
}

}  // namespace lacuna::mend
