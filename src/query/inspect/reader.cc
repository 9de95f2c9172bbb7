#include "query/inspect/reader.h"

#include <algorithm>
#include <cstring>
#include <span>

#include "duckdb.hpp"
#include "duckdb/common/error_data.hpp"
#include "format/parquet/chunk_ranges.h"
#include "query/inspect/output_files.h"
#include "query/types/nanoseconds.h"
#include "query/types/parquet_columns.h"
#include "reader/struct_column_reader.hpp"

namespace lacuna::query {
namespace {

constexpr const char* kPath = "lacuna-input";
constexpr const char* kSourceOption = "source";
constexpr uint64_t kWindowBytes = uint64_t{32} << 10;

// The engine reads page headers a byte at a time, so small reads are served from a window.
class InputHandle : public duckdb::FileHandle {
 public:
  InputHandle(duckdb::FileSystem& file_system, duckdb::FileOpenFlags open_flags,
              const format::ByteSource& source)
      : FileHandle(file_system, kPath, open_flags), source_(source) {}

  void Close() override {}
  uint64_t size() const { return source_.size; }

  void Fill(uint64_t offset, std::span<char> buffer) {
    if (offset > size() || buffer.size() > size() - offset) {
      throw duckdb::IOException("a page runs past the end of the file");
    }
    if (buffer.empty()) return;
    if (buffer.size() >= kWindowBytes) {
      ReadSource(offset, buffer);
      return;
    }
    if (offset < window_offset_ || offset + buffer.size() > window_offset_ + window_.size()) {
      window_offset_ = offset;
      window_.resize(std::min(kWindowBytes, size() - offset));
      ReadSource(offset, window_);
    }
    std::memcpy(buffer.data(), window_.data() + (offset - window_offset_), buffer.size());
  }

 private:
  void ReadSource(uint64_t offset, std::span<char> buffer) const {
    const Status status = source_.read(offset, buffer);
    if (!status.ok()) throw duckdb::IOException("%s", status.error().message);
  }

  const format::ByteSource& source_;
  std::string window_;
  uint64_t window_offset_ = 0;
};

class InputFileSystem : public duckdb::FileSystem {
 public:
  std::string GetName() const override { return kPath; }
  bool CanHandleFile(const std::string& path) override { return path == kPath; }
  bool CanSeek() override { return true; }
  // Otherwise the engine would load whole row groups ahead.
  bool OnDiskFile(duckdb::FileHandle& /*handle*/) override { return true; }
  duckdb::timestamp_t GetLastModifiedTime(duckdb::FileHandle& /*handle*/) override {
    return duckdb::timestamp_t(0);
  }
  int64_t GetFileSize(duckdb::FileHandle& handle) override {
    return static_cast<int64_t>(handle.Cast<InputHandle>().size());
  }
  using FileSystem::Read;
  void Read(duckdb::FileHandle& handle, void* buffer, int64_t count,
            duckdb::idx_t offset) override {
    handle.Cast<InputHandle>().Fill(offset,
                                    {static_cast<char*>(buffer), static_cast<size_t>(count)});
  }

