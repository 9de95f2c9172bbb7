#include "query/scan/row_group_reader.h"

#include <algorithm>
#include <array>
#include <deque>
#include <utility>

#include "duckdb/planner/expression/bound_conjunction_expression.hpp"
#include "duckdb/planner/expression/bound_function_expression.hpp"
#include "duckdb/planner/expression/bound_reference_expression.hpp"
#include "duckdb/planner/table_filter_state.hpp"
#include "parquet_reader.hpp"
#include "query/prune/key_set.h"
#include "query/scan/side_tasks.h"
#include "query/types/file_types.h"
#include "query/types/parquet_columns.h"
#include "query/types/stored_values.h"
#include "reader/struct_column_reader.hpp"
#include "thrift_tools.hpp"

namespace lacuna::query {
namespace {

namespace thrift = duckdb_apache::thrift;
using duck::idx_t;
using ChunkProtocol = thrift::protocol::TCompactProtocolT<duck::ThriftFileTransport>;

constexpr const char* kNoFilePath = "lacuna://chunks";
// Each chunk that a query reads has its own range of addresses. A read past the end of one then
// finds no other, and DuckDB, which caches work on a dictionary by its address, confuses no two.
constexpr idx_t kChunkSpacing = idx_t{1} << 32;
// A row group that is decoded ahead has enough stored bytes to pay for waking a thread, and is
// small enough to hold decoded, even with many such queries at once.
constexpr uint64_t kAheadStoredBytesMin = uint64_t{128} << 10;
constexpr uint64_t kAheadDecodedBytesMax = uint64_t{32} << 20;
constexpr uint64_t kAheadPartsOfMemory = 128;
// A join's keys are no longer tested once they have let this share of so many rows pass.
constexpr double kKeyFilterShareMax = 0.8;
constexpr uint64_t kKeyFilterTrialRows = 16'384;

// The reader insists on an open file. This one is all hole: every read of it fails.
class NoFileSystem : public duck::FileSystem {
 public:
  std::string GetName() const override { return "lacuna"; }
  bool CanHandleFile(const std::string& path) override { return path == kNoFilePath; }
  duck::unique_ptr<duck::FileHandle> OpenFile(const std::string& path, duck::FileOpenFlags flags,
                                              duck::optional_ptr<duck::FileOpener>) override {
    return duck::make_uniq<Handle>(*this, path, flags);
  }
  void Read(duck::FileHandle&, void*, int64_t bytes, idx_t) override {
    if (bytes != 0) throw duck::IOException("a page runs past the end of its chunk");
  }
  int64_t GetFileSize(duck::FileHandle&) override { return int64_t{1} << 62; }
  duck::timestamp_t GetLastModifiedTime(duck::FileHandle&) override { return {}; }
  bool CanSeek() override { return true; }
  bool OnDiskFile(duck::FileHandle&) override { return true; }

 private:
  struct Handle : duck::FileHandle {
    using FileHandle::FileHandle;
    void Close() override {}
  };
};

// Parses Thrift structs out of a footer.
class ThriftParser {
 public:
  template <typename Struct>
  Struct Parse(std::string_view bytes) {
    memory_->left = bytes;
    Struct parsed;
    parsed.read(&protocol_);
    return parsed;
  }

 private:
  // libduckdb does not export Thrift's own TMemoryBuffer.
  struct Memory : thrift::transport::TVirtualTransport<Memory> {
    uint32_t read(uint8_t* out, uint32_t length) {  // NOLINT(*-shadowing-*): Thrift's convention
      const size_t copied = left.copy(reinterpret_cast<char*>(out), length);
      left.remove_prefix(copied);
      return static_cast<uint32_t>(copied);
    }
    std::string_view left;
  };

