// The publisher's way into the engine's Parquet reader. The engine is never given a path, so
// nothing in a file's name (a glob, a scheme, a `key=value` folder) can change what it reads.
#pragma once

#include <exception>
#include <functional>
#include <map>
#include <memory>
#include <string>
#include <utility>
#include <vector>

#include "format/byte_source.h"
#include "parquet_reader.hpp"

namespace lacuna::query {

// One Parquet file with its parsed footer. Thread-safe. Throws what the engine throws.
class InputParquet {
 public:
  // `bytes` must outlive this and its readers.
  explicit InputParquet(const format::ByteSource& bytes);

  // Later readers give the column this type: see KeepOptionalNanoseconds. Not thread-safe.
  void ReadAs(size_t column, duckdb::LogicalType type) { types_[column] = std::move(type); }
  // A reader that keeps nanoseconds, for use by one thread.
  std::unique_ptr<duckdb::ParquetReader> NewReader() const;
  const duckdb_parquet::FileMetaData& metadata() const { return *metadata_->metadata; }
  size_t column_count() const { return column_count_; }
  // A batch keeps its pages in memory, so it has fewer rows if some page's values are long.
  size_t BatchRows(size_t row_group) const { return batch_rows_.at(row_group); }

  // The in-memory database that all readers belong to, made on first use.
  static duckdb::ClientContext& Context();

 private:
  duckdb::OpenFileInfo info_;
  duckdb::shared_ptr<duckdb::ParquetFileMetadataCache> metadata_;
  size_t column_count_ = 0;
  std::vector<size_t> batch_rows_;
  std::map<size_t, duckdb::LogicalType> types_;
};

// A rectangle of a file's row groups and top-level columns.
struct ScanArea {
  size_t first_row_group = 0;
  size_t end_row_group = 0;
  size_t first_column = 0;
  size_t end_column = 0;
};

// Covers the file with areas, each worth a thread's while and of bounded memory.
std::vector<ScanArea> SplitIntoPieces(const duckdb_parquet::FileMetaData& metadata, size_t columns);

// How many of a row group's columns to read side by side.
size_t ColumnsAtOnce(const duckdb_parquet::RowGroup& row_group, size_t columns);

// Decodes an area in batches, none of which spans row groups. Throws what the engine throws.
class InputScan {
 public:
  InputScan(const InputParquet& file, const ScanArea& area) : InputScan(file, area, file) {}
  // Cuts its batches as a scan of `like` does, which must have as many row groups.
  InputScan(const InputParquet& file, const ScanArea& area, const InputParquet& like);

  // False at the end.
  bool Next();
  duckdb::DataChunk& batch() { return batch_; }
  size_t row_group() const { return next_group_ - 1; }

 private:
  duckdb::ColumnReader& Column(size_t index);

  const ScanArea area_;
  const std::unique_ptr<duckdb::ParquetReader> reader_;
  duckdb::ParquetReaderScanState state_;
  duckdb::DataChunk batch_;
  std::vector<size_t> batch_rows_;  // for each row group of the area
  size_t next_group_ = 0;
  int64_t rows_left_ = 0;  // of the row group
};

// The first line of what the engine has to say about a failure.
std::string EngineMessage(const std::exception& exception);

// Turns what `read` throws into kInvalid (unreadable).
Status CatchUnreadable(const std::function<Status()>& read);

}  // namespace lacuna::query
