#include "mend/chunk_writer.h"

#include <arrow/buffer.h>
#include <arrow/io/memory.h>

#include <utility>

#include "format/footer.h"
#include "mend/recoded_pages.h"

namespace lacuna::mend {
namespace {

auto NewStream(const parquet::WriterProperties& properties) {
  constexpr int64_t kFirstBytes = 4096;
  return arrow::io::BufferOutputStream::Create(kFirstBytes, properties.memory_pool());
}

std::string Contents(arrow::io::BufferOutputStream& stream, size_t from) {
  PARQUET_ASSIGN_OR_THROW(const auto buffer, stream.Finish());
  return std::string(std::string_view(*buffer).substr(from));
}

}  // namespace

ChunkWriter::ChunkWriter(const parquet::ColumnDescriptor& leaf,
                         std::shared_ptr<parquet::WriterProperties> properties,
                         std::optional<parquet::Encoding::type> recoded)
    : properties_(std::move(properties)),
      metadata_(parquet::ColumnChunkMetaDataBuilder::Make(properties_, &leaf)) {
  PARQUET_ASSIGN_OR_THROW(pages_, NewStream(*properties_));
  // Arrow takes an offset of 0 to mean that there is no dictionary.
  PARQUET_THROW_NOT_OK(pages_->Write(format::kParquetMagic));
  auto pages = parquet::PageWriter::Open(pages_, properties_->compression(leaf.path()),
                                         metadata_.get(), /*row_group_ordinal=*/-1,
                                         /*column_chunk_ordinal=*/-1, properties_->memory_pool());
  if (recoded) pages = Recoded(leaf, *recoded, std::move(pages));
  writer_ = parquet::ColumnWriter::Make(metadata_.get(), std::move(pages), properties_.get());
}

EncodedChunk ChunkWriter::Finish() && {
  writer_->Close();
  PARQUET_ASSIGN_OR_THROW(const auto thrift, NewStream(*properties_));
  metadata_->WriteTo(thrift.get());
  return {Contents(*pages_, format::kParquetMagic.size()), Contents(*thrift, 0)};
}

}  // namespace lacuna::mend