  std::shared_ptr<Memory> memory_ = std::make_shared<Memory>();
  thrift::protocol::TCompactProtocolT<Memory> protocol_{memory_};
};

// The value in every row of a file that does not store the column.
duck::Value ImpliedValue(duck::ClientContext& context, const format::FileEntry& file,
                         const Slot& slot) {
  const format::PartitionValue* partition = file.PartitionValueOf(*slot.column);
  if (partition == nullptr || !partition->text) return duck::Value(slot.type);
  return duck::Value(*partition->text).CastAs(context, slot.type);
}

}  // namespace

void RegisterChunkFileSystem(duck::DatabaseInstance& database) {
  auto& config = duck::DBConfig::GetConfig(database);
  config.file_system->RegisterSubSystem(duck::make_uniq<NoFileSystem>());
  config.AddAllowedPath(kNoFilePath);
}

class RowGroupReader::Impl {
 public:
  Impl(duck::ClientContext& context, const ScanShape& shape)
      : context_(context),
        query_(QueryState::Of(context)),
        shape_(shape),
        allocator_(duck::BufferAllocator::Get(context)),
        columns_(shape.slots.size()) {
    duck::vector<duck::LogicalType> types;
    for (const Slot& slot : shape.slots) types.push_back(slot.type);
    rows_.Initialize(allocator_, types);
    for (size_t i = 0; i < shape.filters.size(); ++i) {
      if (!shape.filters[i].enforced()) continue;
      filters_.push_back(
          {i, duck::TableFilterState::Initialize(context, *shape.filters[i].filter)});
    }
    for (const Condition& condition : shape.conditions) AddKeyFilters(*condition);
  }

  void Open(RowGroup row_group, std::shared_ptr<SharedFill> fill) {
    if (row_group.file && row_group.file != file_) OpenFile(row_group.file);
    row_group_ = std::move(row_group);
    fill_ = std::move(fill);
    rows_left_ = row_group_.rows;
    // A decoder that has skipped to the end of a row group can't start another, so make new ones.
    if (row_group_.file && reader_) reader_->InitializeScan(context_, decoders_, {});
    for (size_t slot = 0; slot < columns_.size(); ++slot) {
      columns_[slot].decoded = row_group_.file && shape_.Decodes(row_group_, slot);
      columns_[slot].protocol.reset();
      columns_[slot].ahead.clear();
    }
    std::ranges::stable_sort(filters_, {}, &Filter::SharePassed);
    std::ranges::stable_sort(key_filters_, {}, &Filter::SharePassed);
  }

  void DecodeAhead() {
    if (context_.db->GetScheduler().NumberOfThreads() == 1) return;
    if (!fill_ || fill_->fill->Progress().chunks_missing > 0) return;
    std::vector<size_t> slots;
    uint64_t stored_bytes = 0;
    uint64_t decoded_bytes = 0;
    for (size_t slot = 0; slot < columns_.size(); ++slot) {
      const Column& column = columns_[slot];
      if (!column.decoded || !column.field || column.narrow || shape_.slots[slot].type.IsNested()) {
        continue;
      }
      slots.push_back(slot);
      stored_bytes += StoredBytes(slot);
      decoded_bytes += DecodedBytes(slot);
    }
    const uint64_t room =
        std::min(kAheadDecodedBytesMax, query_.options().memory_bytes_max / kAheadPartsOfMemory);
    if (slots.size() < 2 || stored_bytes < kAheadStoredBytesMin || decoded_bytes > room) return;
    RunSideTasks(*context_.db, slots.size(), [&](size_t i) { DecodeWhole(slots[i]); });
  }

  duck::DataChunk* Next() {
    while (rows_left_ > 0) {
      query_.ThrowIfStopped();
      const idx_t count = std::min<uint64_t>(rows_left_, STANDARD_VECTOR_SIZE);
      rows_left_ -= count;
      if (ReadRows(count)) return &rows_;
    }
    fill_.reset();
    return nullptr;
  }

