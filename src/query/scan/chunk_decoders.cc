#include "query/scan/chunk_decoders.h"

#include <utility>

#include "query/types/file_types.h"
#include "query/types/parquet_columns.h"
#include "reader/struct_column_reader.hpp"

namespace lacuna::query {
namespace {

namespace thrift = duckdb_apache::thrift;
using duck::idx_t;

constexpr const char* kNoFilePath = "lacuna://chunks";
// Each chunk that a query reads has its own range of addresses. A read past the end of one then
// finds no other, and DuckDB, which caches work on a dictionary by its address, confuses no two.
constexpr idx_t kChunkSpacing = idx_t{1} << 32;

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

}  // namespace

void RegisterChunkFileSystem(duck::DatabaseInstance& database) {
  auto& config = duck::DBConfig::GetConfig(database);
  config.file_system->RegisterSubSystem(duck::make_uniq<NoFileSystem>());
  config.AddAllowedPath(kNoFilePath);
}

ChunkDecoders::ChunkDecoders(duck::ClientContext& context, const ScanShape& shape)
    : context_(context),
      query_(QueryState::Of(context)),
      shape_(shape),
      allocator_(duck::BufferAllocator::Get(context)),
      columns_(shape.slots.size()) {}

bool ChunkDecoders::OpenFile(std::shared_ptr<const ScanFile> file) {
  file_ = std::move(file);
  std::string schema;
  for (size_t slot = 0; slot < columns_.size(); ++slot) {
    if (const auto& stored = file_->columns[slot]) {
      for (const auto element : file_->footer->column_schema_thrift(*stored)) schema += element;
      schema += file_->footer->columns()[*stored].type;
    }
    schema += '\xff';
  }
  if (schema == schema_) return false;
  schema_ = std::move(schema);
  MakeReader();
  return true;
}

void ChunkDecoders::OpenRowGroup(const RowGroup& row_group, SharedFill* fill) {
  row_group_ = row_group.index;
  // A decoder that has skipped to the end of a row group can't start another, so make new ones.
  if (row_group.file && reader_) reader_->InitializeScan(context_, decoders_, {});
  for (size_t slot = 0; slot < columns_.size(); ++slot) {
    const EarlyFill* early = row_group.EarlyFillOf(slot);
    columns_[slot].fill = early != nullptr ? early->fill.get() : fill;
    columns_[slot].fill_file = early != nullptr ? early->file : row_group.fill_file;
    columns_[slot].decoder.Reset();
    columns_[slot].protocol.reset();
  }
}

duck::LogicalType ChunkDecoders::TypeOf(size_t slot) const {
  return FileColumnType(*reader_, *columns_[slot].field);
}

size_t ChunkDecoders::StoredBytes(size_t slot) const {
  const format::Footer& footer = *file_->footer;
  const uint32_t first = footer.chunk_index(row_group_, 0);
  size_t total = 0;
  shape_.ForEachLeaf(*file_, slot,
                     [&](uint32_t leaf) { total += footer.chunk_range(first + leaf).length; });
  return total;
}

uint64_t ChunkDecoders::UncompressedBytes(size_t slot) const {
  const format::Footer& footer = *file_->footer;
  const uint32_t leaf = footer.columns()[*file_->columns[slot]].first_leaf;
  return footer.chunk_encoding(footer.chunk_index(row_group_, leaf)).uncompressed_bytes;
}

// A reader of a file that has only the scan's columns, and no row group.
void ChunkDecoders::MakeReader() {
  decoders_.root_reader.reset();
  reader_.reset();
  auto metadata = duck::make_uniq<duckdb_parquet::FileMetaData>();
  metadata->schema.emplace_back();
  duck::vector<duck::ColumnIndex> fields;
  size_t leaves = 0;
  ThriftParser parser;
  for (size_t slot = 0; slot < columns_.size(); ++slot) {
    columns_[slot].field.reset();
    const auto& stored = file_->columns[slot];
    if (!stored) continue;
    for (const auto element : file_->footer->column_schema_thrift(*stored)) {
      metadata->schema.push_back(parser.Parse<duckdb_parquet::SchemaElement>(element));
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
      duck::make_shared_ptr<duck::ParquetFileMetadataCache>(std::move(metadata), *no_file, nullptr,
                                                            0));
  KeepTimeNanoseconds(*reader_);
  reader_->column_indexes = std::move(fields);
  // The handle refers to the file system object of the reader that opened it.
  decoders_.thrift_file_proto.reset();
  decoders_.file_handle.reset();
  for (size_t slot = 0; slot < columns_.size(); ++slot) {
    if (!columns_[slot].field) continue;
    KeepOptionalNanoseconds(*reader_, *columns_[slot].field,
                            ParseType(file_->footer->columns()[*file_->columns[slot]].type));
  }
}

void ChunkDecoders::Load(size_t slot) {
  Column& column = columns_[slot];
  duck::ColumnReader& engine =
      decoders_.root_reader->Cast<duck::StructColumnReader>().GetChildReader(*column.field);
  const format::Footer& footer = *file_->footer;
  const uint32_t first = footer.chunk_index(row_group_, 0);
  const uint32_t first_leaf = footer.columns()[*file_->columns[slot]].first_leaf;
  const size_t total = StoredBytes(slot);
  if (column.bytes.GetSize() < total + simd::kInputSlackBytes) {
    column.bytes.Reset();
    column.bytes = allocator_.Allocate(total + (total / 8) + simd::kInputSlackBytes);
  }
  auto transport = std::make_shared<duck::ThriftFileTransport>(*decoders_.file_handle, false);
  duck::data_ptr_t next = column.bytes.get();
  shape_.ForEachLeaf(*file_, slot, [&](uint32_t leaf) {
    next +=
        LoadChunk(column, first + leaf, column.first_chunk + leaf - first_leaf, next, *transport);
  });
  column.protocol = std::make_unique<ChunkProtocol>(std::move(transport));
  engine.InitializeRead(0, chunks_, *column.protocol);
  column.decoder.Open(engine);
  if (engine.Type().IsNested()) return;
  column.decoder.Offer(allocator_, {duck::char_ptr_cast(column.bytes.get()), total},
                       footer.chunk_encoding(first + first_leaf).codec, query_.NextSerial());
}

size_t ChunkDecoders::LoadChunk(const Column& column, uint32_t index, size_t place,
                                duck::data_ptr_t buffer, duck::ThriftFileTransport& transport) {
  const size_t length = file_->footer->chunk_range(index).length;
  query_.Check(
      column.fill->fill->Read(column.fill_file, index, {reinterpret_cast<char*>(buffer), length}));
  const idx_t address = query_.NextSerial() * kChunkSpacing;
  transport.RegisterPrefetch(address, length, false);
  if (auto held = transport.GetReadHead(address)) {
    held->buffer_ptr = buffer;
    held->data_isset = true;
  }
  const format::ChunkEncoding written = file_->footer->chunk_encoding(index);
  duckdb_parquet::ColumnMetaData& chunk = chunks_[place].meta_data;
  chunk.type = static_cast<duckdb_parquet::Type::type>(written.type);
  chunk.codec = static_cast<duckdb_parquet::CompressionCodec::type>(written.codec);
  chunk.num_values = written.values;
  chunk.data_page_offset = static_cast<int64_t>(address);
  chunk.total_compressed_size = static_cast<int64_t>(length);
  return length;
}

}  // namespace lacuna::query
