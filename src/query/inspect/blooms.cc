#include "query/inspect/blooms.h"

#include <algorithm>
#include <atomic>
#include <bit>
#include <ranges>
#include <utility>

#include "base/parallel.h"
#include "format/bloom.h"
#include "format/parts.h"
#include "query/inspect/bounds.h"
#include "query/inspect/reader.h"
#include "query/types/bloom_keys.h"
#include "query/types/file_types.h"

namespace lacuna::query {
namespace {

// A smaller column comes sooner than a filter's footer, its piece and then a chunk would.
constexpr uint64_t kColumnBytesMin = 256 << 10;
// Values that take less repeat, or follow from each other.
constexpr uint64_t kBytesPerRowMin = 2;
// Nobody searches for a longer value by equality.
constexpr uint64_t kBytesPerRowMax = 128;
// Columns whose values take this much are tried first.
constexpr uint64_t kBytesOfAnId = 4;
constexpr size_t kColumnsTriedMax = 6;
constexpr size_t kColumnsMax = 4;
// Beyond the first column's, filters may add no more than this part of the file.
constexpr uint64_t kFileBytesPerFilterByte = 10;
constexpr uint64_t kSamplesMax = 16'384;

uint64_t StoredBytes(const format::Footer& footer, const format::FileColumn& column) {
  uint64_t bytes = 0;
  for (uint32_t row_group = 0; row_group < footer.row_group_count(); ++row_group) {
    bytes += footer.chunk_range(footer.chunk_index(row_group, column.first_leaf)).length;
  }
  return bytes;
}

// Whether the first of some runs of rows ends before the last begins, or the other way round.
bool Drifts(std::vector<format::Bounds> runs) {
  std::erase_if(runs, [](const format::Bounds& run) { return !run.may_have_value; });
  return !runs.empty() && !format::MayOverlap(runs.front(), runs.back());
}

bool IsWorthReading(const format::Footer& footer, uint32_t place) {
  const format::FileColumn& column = footer.columns()[place];
  const uint64_t bytes = StoredBytes(footer, column);
  const bool may_be_sparse =
      bytes >= kColumnBytesMin &&
      std::ranges::any_of(footer.bounds(place), &format::Bounds::may_have_null);
  return bytes >= kColumnBytesMin && (may_be_sparse || bytes >= kBytesPerRowMin * footer.rows()) &&
         bytes <= kBytesPerRowMax * footer.rows() && column.name != format::kPartColumn &&
         HasBloomKeys(ParseType(column.type)) && !Drifts(footer.bounds(place));
}

struct Decoded {
  std::vector<uint64_t> keys;
  std::vector<format::Bounds> batches;
};

Decoded Decode(const InputParquet& file, size_t row_group, size_t column, bool with_bounds) {
  Decoded decoded;
  decoded.keys.reserve(file.metadata().row_groups[row_group].num_rows);
  for (InputScan scan(file, {row_group, row_group + 1, column, column + 1}); scan.Next();) {
    duck::DataChunk& batch = scan.batch();
    AppendBloomKeys(batch.data[0], batch.size(), decoded.keys);
    if (with_bounds) decoded.batches.push_back(BoundsOfVector(batch.data[0], batch.size()));
  }
  return decoded;
}

// Whether the usual value is in over half of the row groups, so that a filter would spare little.
bool AreEverywhere(const std::vector<std::vector<uint64_t>>& samples) {
  std::vector<uint64_t> all;
  std::ranges::copy(samples | std::views::join, std::back_inserter(all));
  std::ranges::sort(all);
  const size_t distinct = std::ranges::unique(all).begin() - all.begin();
  return 2 * all.size() > distinct * std::max<size_t>(samples.size(), 3);
}

// Empty if the values turn out not to be worth it.
Result<std::vector<format::ByteSource>> BloomsOf(const InputParquet& file,
                                                 const format::Footer& footer, uint32_t column,
                                                 size_t threads_max,
                                                 const format::KeepBytes& keep) {
  const size_t row_groups = footer.row_group_count();
  const uint64_t pieces = format::BloomPiecesFor(footer.rows(), row_groups);
  std::vector<format::ByteSource> blooms(row_groups);
  std::vector<std::vector<uint64_t>> samples(row_groups);
  const uint64_t keys_per_sample = std::bit_ceil((footer.rows() / kSamplesMax) + 1);
  std::atomic<uint64_t> values = 0;
  LACUNA_TRY(ParallelFor(row_groups, threads_max, [&](size_t i) {
    return CatchUnreadable([&]() -> Status {
      // Only its rows can show that the values of a lone row group rise or fall.
      auto [keys, batches] = Decode(file, i, column, /*with_bounds=*/row_groups == 1);
      if (Drifts(std::move(batches))) return {};
      values += keys.size();
      LACUNA_ASSIGN(blooms[i], keep(format::MakeBloom(keys, pieces)));
      std::erase_if(keys, [&](uint64_t key) { return (key & (keys_per_sample - 1)) != 0; });
      std::ranges::sort(keys);
      std::ranges::unique_copy(keys, std::back_inserter(samples[i]));
      return {};
    });
  }));
  const uint64_t bytes = StoredBytes(footer, footer.columns()[column]);
  if (values == 0 || bytes < kBytesPerRowMin * values || AreEverywhere(samples)) blooms.clear();
  return blooms;
}

}  // namespace

Result<std::vector<format::ColumnBlooms>> MakeBlooms(const format::SealedFile& file,
                                                     size_t threads_max,
                                                     const format::KeepBytes& keep) {
  const format::Footer& footer = *file.footer;
  std::vector<format::ColumnBlooms> chosen;
  LACUNA_TRY(CatchUnreadable([&]() -> Status {
    std::vector<uint32_t> candidates;
    for (uint32_t column = 0; column < footer.columns().size(); ++column) {
      if (IsWorthReading(footer, column)) candidates.push_back(column);
    }
    if (candidates.empty()) return {};
    // By whole bytes a row, so that files of one table choose alike among equal columns.
    std::ranges::stable_sort(candidates, std::greater(), [&](uint32_t column) {
      const uint64_t bytes = StoredBytes(footer, footer.columns()[column]) / footer.rows();
      return std::min(bytes, kBytesOfAnId);
    });
    const InputParquet parquet(file.bytes);
    const auto reader = parquet.NewReader();
    std::erase_if(candidates, [&](uint32_t column) {
      return reader->columns.at(column).type != ParseType(footer.columns()[column].type);
    });
    uint64_t total = 0;
    for (const uint32_t column : candidates | std::views::take(kColumnsTriedMax)) {
      LACUNA_ASSIGN(auto blooms, BloomsOf(parquet, footer, column, threads_max, keep));
      for (const format::ByteSource& bloom : blooms) total += bloom.size;
      if (!chosen.empty() && total * kFileBytesPerFilterByte > footer.file_size()) break;
      if (!blooms.empty()) chosen.push_back({footer.columns()[column].name, std::move(blooms)});
      if (chosen.size() == kColumnsMax) break;
    }
    return {};
  }));
  return chosen;
}

}  // namespace lacuna::query