 private:
  struct Column {
    // For the present schema.
    std::optional<size_t> field;  // among the reader's columns; empty if the file lacks it
    size_t first_chunk = 0;       // in chunks_
    std::unique_ptr<duck::DataChunk> narrow;  // for values that must be widened
    // For the present file.
    duck::Value implied;
    // For the present row group.
    bool decoded = false;
    std::unique_ptr<ChunkProtocol> protocol;  // null until its chunks are read
    duck::AllocatedData bytes;
    std::deque<duck::Vector> ahead;  // its remaining values, if they were decoded ahead
    duck::AllocatedData ahead_values;
    // For the present rows.
    bool filled = false;
  };
  struct Levels {
    std::array<uint8_t, STANDARD_VECTOR_SIZE> defines{};
    std::array<uint8_t, STANDARD_VECTOR_SIZE> repeats{};
  };
  struct Filter {
    size_t index = 0;
    duck::unique_ptr<duck::TableFilterState> state;
    uint64_t rows_seen = 1;
    uint64_t rows_passed = 1;
    std::shared_ptr<const KeySet> keys;  // for a key filter, whose `index` is a slot
    uint64_t applied_at = 0;

    double SharePassed() const {
      return static_cast<double>(rows_passed) / static_cast<double>(rows_seen);
    }
  };

  void AddKeyFilters(const duck::Expression& condition) {
    if (condition.GetExpressionType() == duck::ExpressionType::CONJUNCTION_AND) {
      for (const auto& part : condition.Cast<duck::BoundConjunctionExpression>().children)
        AddKeyFilters(*part);
    } else if (auto keys = KeySetOf(condition)) {
      const duck::Expression& value = *condition.Cast<duck::BoundFunctionExpression>().children[0];
      if (value.GetExpressionClass() != duck::ExpressionClass::BOUND_REF) return;
      key_filters_.push_back(
          {.index = value.Cast<duck::BoundReferenceExpression>().index, .keys = std::move(keys)});
    }
  }

  void OpenFile(std::shared_ptr<const ScanFile> file) {
    file_ = std::move(file);
    std::string schema;
    for (size_t slot = 0; slot < columns_.size(); ++slot) {
      if (const auto& stored = file_->columns[slot]) {
        for (const auto element : file_->footer->column_schema_thrift(*stored)) schema += element;
        schema += file_->footer->columns()[*stored].type;
      } else if (shape_.slots[slot].column != nullptr) {
        columns_[slot].implied = ImpliedValue(context_, *file_->node.file(), shape_.slots[slot]);
      }
      schema += '\xff';
    }
    if (schema == schema_) return;
    schema_ = std::move(schema);
    MakeReader();
  }

  // A reader of a file that has only the scan's columns, and no row group.
  void MakeReader() {
    decoders_.root_reader.reset();
    reader_.reset();
    auto metadata = duck::make_uniq<duckdb_parquet::FileMetaData>();
    metadata->schema.emplace_back();
    duck::vector<duck::ColumnIndex> fields;
    size_t leaves = 0;
    for (size_t slot = 0; slot < columns_.size(); ++slot) {
      columns_[slot].field.reset();
      const auto& stored = file_->columns[slot];
      if (!stored) continue;
      for (const auto element : file_->footer->column_schema_thrift(*stored)) {
        metadata->schema.push_back(thrift_.Parse<duckdb_parquet::SchemaElement>(element));
      }
      columns_[slot].field = fields.size();
      columns_[slot].first_chunk = leaves;
      leaves += file_->footer->columns()[*stored].leaf_count;
      fields.emplace_back(fields.size());
      if (shape_.SkipsFields(*file_, slot)) {
        fields.back().GetChildIndexesMutable() = shape_.slots[slot].fields;
      }
    }
    if (fields.empty()) return;
    metadata->schema[0].__set_num_children(static_cast<int32_t>(fields.size()));
    RefuseMisreadColumns(metadata->schema);
    KeepNanoseconds(metadata->schema);
    chunks_.resize(leaves);

    auto files = duck::CachingFileSystem::Get(context_);
    const auto no_file = files.OpenFile({kNoFilePath}, duck::FileFlags::FILE_FLAGS_READ);
    reader_ = std::make_unique<duck::ParquetReader>(
        context_, duck::OpenFileInfo(kNoFilePath), duck::ParquetOptions(),
        duck::make_shared_ptr<duck::ParquetFileMetadataCache>(std::move(metadata), *no_file,
                                                              nullptr, 0));
    KeepTimeNanoseconds(*reader_);
    reader_->column_indexes = std::move(fields);
    // The handle refers to the file system object of the reader that opened it.
    decoders_.thrift_file_proto.reset();
    decoders_.file_handle.reset();
    for (size_t slot = 0; slot < columns_.size(); ++slot) PrepareType(slot);
  }

