#include "mend/row_counts.h"

#include "base/parallel.h"
#include "base/text.h"

namespace lacuna::mend {
namespace {

int64_t CountRows(Cells& cells) {
  int64_t rows = 0;
  for (; const Cell* cell = cells.Peek(); cells.Pop()) rows += cell->repetition == 0 ? 1 : 0;
  return rows;
}

struct Chunk {
  int row_group = 0;
  int leaf = 0;
};

Status RefuseLongChunk(const Input& input, const Chunk& chunk) {
  const int64_t counted = input.metadata().RowGroup(chunk.row_group)->num_rows();
  const int64_t rows = CountRows(*input.Read(chunk.row_group, chunk.leaf));
  if (rows <= counted) return {};
  return Fail(
      Code::kInvalid, Reason::kBadFooter,
      "its footer counts {} rows in row group {}, but the column '{}' has {} there; write "
      "the file again, as pyarrow's read_table and write_table do if all columns have that many",
      counted, chunk.row_group, Printable(input.leaf(chunk.leaf).path()->ToDotString()), rows);
}

}  // namespace

void RefuseUncountedRows(const Input& input, const RangeSearch& search) {
  const parquet::FileMetaData& file = input.metadata();
  std::vector<int> leaves;
  for (int leaf = 0; leaf < file.num_columns(); ++leaf) {
    if (!search.trusts_statistics || input.leaf(leaf).max_repetition_level() == 0)
      leaves.push_back(leaf);
  }
  if (leaves.empty() && file.num_columns() > 0) leaves.push_back(0);
  std::vector<Chunk> chunks;
  for (int i = 0; i < file.num_row_groups(); ++i) {
    const auto group = file.RowGroup(i);
    for (const int leaf : leaves) {
      if (group->ColumnChunk(leaf)->num_values() > group->num_rows()) chunks.push_back({i, leaf});
    }
  }
  const Status counted = ParallelFor(chunks.size(), search.threads_max, [&](size_t i) {
    return Catch([&] { return RefuseLongChunk(input, chunks[i]); });
  });
  if (!counted.ok()) throw Failure(counted.error());
}

}  // namespace lacuna::mend
