// Decodes columns from checked chunks.
//
// Neither our decoders nor DuckDB's are ever given a file. Each gets the chunks of its column in
// memory, straight from Fill::Read, and any read outside them is an error. They see no footer
// either, so no writer's statistics, page indexes or bloom filters can decide anything.
#pragma once

#include <memory>
#include <optional>
#include <string>
#include <vector>

#include "parquet_reader.hpp"
#include "query/duck.h"
#include "query/pages/column_decoder.h"
#include "query/scan/scan_shape.h"
#include "thrift_tools.hpp"

namespace lacuna::query {

// Once for each database, before its file access is locked down.
void RegisterChunkFileSystem(duck::DatabaseInstance& database);

// A decoder for each slot of a scan that the present file stores. `shape` must outlive it.
// Different slots may be used on different threads at once.
class ChunkDecoders {
 public:
  ChunkDecoders(duck::ClientContext& context, const ScanShape& shape);

  // Returns whether it stores the slots differently from the file before.
  bool OpenFile(std::shared_ptr<const ScanFile> file);
  // `fill` has the row group's chunks, and must last while they are read.
  void OpenRowGroup(const RowGroup& row_group, SharedFill* fill);

  // The type in which the decoder gives values.
  duck::LogicalType TypeOf(size_t slot) const;
  size_t StoredBytes(size_t slot) const;
  // Of its first leaf, as the footer says.
  uint64_t UncompressedBytes(size_t slot) const;
  void Skip(size_t slot, size_t count) { columns_[slot].decoder.Skip(count); }
  // Reads the column's chunks when its first value is wanted, which a filter may prevent.
  ColumnDecoder& Loaded(size_t slot) {
    if (!columns_[slot].decoder.is_open()) Load(slot);
    return columns_[slot].decoder;
  }

 private:
  using ChunkProtocol =
      duckdb_apache::thrift::protocol::TCompactProtocolT<duck::ThriftFileTransport>;
  struct Column {
    // For the present schema.
    std::optional<size_t> field;  // among the reader's columns; empty if the file lacks it
    size_t first_chunk = 0;       // in chunks_
    // For the present row group.
    SharedFill* fill = nullptr;
    size_t fill_file = 0;
    std::unique_ptr<ChunkProtocol> protocol;
    duck::AllocatedData bytes;
    ColumnDecoder decoder;
  };

  void MakeReader();
  void Load(size_t slot);
  // Returns the chunk's length.
  size_t LoadChunk(const Column& column, uint32_t index, size_t place, duck::data_ptr_t buffer,
                   duck::ThriftFileTransport& transport);

  duck::ClientContext& context_;
  QueryState& query_;
  const ScanShape& shape_;
  duck::Allocator& allocator_;

  std::shared_ptr<const ScanFile> file_;
  std::string schema_;                           // encoded, for the slots of `file_`
  std::unique_ptr<duck::ParquetReader> reader_;  // null if the file stores no slot
  duck::vector<duckdb_parquet::ColumnChunk> chunks_;
  duck::ParquetReaderScanState decoders_;
  std::vector<Column> columns_;  // by slot

  uint32_t row_group_ = 0;  // in the file
};

}  // namespace lacuna::query