  void PrepareType(size_t slot) {
    Column& column = columns_[slot];
    column.narrow.reset();
    if (!column.field) return;
    KeepOptionalNanoseconds(*reader_, *column.field,
                            ParseType(file_->footer->columns()[*file_->columns[slot]].type));
    const duck::LogicalType stored = FileColumnType(*reader_, *column.field);
    if (stored == shape_.slots[slot].type) return;
    column.narrow = std::make_unique<duck::DataChunk>();
    column.narrow->Initialize(allocator_, {stored});
  }

  duck::ColumnReader& DecoderOf(const Column& column) {
    return decoders_.root_reader->Cast<duck::StructColumnReader>().GetChildReader(*column.field);
  }

  size_t StoredBytes(size_t slot) const {
    const format::Footer& footer = *file_->footer;
    const uint32_t first = footer.chunk_index(row_group_.index, 0);
    size_t total = 0;
    shape_.ForEachLeaf(*file_, slot,
                       [&](uint32_t leaf) { total += footer.chunk_range(first + leaf).length; });
    return total;
  }

  // For a column of one leaf. Strings point into their decompressed pages, which are kept too.
  uint64_t DecodedBytes(size_t slot) {
    const duck::PhysicalType type = shape_.slots[slot].type.InternalType();
    const uint64_t values = row_group_.rows * duck::GetTypeIdSize(type);
    if (type != duck::PhysicalType::VARCHAR) return values;
    const format::Footer& footer = *file_->footer;
    const uint32_t leaf = footer.columns()[*file_->columns[slot]].first_leaf;
    const auto chunk = thrift_.Parse<duckdb_parquet::ColumnChunk>(
        footer.chunk_thrift(footer.chunk_index(row_group_.index, leaf)));
    return values + std::min<uint64_t>(chunk.meta_data.total_uncompressed_size, UINT32_MAX);
  }

  // May run for several slots at once.
  void DecodeWhole(size_t slot) {
    Column& column = columns_[slot];
    const duck::LogicalType& type = shape_.slots[slot].type;
    const idx_t width = duck::GetTypeIdSize(type.InternalType());
    column.ahead_values = allocator_.Allocate((row_group_.rows + STANDARD_VECTOR_SIZE) * width);
    Levels levels;
    for (uint64_t row = 0; row < row_group_.rows; row += STANDARD_VECTOR_SIZE) {
      const idx_t count = std::min<uint64_t>(row_group_.rows - row, STANDARD_VECTOR_SIZE);
      duck::Vector& values =
          column.ahead.emplace_back(type, column.ahead_values.get() + (row * width));
      ReadAll(slot, count, levels, values);
      // This copies a dictionary's selection, which the next read would overwrite.
      if (values.GetVectorType() == duck::VectorType::DICTIONARY_VECTOR) {
        values.Slice(duck::SelectionVector(0, count), count);
      }
    }
  }

