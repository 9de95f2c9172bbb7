#include "generate/generate.h"

#include <arrow/io/buffered.h>
#include <arrow/io/file.h>
#include <parquet/exception.h>
#include <parquet/file_writer.h>
#include <parquet/properties.h>
#include <parquet/schema.h>

#include <algorithm>
#include <map>
#include <sstream>

#include "base/mutex.h"
#include "base/parallel.h"
#include "base/text.h"
#include "generate/market.h"
#include "generate/tick_columns.h"

namespace lacuna::generate {
namespace {

constexpr uint64_t kFileNumberMax = 100'000'000;
constexpr uint32_t kRowGroupsMax = 32'767;  // ordinals are 16 bits
constexpr uint32_t kColumnsMax = 10'000;
constexpr int64_t kOutputBufferBytes = int64_t{1} << 20U;

template <typename... Args>
Error BadOption(std::format_string<Args...> format, Args&&... args) {
  return Fail(Code::kInvalid, Reason::kBadOption, format, std::forward<Args>(args)...);
}

Status CheckShape(const Options& options) {
  if (options.columns == 0 || options.columns > kColumnsMax) {
    return BadOption("can't make {} columns; choose 1 to {}", options.columns, kColumnsMax);
  }
  if (options.row_groups > kRowGroupsMax ||
      uint64_t{options.row_groups} * options.rows > Market::kRowsPerFileMax) {
    return BadOption(
        "{} row groups of {} rows are too many for a file (at most {} and {} rows in all)",
        options.row_groups, options.rows, kRowGroupsMax, Market::kRowsPerFileMax);
  }
  if (options.first_file > kFileNumberMax || options.files > kFileNumberMax - options.first_file) {
    return BadOption("{} files from number {} go past the last number, {}", options.files,
                     options.first_file, kFileNumberMax);
  }
  if (options.prefix.find('/') != std::string::npos) {
    return BadOption("the prefix '{}' has a '/'; put folders in DIR", Printable(options.prefix));
  }
  return {};
}

// Also checks that the last file's times fit in 64 bits.
Result<int64_t> StartNanos(const Options& options) {
  std::chrono::sys_seconds start;
  std::istringstream text(options.start);
  text >> std::chrono::parse(options.start.find('T') == std::string::npos ? "%F" : "%FT%T", start);
  if (text.fail() || text.rdbuf()->in_avail() > 0) {
    return BadOption("'{}' is not a start time; write 2026-01-05 or 2026-01-05T09:30:00",
                     Printable(options.start));
  }
  const __int128 nanos = __int128{start.time_since_epoch().count()} * std::nano::den;
  const __int128 span = std::chrono::nanoseconds(options.file_span).count();
  if (span <= 0) return BadOption("each file must span some time; give --file-span 1h, say");
  if (nanos < 0 ||
      nanos + (span * (options.first_file + options.files)) > std::numeric_limits<int64_t>::max()) {
    return BadOption(
        "files from {} do not fit between 1970 and 2262; change --start or --file-span",
        Printable(options.start));
  }
  return static_cast<int64_t>(nanos);
}

Result<parquet::Compression::type> Codec(const std::string& name) {
  static const std::map<std::string, parquet::Compression::type> codecs = {
      {"zstd", parquet::Compression::ZSTD},
      {"snappy", parquet::Compression::SNAPPY},
      {"lz4", parquet::Compression::LZ4},
      {"gzip", parquet::Compression::GZIP},
      {"none", parquet::Compression::UNCOMPRESSED}};
  const auto found = codecs.find(ToLower(name));
  if (found != codecs.end()) return found->second;
  return BadOption("unknown compression '{}'; choose zstd, snappy, lz4, gzip or none",
                   Printable(name));
}

// All that the files of one run share.
class TableWriter {
 public:
  static Result<TableWriter> Make(const Options& options) {
    LACUNA_TRY(CheckShape(options));
    TableWriter table(options);
    LACUNA_ASSIGN(table.start_nanos_, StartNanos(options));
    LACUNA_ASSIGN(const parquet::Compression::type codec, Codec(options.compression));

    parquet::WriterProperties::Builder properties;
    properties.compression(codec)->disable_dictionary()->disable_write_page_index();
    parquet::schema::NodeVector nodes;
    std::vector<std::string> names;
    for (const TickColumn& column : table.columns_) {
      nodes.push_back(column.node);
      names.push_back(column.node->name());
      if (column.has_few_values || table.IsSmall(column))
        properties.enable_dictionary(names.back());
    }
    for (const std::string& name : options.large_columns) {
      if (std::ranges::find(names, name) != names.end()) continue;
      return BadOption("the first {} columns do not include '{}'{}", options.columns,
                       Printable(name), DidYouMean(name, names));
    }
    table.properties_ = properties.build();
    table.schema_ = std::static_pointer_cast<parquet::schema::GroupNode>(
        parquet::schema::GroupNode::Make("schema", parquet::Repetition::REQUIRED, nodes));
    return table;
  }

