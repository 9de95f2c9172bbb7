// Writing one chunk into memory. All of it throws what Arrow throws.
#pragma once

#include <arrow/io/type_fwd.h>
#include <parquet/column_writer.h>
#include <parquet/metadata.h>

#include <memory>
#include <optional>
#include <string>

namespace lacuna::mend {

struct EncodedChunk {
  std::string bytes;
  std::string thrift;  // its ColumnChunk, as if the bytes were the first after the magic
};

class ChunkWriter {
 public:
  // `leaf` must outlive it. With `recoded`, it has integers, and `properties` ask for plain pages:
  // see recoded_pages.h.
  ChunkWriter(const parquet::ColumnDescriptor& leaf,
              std::shared_ptr<parquet::WriterProperties> properties,
              std::optional<parquet::Encoding::type> recoded = {});

  template <typename Type>
  parquet::TypedColumnWriter<Type>& As() {
    return static_cast<parquet::TypedColumnWriter<Type>&>(*writer_);
  }
  EncodedChunk Finish() &&;

 private:
  const std::shared_ptr<parquet::WriterProperties> properties_;
  const std::unique_ptr<parquet::ColumnChunkMetaDataBuilder> metadata_;
  std::shared_ptr<arrow::io::BufferOutputStream> pages_;
  std::shared_ptr<parquet::ColumnWriter> writer_;
};

}  // namespace lacuna::mend