  // Reads the column's chunks when its first value is wanted, which a filter may prevent.
  duck::ColumnReader& LoadedDecoder(size_t slot) {
    Column& column = columns_[slot];
    duck::ColumnReader& decoder = DecoderOf(column);
    if (column.protocol) return decoder;
    const format::Footer& footer = *file_->footer;
    const uint32_t first = footer.chunk_index(row_group_.index, 0);
    const uint32_t first_leaf = footer.columns()[*file_->columns[slot]].first_leaf;
    const size_t total = StoredBytes(slot);
    if (column.bytes.GetSize() <= total) {
      column.bytes.Reset();
      column.bytes = allocator_.Allocate(total + (total / 8) + 1);
    }
    auto transport = std::make_shared<duck::ThriftFileTransport>(*decoders_.file_handle, false);
    duck::data_ptr_t next = column.bytes.get();
    shape_.ForEachLeaf(*file_, slot, [&](uint32_t leaf) {
      next += LoadChunk(first + leaf, column.first_chunk + leaf - first_leaf, next, *transport);
    });
    column.protocol = std::make_unique<ChunkProtocol>(std::move(transport));
    decoder.InitializeRead(0, chunks_, *column.protocol);
    return decoder;
  }

  // Returns the chunk's length.
  size_t LoadChunk(uint32_t index, size_t place, duck::data_ptr_t buffer,
                   duck::ThriftFileTransport& transport) {
    const size_t length = file_->footer->chunk_range(index).length;
    query_.Check(
        fill_->fill->Read(row_group_.fill_file, index, {reinterpret_cast<char*>(buffer), length}));
    const idx_t address = query_.NextSerial() * kChunkSpacing;
    transport.RegisterPrefetch(address, length, false);
    if (auto held = transport.GetReadHead(address)) {
      held->buffer_ptr = buffer;
      held->data_isset = true;
    }
    const auto written = ThriftParser()
                             .Parse<duckdb_parquet::ColumnChunk>(file_->footer->chunk_thrift(index))
                             .meta_data;
    duckdb_parquet::ColumnMetaData& chunk = chunks_[place].meta_data;
    chunk.type = written.type;
    chunk.codec = written.codec;
    chunk.num_values = written.num_values;
    chunk.data_page_offset = static_cast<int64_t>(address);
    chunk.total_compressed_size = static_cast<int64_t>(length);
    return length;
  }

  // Returns whether any of the next `count` rows pass the filters.
  bool ReadRows(idx_t count) {
    ++vectors_read_;
    rows_.Reset();
    rows_.SetCardinality(count);
    levels_ = {};
    for (size_t slot = 0; slot < columns_.size(); ++slot) {
      Column& column = columns_[slot];
      column.filled = !column.ahead.empty();
      if (!column.filled) continue;
      rows_.data[slot].Reference(column.ahead.front());
      column.ahead.pop_front();
    }
    duck::SelectionVector passed;
    const idx_t passed_count = row_group_.file ? ApplyFilters(count, passed) : count;
    for (size_t slot = 0; slot < columns_.size(); ++slot) {
      Column& column = columns_[slot];
      if (column.filled) continue;
      if (passed_count == 0) {
        if (column.decoded && column.field) DecoderOf(column).Skip(count);
      } else if (column.decoded) {
        Fill(slot, count, passed, passed_count);
      } else {
        rows_.data[slot].SetVectorType(duck::VectorType::CONSTANT_VECTOR);
        duck::ConstantVector::SetNull(rows_.data[slot], true);
      }
    }
    if (passed_count != 0 && passed_count != count) rows_.Slice(passed, passed_count);
    return passed_count != 0;
  }

  idx_t ApplyFilters(idx_t count, duck::SelectionVector& passed) {
    idx_t passed_count = count;
    bool first = true;
    for (Filter& entry : filters_) {
      if (row_group_.Proves(entry.index)) continue;
      const auto& [slot, filter] = shape_.filters[entry.index];
      // A join's keys leave few rows to be tested against their range.
      passed_count = ApplyKeyFilters(count, passed, passed_count, slot);
      if (passed_count == 0) break;
      Column& column = columns_[slot];
      entry.rows_seen += passed_count;
      if (column.field && !column.narrow && !column.filled) {
        // The decoder can test a dictionary's entries in place of the rows.
        LoadedDecoder(slot).Filter(count, levels_.defines.data(), levels_.repeats.data(),
                                   rows_.data[slot], *filter, *entry.state, passed, passed_count,
                                   first && passed_count == count);
      } else {
        if (!column.filled) Fill(slot, count, passed, passed_count);
        duck::ColumnReader::ApplyFilter(rows_.data[slot], *filter, *entry.state, count, passed,
                                        passed_count);
      }
      entry.rows_passed += passed_count;
      column.filled = true;
      first = false;
    }
    return ApplyKeyFilters(count, passed, passed_count, std::nullopt);
  }

