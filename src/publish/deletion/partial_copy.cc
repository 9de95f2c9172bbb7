#include "publish/deletion/partial_copy.h"

#include <numeric>

#include "base/temporary.h"

namespace lacuna::publish {

Result<PartialCopy> PartialCopy::Open(Table& table, const format::FileEntry& file,
                                      const Path& temp_dir) {
  LACUNA_ASSIGN(const std::vector<format::FooterPtr> footers, table.Footers({&file, 1}));
  PartialCopy copy(table);
  copy.sealed_.footer = footers.front();
  copy.held_.resize(copy.footer().chunk_count());
  LACUNA_ASSIGN(copy.file_, OpenTemporary(temp_dir));
  LACUNA_TRY(copy.file_->Write(0, format::kParquetMagic));
  LACUNA_TRY(copy.file_->Write(copy.footer().footer_offset(), copy.footer().bytes()));
  LACUNA_ASSIGN(copy.sealed_.bytes, format::ByteSource::Of(*copy.file_));
  return copy;
}

Status PartialCopy::Fetch(std::span<const format::ExportColumn> columns,
                          std::span<const uint32_t> row_groups) {
  std::vector<bool> leaves(footer().leaf_count());
  for (const format::ExportColumn& wanted : columns) {
    if (!wanted.source) continue;
    const format::FileColumn& column = footer().columns()[*wanted.source];
    std::fill_n(leaves.begin() + column.first_leaf, column.leaf_count, true);
  }
  std::vector<net::FileRange> ranges;
  std::vector<uint32_t> indexes;
  for (const uint32_t group : row_groups) {
    for (uint32_t leaf = 0; leaf < leaves.size(); ++leaf) {
      const uint32_t index = footer().chunk_index(group, leaf);
      const format::ByteRange range = footer().chunk_range(index);
      if (range.length == 0 || !leaves[leaf] || held_[index]) continue;
      ranges.push_back({footer().id(), range.offset, range.length});
      indexes.push_back(index);
    }
  }
  const auto write = [&](size_t i, std::string bytes) -> Status {
    LACUNA_ASSIGN(const auto chunk,
                  format::VerifiedChunk::Verify(sealed_.footer, indexes[i], std::move(bytes)));
    return file_->Write(ranges[i].offset, chunk.bytes());
  };
  LACUNA_TRY(table_->tier().ReadChunks(table_->name(), ranges, write));
  for (const uint32_t index : indexes) held_[index] = true;
  return {};
}

Status PartialCopy::Fetch(std::span<const format::ExportColumn> columns) {
  std::vector<uint32_t> row_groups(footer().row_group_count());
  std::iota(row_groups.begin(), row_groups.end(), 0);
  return Fetch(columns, row_groups);
}

Status PartialCopy::FetchAll() {
  std::vector<format::ExportColumn> columns(footer().columns().size());
  for (uint32_t i = 0; i < columns.size(); ++i) columns[i].source = i;
  return Fetch(columns);
}

}  // namespace lacuna::publish