 protected:
  bool SupportsOpenFileExtended() const override { return true; }
  duckdb::unique_ptr<duckdb::FileHandle> OpenFileExtended(
      const duckdb::OpenFileInfo& file, duckdb::FileOpenFlags flags,
      duckdb::optional_ptr<duckdb::FileOpener> /*opener*/) override {
    const uintptr_t address = file.extended_info->options.at(kSourceOption).GetPointer();
    return duckdb::make_uniq<InputHandle>(
        *this, flags, *duckdb::cast_uint64_to_pointer<const format::ByteSource>(address));
  }
};

duckdb::DuckDB OpenDatabase() {
  duckdb::DBConfig config;
  config.options.maximum_threads = 1;  // Callers bring their own threads.
  config.options.enable_external_file_cache = false;
  config.options.autoload_known_extensions = false;
  config.options.autoinstall_known_extensions = false;
  config.options.use_temporary_directory = false;
  duckdb::DuckDB database(nullptr, &config);
  database.GetFileSystem().RegisterSubSystem(duckdb::make_uniq<InputFileSystem>());
  RegisterOutputFiles(*database.instance);
  duckdb::DBConfig::GetConfig(*database.instance).SetOption("TimeZone", duckdb::Value("UTC"));
  duckdb::DBConfig::GetConfig(*database.instance).SetOption("Calendar", duckdb::Value("gregorian"));
  RegisterNanoseconds(*database.instance);
  return database;
}

// A reader keeps a page and a dictionary for each column that it reads, so a large file is read a
// few columns at a time. Making a reader costs time for every column of the file, so a piece of
// work is never small.
constexpr uint64_t kPieceBytesMin = uint64_t{8} << 20;
constexpr size_t kPieceColumnsMin = 8;
constexpr uint64_t kBatchBytesMax = uint64_t{32} << 20;  // of one column

uint64_t DecodedBytes(const duckdb_parquet::RowGroup& row_group) {
  uint64_t bytes = 0;
  for (const duckdb_parquet::ColumnChunk& chunk : row_group.columns) {
    bytes += static_cast<uint64_t>(chunk.meta_data.total_uncompressed_size);
  }
  return bytes;
}

size_t ColumnsAtOnce(uint64_t bytes, size_t columns) {
  return std::max<size_t>(kPieceColumnsMin,
                          columns * kPieceBytesMin / std::max(bytes, kPieceBytesMin));
}

// Pages that can't be followed count for nothing here. Decoding reports them.
uint64_t LongestValues(const format::ByteSource& file,
                       const duckdb_parquet::ColumnMetaData& chunk) {
  const bool dictionary_first =
      chunk.dictionary_page_offset > 0 && chunk.dictionary_page_offset < chunk.data_page_offset;
  const auto start = static_cast<uint64_t>(dictionary_first ? chunk.dictionary_page_offset
                                                            : chunk.data_page_offset);
  const auto length = static_cast<uint64_t>(chunk.total_compressed_size);
  if (start > file.size || length > file.size - start) return 0;
  const Result<format::PageTotals> pages = format::SumPages(file.Slice(start, length));
  return pages.ok() ? pages->value_bytes_max : 0;
}

size_t BatchRowsOf(const format::ByteSource& file, const duckdb_parquet::RowGroup& row_group) {
  uint64_t row_bytes = 0;
  for (const duckdb_parquet::ColumnChunk& chunk : row_group.columns) {
    const auto bytes =
        static_cast<uint64_t>(std::max<int64_t>(chunk.meta_data.total_uncompressed_size, 0));
    row_bytes = std::max(row_bytes, bytes / std::max<int64_t>(row_group.num_rows, 1));
    if (bytes > kBatchBytesMax)
      row_bytes = std::max(row_bytes, LongestValues(file, chunk.meta_data));
  }
  return std::clamp<size_t>(kBatchBytesMax / (row_bytes + 1), 1, STANDARD_VECTOR_SIZE);
}

}  // namespace

size_t ColumnsAtOnce(const duckdb_parquet::RowGroup& row_group, size_t columns) {
  return ColumnsAtOnce(DecodedBytes(row_group), columns);
}

std::vector<ScanArea> SplitIntoPieces(const duckdb_parquet::FileMetaData& metadata,
                                      size_t columns) {
  std::vector<ScanArea> pieces;
  const size_t row_groups = metadata.row_groups.size();
  for (size_t first = 0, end = 0; first < row_groups; first = end) {
    uint64_t bytes = 0;
    while (end < row_groups && bytes < kPieceBytesMin) {
      bytes += DecodedBytes(metadata.row_groups[end++]);
    }
    const size_t step = ColumnsAtOnce(bytes, columns);
    for (size_t column = 0; column < columns; column += step) {
      pieces.push_back({first, end, column, std::min(column + step, columns)});
    }
  }
  return pieces;
}

InputParquet::InputParquet(const format::ByteSource& bytes) : info_(kPath) {
  info_.extended_info = duckdb::make_shared_ptr<duckdb::ExtendedOpenFileInfo>();
  info_.extended_info->options[kSourceOption] =
      duckdb::Value::POINTER(duckdb::cast_pointer_to_uint64(&bytes));
  const auto reader = NewReader();
  metadata_ = reader->metadata;
  column_count_ = reader->columns.size();
  for (const auto& row_group : metadata().row_groups)
    batch_rows_.push_back(BatchRowsOf(bytes, row_group));
  RefuseMisreadColumns(metadata().schema);
  // The engine hands out the footer as const, but this is its only owner.
  auto& footer = const_cast<duckdb_parquet::FileMetaData&>(metadata());
  KeepNanoseconds(footer.schema);
  // Some writers get the total wrong, and readers go by the row groups.
  uint64_t rows = 0;
  for (const auto& row_group : footer.row_groups) rows += static_cast<uint64_t>(row_group.num_rows);
  footer.num_rows = static_cast<int64_t>(rows);
}

std::unique_ptr<duckdb::ParquetReader> InputParquet::NewReader() const {
  auto reader = std::make_unique<duckdb::ParquetReader>(Context(), info_, duckdb::ParquetOptions(),
                                                        metadata_);
  KeepTimeNanoseconds(*reader);
  for (const auto& [column, type] : types_) KeepOptionalNanoseconds(*reader, column, type);
  return reader;
}

duckdb::ClientContext& InputParquet::Context() {
  static duckdb::DuckDB database = OpenDatabase();
  static const duckdb::Connection connection(database);
  return *connection.context;
}

InputScan::InputScan(const InputParquet& file, const ScanArea& area, const InputParquet& like)
    : area_(area), reader_(file.NewReader()), next_group_(area.first_row_group) {
  duckdb::vector<duckdb::LogicalType> types;
  for (size_t column = area.first_column; column < area.end_column; ++column) {
    reader_->column_ids.push_back(duckdb::MultiFileLocalColumnId(column));
    reader_->column_indexes.emplace_back(column);
    types.push_back(reader_->columns[column].type);
  }
  for (size_t group = area.first_row_group; group < area.end_row_group; ++group)
    batch_rows_.push_back(like.BatchRows(group));
  reader_->InitializeScan(InputParquet::Context(), state_, {});
  batch_.Initialize(InputParquet::Context(), types);
}

duckdb::ColumnReader& InputScan::Column(size_t index) {
  return state_.root_reader->Cast<duckdb::StructColumnReader>().GetChildReader(area_.first_column +
                                                                               index);
}

// The engine's own Scan starts every column of the file again for each one that it reads, and its
// batches have one size.
bool InputScan::Next() {
  batch_.Reset();
  for (; rows_left_ <= 0; ++next_group_) {
    if (next_group_ == area_.end_row_group) return false;
    const auto& group = reader_->GetFileMetadata()->row_groups[next_group_];
    for (size_t i = 0; i < batch_.ColumnCount(); ++i)
      Column(i).InitializeRead(next_group_, group.columns, *state_.thrift_file_proto);
    rows_left_ = group.num_rows;
  }
  const size_t rows =
      std::min<size_t>(rows_left_, batch_rows_[row_group() - area_.first_row_group]);
  batch_.SetCardinality(rows);
  state_.define_buf.zero();
  state_.repeat_buf.zero();
  for (size_t i = 0; i < batch_.ColumnCount(); ++i) {
    if (Column(i).Read(rows, state_.define_buf.ptr, state_.repeat_buf.ptr, batch_.data[i]) != rows)
      throw duckdb::IOException("a column has fewer values than its row group has rows");
  }
  rows_left_ -= static_cast<int64_t>(rows);
  return true;
}

std::string EngineMessage(const std::exception& exception) {
  const std::string message = duckdb::ErrorData(exception).RawMessage();
  return duckdb::StringUtil::Replace(message.substr(0, message.find('\n')), kPath, "");
}

Status CatchUnreadable(const std::function<Status()>& read) {
  try {
    return read();
  } catch (const std::exception& exception) {
    return Fail(Code::kInvalid, Reason::kUnreadable, "the SQL engine can't read it ({})",
                EngineMessage(exception));
  }
}

}  // namespace lacuna::query