  // Drops rows that a join would drop, before their other columns are decoded.
  idx_t ApplyKeyFilters(idx_t count, duck::SelectionVector& passed, idx_t passed_count,
                        std::optional<size_t> only_slot) {
    for (Filter& entry : key_filters_) {
      if (passed_count == 0) break;
      Column& column = columns_[entry.index];
      const bool idle =
          entry.rows_seen > kKeyFilterTrialRows && entry.SharePassed() > kKeyFilterShareMax;
      if (!column.decoded || idle || only_slot.value_or(entry.index) != entry.index) continue;
      if (std::exchange(entry.applied_at, vectors_read_) == vectors_read_) continue;
      if (!std::exchange(column.filled, true)) Fill(entry.index, count, passed, passed_count);
      duck::SelectionVector kept(passed_count);
      entry.rows_seen += passed_count;
      passed_count = entry.keys->Select(rows_.data[entry.index], count, passed, passed_count, kept);
      entry.rows_passed += passed_count;
      passed.Initialize(kept);
    }
    return passed_count;
  }

  // Gives a value to at least those of the `count` rows that have passed.
  void Fill(size_t slot, idx_t count, const duck::SelectionVector& passed, idx_t passed_count) {
    Column& column = columns_[slot];
    duck::Vector& values = rows_.data[slot];
    if (!column.field) {
      values.Reference(column.implied);
    } else if (column.narrow) {
      column.narrow->Reset();
      ReadAll(slot, count, levels_, column.narrow->data[0]);
      ConvertStored(context_, column.narrow->data[0], values, count);
    } else if (passed_count == count) {
      ReadAll(slot, count, levels_, values);
    } else {
      LoadedDecoder(slot).Select(count, levels_.defines.data(), levels_.repeats.data(), values,
                                 passed, passed_count);
    }
  }

  void ReadAll(size_t slot, idx_t count, Levels& levels, duck::Vector& values) {
    duck::ColumnReader& decoder = LoadedDecoder(slot);
    if (decoder.Read(count, levels.defines.data(), levels.repeats.data(), values) == count) return;
    throw duck::IOException("column %s of %s has fewer values than its row group has rows",
                            shape_.slots[slot].column->name, file_->node.file()->name);
  }

  duck::ClientContext& context_;
  QueryState& query_;
  const ScanShape& shape_;
  duck::Allocator& allocator_;
  ThriftParser thrift_;
  std::vector<Filter> filters_;  // the most selective first
  std::vector<Filter> key_filters_;

  std::shared_ptr<const ScanFile> file_;
  std::string schema_;                           // encoded, for the slots of `file_`
  std::unique_ptr<duck::ParquetReader> reader_;  // null if the file stores no slot
  duck::vector<duckdb_parquet::ColumnChunk> chunks_;
  duck::ParquetReaderScanState decoders_;
  std::vector<Column> columns_;  // by slot

  RowGroup row_group_;
  std::shared_ptr<SharedFill> fill_;
  uint64_t rows_left_ = 0;
  uint64_t vectors_read_ = 0;
  Levels levels_;
  duck::DataChunk rows_;
};

RowGroupReader::RowGroupReader(duck::ClientContext& context, const ScanShape& shape)
    : impl_(std::make_unique<Impl>(context, shape)) {}

RowGroupReader::~RowGroupReader() = default;

void RowGroupReader::Open(RowGroup row_group, std::shared_ptr<SharedFill> fill) {
  impl_->Open(std::move(row_group), std::move(fill));
}

void RowGroupReader::DecodeAhead() { impl_->DecodeAhead(); }

duck::DataChunk* RowGroupReader::Next() { return impl_->Next(); }

}  // namespace lacuna::query
