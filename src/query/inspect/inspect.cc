#include "query/inspect/inspect.h"

#include <algorithm>
#include <atomic>
#include <cmath>
#include <utility>
#include <vector>

#include "base/mutex.h"
#include "base/parallel.h"
#include "format/value_set.h"
#include "mend/durations.h"
#include "query/inspect/bounds.h"
#include "query/inspect/fresh_values.h"
#include "query/inspect/optional_nanoseconds.h"
#include "query/inspect/reader.h"
#include "query/inspect/value_digest.h"
#include "query/inspect/value_sets.h"
#include "query/types/file_types.h"
#include "query/types/parquet_columns.h"

namespace lacuna::query {
namespace {

template <typename T>
bool AreWhole(duckdb::Vector& values, size_t count) {
  values.Flatten(count);
  const T* numbers = duckdb::FlatVector::GetData<T>(values);
  for (size_t row = 0; row < count; ++row) {
    if (duckdb::FlatVector::IsNull(values, row)) continue;
    if (std::trunc(numbers[row]) != numbers[row] || std::abs(numbers[row]) >= 0x1p63) return false;
  }
  return true;
}

bool AreWholeFloats(duckdb::Vector& values, size_t count) {
  if (values.GetType() == duckdb::LogicalType::FLOAT) return AreWhole<float>(values, count);
  return values.GetType() == duckdb::LogicalType::DOUBLE && AreWhole<double>(values, count);
}

// By row group and column. Only a guess: re-encoding must save two bytes a value, and nearly all
// that it changes are flat numbers.
std::vector<std::vector<bool>> LikelyToBeReencoded(const InputParquet& file) {
  using duckdb_parquet::Type;
  const auto reader = file.NewReader();
  std::vector<std::vector<bool>> likely;
  for (const duckdb_parquet::RowGroup& group : file.metadata().row_groups) {
    std::vector<bool>& row = likely.emplace_back();
    for (size_t column = 0; column < file.column_count(); ++column) {
      const duckdb::ParquetColumnSchema& field = reader->root_schema->children[column];
      const bool is_leaf = !field.type.IsNested() && field.column_index < group.columns.size();
      const auto* chunk = is_leaf ? &group.columns[field.column_index].meta_data : nullptr;
      row.push_back(is_leaf &&
                    (chunk->type == Type::INT32 || chunk->type == Type::INT64 ||
                     chunk->type == Type::DOUBLE) &&
                    chunk->total_compressed_size / 2 > chunk->num_values);
    }
  }
  return likely;
}

// Writes only the piece's own cells of `facts.bounds` and `facts.digests`.
void Decode(const InputParquet& file, const ScanArea& piece, format::FileFacts& facts,
            const std::vector<std::vector<bool>>& digested, std::span<std::atomic<bool>> not_whole,
            std::span<ValueGatherer> texts) {
  std::vector<FreshValues> fresh;
  size_t row_group = SIZE_MAX;
  for (InputScan scan(file, piece); scan.Next();) {
    duckdb::DataChunk& batch = scan.batch();
    if (std::exchange(row_group, scan.row_group()) != scan.row_group())
      fresh.assign(batch.ColumnCount(), {});
    for (size_t i = 0; i < batch.ColumnCount(); ++i) {
      const size_t column = piece.first_column + i;
      size_t count = batch.size();
      if (digested[row_group][column]) {
        AddToDigest(batch.data[i], count, facts.digests[row_group][column]);
      } else {
        count = fresh[i].Narrow(batch.data[i], count);
      }
      if (count == 0) continue;
      format::Bounds& bounds = facts.bounds[row_group][column];
      bounds = format::Union(bounds, BoundsOfVector(batch.data[i], count));
      texts[i].Add(batch.data[i], count);
      std::atomic<bool>& ruled_out = not_whole[column];
      if (!ruled_out && !AreWholeFloats(batch.data[i], count)) ruled_out = true;
    }
  }
}

format::FileFacts FactsOfNoRows(const InputParquet& file) {
  const auto reader = file.NewReader();
  format::FileFacts facts;
  for (size_t i = 0; i < reader->columns.size(); ++i) {
    facts.columns.push_back({reader->columns[i].name, TypeText(FileColumnType(*reader, i))});
  }
  facts.has_optional_nanoseconds = HasOptionalNanoseconds(*reader);
  facts.bounds.assign(reader->NumRowGroups(),
                      std::vector(facts.columns.size(), format::Bounds::NoRows()));
  facts.digests.assign(reader->NumRowGroups(), std::vector<std::string>(facts.columns.size()));
  return facts;
}

Status DecodeAll(const InputParquet& file, size_t threads_max, format::FileFacts& facts) {
  facts = FactsOfNoRows(file);
  const std::vector<ScanArea> pieces = SplitIntoPieces(file.metadata(), facts.columns.size());
  std::vector<std::atomic<bool>> not_whole(facts.columns.size());
  std::vector<ValueGatherer> texts(facts.columns.size());
  const std::vector<std::vector<bool>> digested = LikelyToBeReencoded(file);
  Mutex texts_mutex;
  LACUNA_TRY(ParallelFor(pieces.size(), threads_max, [&](size_t i) {
    return CatchUnreadable([&] {
      const ScanArea& piece = pieces[i];
      std::vector<ValueGatherer> own(piece.end_column - piece.first_column);
      Decode(file, piece, facts, digested, not_whole, own);
      const MutexLock lock(texts_mutex);
      for (size_t column = 0; column < own.size(); ++column)
        texts[piece.first_column + column].Add(own[column]);
      return Status();
    });
  }));
  for (size_t column = 0; !pieces.empty() && column < not_whole.size(); ++column) {
    if (!not_whole[column]) facts.whole_columns.push_back(column);
  }
  size_t room = format::kValueSetBytesMax;
  for (ValueGatherer& text : texts) {
    std::string set = std::move(text).Finish(static_cast<uint64_t>(file.metadata().num_rows));
    if (set.size() > room) set.clear();
    room -= set.size();
    facts.value_sets.push_back(std::move(set));
  }
  return {};
}

void ReadDeclaredDurations(InputParquet& file) {
  for (const duckdb_parquet::KeyValue& pair : file.metadata().key_value_metadata) {
    const auto durations = mend::DeclaredDurations(pair.key, pair.value);
    if (durations.empty()) continue;
    const auto reader = file.NewReader();
    for (size_t column = 0; column < file.column_count(); ++column) {
      const auto leaves = durations.find(reader->columns[column].name);
      if (leaves != durations.end())
        file.ReadAs(column, WithDurations(*reader, column, leaves->second));
    }
  }
}

}  // namespace

Result<format::FileFacts> InspectFile(const format::ByteSource& file, size_t threads_max,
                                      std::span<const format::FileColumn> sealed) {
  format::FileFacts facts;
  LACUNA_TRY(CatchUnreadable([&]() -> Status {
    InputParquet parquet(file);
    for (size_t i = 0; i < std::min(sealed.size(), parquet.column_count()); ++i) {
      parquet.ReadAs(i, ParseType(sealed[i].type));
    }
    if (sealed.empty()) {
      ReadDeclaredDurations(parquet);
      LACUNA_TRY(ChooseOptionalNanoseconds(parquet, threads_max));
    }
    return DecodeAll(parquet, threads_max, facts);
  }));
  return facts;
}

}  // namespace lacuna::query
