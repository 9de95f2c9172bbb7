#include "mend/recoded_pages.h"

#include <arrow/buffer.h>
#include <arrow/memory_pool.h>
#include <parquet/column_page.h>
#include <parquet/exception.h>

#include <string>
#include <string_view>
#include <utility>
#include <vector>

#include "mend/cells.h"
#include "mend/delta_pages.h"
#include "mend/split_pages.h"

namespace lacuna::mend {
namespace {

using parquet::Encoding;

template <typename Value>
class RecodedPages final : public parquet::PageWriter {
 public:
  RecodedPages(const parquet::ColumnDescriptor& leaf, Encoding::type encoding,
               std::unique_ptr<parquet::PageWriter> next)
      : leaf_(leaf), encoding_(encoding), next_(std::move(next)) {
    PARQUET_ASSIGN_OR_THROW(compressed_,
                            arrow::AllocateResizableBuffer(0, arrow::system_memory_pool()));
  }

  int64_t WriteDataPage(const parquet::DataPage& page) override {
    const auto write = [&](const std::shared_ptr<arrow::Buffer>& stored, int64_t decoded_bytes) {
      return next_->WriteDataPage(parquet::DataPageV1(stored, page.num_values(), encoding_,
                                                      Encoding::RLE, Encoding::RLE, decoded_bytes));
    };
    const std::string_view plain(*page.buffer());
    size_t levels = 0;
    for (const int16_t most : {leaf_.max_repetition_level(), leaf_.max_definition_level()}) {
      if (most > 0) levels += sizeof(uint32_t) + Load<uint32_t>(plain.substr(levels));
    }
    if (encoding_ == Encoding::BYTE_STREAM_SPLIT) {
      const std::string& packed =
          splitter_.Pack(plain.substr(0, levels), plain.substr(levels), sizeof(Value));
      return write(std::make_shared<arrow::Buffer>(packed), std::ssize(plain));
    }
    values_.resize((plain.size() - levels) / sizeof(Value));
    plain.copy(reinterpret_cast<char*>(values_.data()), values_.size() * sizeof(Value), levels);
    bytes_ = plain.substr(0, levels);
    AppendDifferences(values_, bytes_);
    const auto bare = std::make_shared<arrow::Buffer>(bytes_);
    if (!next_->has_compressor()) return write(bare, bare->size());
    next_->Compress(*bare, compressed_.get());
    return write(compressed_, bare->size());
  }

  // The pages must come as they are.
  bool has_compressor() override { return false; }
  void Compress(const arrow::Buffer& /*bytes*/, arrow::ResizableBuffer* /*out*/) override {
    parquet::ParquetException::NYI("compressing a plain page");
  }
  int64_t WriteDictionaryPage(const parquet::DictionaryPage& /*page*/) override {
    parquet::ParquetException::NYI("recoding a dictionary");
  }
  void Close(bool has_dictionary, bool fallback) override {
    next_->Close(has_dictionary, fallback);
  }
  int64_t total_compressed_bytes_written() const override {
    return next_->total_compressed_bytes_written();
  }

 private:
  const parquet::ColumnDescriptor& leaf_;
  const Encoding::type encoding_;
  const std::unique_ptr<parquet::PageWriter> next_;
  Splitter splitter_;
  std::vector<Value> values_;
  std::string bytes_;
  std::shared_ptr<arrow::ResizableBuffer> compressed_;
};

}  // namespace

std::unique_ptr<parquet::PageWriter> Recoded(const parquet::ColumnDescriptor& leaf,
                                             Encoding::type encoding,
                                             std::unique_ptr<parquet::PageWriter> next) {
  if (leaf.physical_type() == parquet::Type::INT32)
    return std::make_unique<RecodedPages<int32_t>>(leaf, encoding, std::move(next));
  LACUNA_CHECK(leaf.physical_type() == parquet::Type::INT64);
  return std::make_unique<RecodedPages<int64_t>>(leaf, encoding, std::move(next));
}

}  // namespace lacuna::mend
