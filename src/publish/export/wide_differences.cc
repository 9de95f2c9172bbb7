#include "publish/export/wide_differences.h"

#include <parquet/column_reader.h>
#include <parquet/file_reader.h>
#include <parquet/metadata.h>
#include <parquet/statistics.h>

#include <algorithm>
#include <exception>
#include <utility>
#include <vector>

#include "format/writers.h"

namespace lacuna::publish {
namespace {

// The row group and leaf of each chunk of 32-bit differences that may need more bits.
std::vector<std::pair<int, int>> SpreadChunks(const parquet::FileMetaData& metadata) {
  std::vector<std::pair<int, int>> found;
  for (int group = 0; group < metadata.num_row_groups(); ++group) {
    const auto chunks = metadata.RowGroup(group);
    for (int leaf = 0; leaf < metadata.num_columns(); ++leaf) {
      if (metadata.schema()->Column(leaf)->physical_type() != parquet::Type::INT32) continue;
      const auto chunk = chunks->ColumnChunk(leaf);
      if (std::ranges::count(chunk->encodings(), parquet::Encoding::DELTA_BINARY_PACKED) == 0)
        continue;
      const auto known = std::static_pointer_cast<parquet::Int32Statistics>(chunk->statistics());
      const int64_t span = known && known->HasMinMax() ? int64_t{known->max()} - known->min() : -1;
      // An unsigned value of over 31 bits is too wide as a page's first, whatever the span.
      const bool is_unsigned =
          metadata.schema()->Column(leaf)->sort_order() == parquet::SortOrder::UNSIGNED;
      if (span < 0 || span > INT32_MAX || (is_unsigned && known->max() < 0))
        found.emplace_back(group, leaf);
    }
  }
  return found;
}

}  // namespace

WideDifferences WideDifferencesOf(const format::Footer& footer) {
  try {
    const std::string_view thrift = footer.file_metadata_thrift();
    auto length = static_cast<uint32_t>(thrift.size());
    const auto metadata = parquet::FileMetaData::Make(thrift.data(), &length);
    const bool is_own = format::IsOwnWriter(metadata->created_by());
    if (!is_own && !metadata->created_by().starts_with("DuckDB")) return WideDifferences::kNone;
    if (SpreadChunks(*metadata).empty()) return WideDifferences::kNone;
    return is_own ? WideDifferences::kUnknown : WideDifferences::kLikely;
  } catch (const std::exception&) {
    return WideDifferences::kNone;  // Arrow does not get as far as the pages.
  }
}

bool ArrowReadsDifferences(const Path& path) {
  constexpr int kBatchValues = 4096;
  std::vector<int16_t> definitions(kBatchValues);
  std::vector<int16_t> repetitions(kBatchValues);
  std::vector<int32_t> values(kBatchValues);
  try {
    const auto file = parquet::ParquetFileReader::OpenFile(path.native());
    for (const auto& [group, leaf] : SpreadChunks(*file->metadata())) {
      const auto chunks = file->RowGroup(group);
      const auto chunk = std::static_pointer_cast<parquet::Int32Reader>(chunks->Column(leaf));
      for (int64_t count = 0; chunk->HasNext();) {
        chunk->ReadBatch(kBatchValues, definitions.data(), repetitions.data(), values.data(),
                         &count);
      }
    }
    return true;
  } catch (const std::exception&) {
    return false;
  }
}

}  // namespace lacuna::publish