  Path PathOf(uint64_t file) const {
    return options_.directory / std::format("{}{:06}.parquet", options_.prefix, file);
  }

  // Returns the file's size.
  Result<uint64_t> Write(uint64_t file, const std::stop_token& stop) const {
    FileSystem& file_system = PosixFileSystem();
    const Path path = PathOf(file);
    // Hidden, so that publishing the folder passes over it.
    const Path draft = options_.directory / std::format(".{}.tmp", path.filename().string());
    Status written;
    try {
      written = WriteDraft(draft, file, stop);
    } catch (const parquet::ParquetException& exception) {
      written = Fail(Code::kIo, Reason::kWriteFailed, "can't write {}: {}",
                     Printable(path.string()), Printable(exception.what()));
    }
    if (!written.ok()) {
      LACUNA_TRY(file_system.Remove(draft));
      return written.error();
    }
    LACUNA_ASSIGN(const FileInfo info, file_system.Stat(draft));
    LACUNA_TRY(file_system.Rename(draft, path));
    return info.size;
  }

 private:
  explicit TableWriter(const Options& options)
      : options_(options), columns_(TickColumns(options.columns)) {}

  bool IsSmall(const TickColumn& column) const {
    const std::vector<std::string>& large = options_.large_columns;
    return !large.empty() && std::ranges::find(large, column.node->name()) == large.end();
  }

  Status WriteDraft(const Path& draft, uint64_t file, const std::stop_token& stop) const {
    const int64_t span = std::chrono::nanoseconds(options_.file_span).count();
    const Market market(options_.seed, {file, uint64_t{options_.row_groups} * options_.rows,
                                        start_nanos_ + (span * static_cast<int64_t>(file)), span});
    PARQUET_ASSIGN_OR_THROW(const auto raw, arrow::io::FileOutputStream::Open(draft.string()));
    PARQUET_ASSIGN_OR_THROW(const auto sink,
                            arrow::io::BufferedOutputStream::Create(
                                kOutputBufferBytes, arrow::default_memory_pool(), raw));
    const auto writer = parquet::ParquetFileWriter::Open(sink, schema_, properties_);
    for (uint64_t row_group = 0; row_group < options_.row_groups; ++row_group) {
      if (stop.stop_requested()) return Fail(Code::kCancelled, Reason::kCancelled, "interrupted");
      parquet::RowGroupWriter* chunks = writer->AppendRowGroup();
      for (const TickColumn& column : columns_) {
        column.write(market, {row_group * options_.rows, options_.rows, IsSmall(column)},
                     *chunks->NextColumn());
      }
    }
    writer->Close();
    PARQUET_THROW_NOT_OK(sink->Close());
    return {};
  }

  Options options_;
  std::vector<TickColumn> columns_;
  int64_t start_nanos_ = 0;
  std::shared_ptr<parquet::schema::GroupNode> schema_;
  std::shared_ptr<parquet::WriterProperties> properties_;
};

}  // namespace

Result<Totals> Generate(const Options& options, const std::stop_token& stop,
                        const std::function<void(const Totals&)>& on_file) {
  LACUNA_ASSIGN(const TableWriter table, TableWriter::Make(options));
  for (uint64_t index = 0; index < options.files && !options.overwrite; ++index) {
    const Path path = table.PathOf(options.first_file + index);
    if (!PosixFileSystem().Stat(path).ok()) continue;
    return Fail(Code::kConflict, Reason::kFileExists,
                "{} exists; continue after it with --first-file, or pass --overwrite",
                Printable(path.string()));
  }
  LACUNA_TRY(PosixFileSystem().MakeDirectories(options.directory));

  Mutex mutex;
  Totals totals;
  const auto write = [&](size_t index) -> Status {
    LACUNA_ASSIGN(const uint64_t bytes, table.Write(options.first_file + index, stop));
    const MutexLock lock(mutex);
    totals = {totals.files + 1, totals.rows + (uint64_t{options.row_groups} * options.rows),
              totals.bytes + bytes};
    if (on_file) on_file(totals);
    return {};
  };
  LACUNA_TRY(
      ParallelFor(options.files, options.threads > 0 ? options.threads : CoreCount(), write));
  return totals;
}

}  // namespace lacuna::generate
