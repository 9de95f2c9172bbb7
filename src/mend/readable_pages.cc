#include "mend/readable_pages.h"

#include <arrow/buffer.h>
#include <parquet/column_page.h>
#include <parquet/encoding.h>
#include <parquet/exception.h>

#include <algorithm>
#include <array>
#include <string>
#include <string_view>
#include <utility>

#include "mend/cells.h"

namespace lacuna::mend {
namespace {

using parquet::Encoding;

constexpr int kValuesAtOnce = 1024;

void Require(bool sound) {
  if (!sound) throw parquet::ParquetException("a page's levels run past its end");
}

// The low halves are right whether or not the writer let its differences wrap around.
std::shared_ptr<arrow::Buffer> AsPlain(const parquet::DataPage& page, size_t level_bytes) {
  const std::string_view stored(*page.buffer());
  Require(level_bytes <= stored.size());
  std::string plain(stored.substr(0, level_bytes));
  if (level_bytes == stored.size()) return arrow::Buffer::FromString(std::move(plain));
  const auto decoder = parquet::MakeTypedDecoder<parquet::Int64Type>(Encoding::DELTA_BINARY_PACKED);
  decoder->SetData(page.num_values(), page.data() + level_bytes,
                   static_cast<int>(stored.size() - level_bytes));
  std::array<int64_t, kValuesAtOnce> values{};
  for (int left = page.num_values(); left > 0;) {
    const int count = decoder->Decode(values.data(), std::min(left, kValuesAtOnce));
    if (count == 0) break;
    for (int i = 0; i < count; ++i) {
      const auto value = static_cast<int32_t>(values[i]);
      plain.append(reinterpret_cast<const char*>(&value), sizeof value);
    }
    left -= count;
  }
  return arrow::Buffer::FromString(std::move(plain));
}

class Pages final : public parquet::PageReader {
 public:
  Pages(const parquet::ColumnDescriptor& leaf, std::unique_ptr<parquet::PageReader> stored)
      : leaf_(leaf), stored_(std::move(stored)) {}

  std::shared_ptr<parquet::Page> NextPage() override {
    while (std::shared_ptr<parquet::Page> page = stored_->NextPage()) {
      const bool is_first_kind = page->type() == parquet::PageType::DATA_PAGE;
      if (!is_first_kind && page->type() != parquet::PageType::DATA_PAGE_V2) return page;
      const auto& data = static_cast<const parquet::DataPage&>(*page);
      if (data.num_values() == 0) continue;
      if (leaf_.physical_type() != parquet::Type::INT32 ||
          data.encoding() != Encoding::DELTA_BINARY_PACKED) {
        return page;
      }
      if (!is_first_kind) return Convert(static_cast<const parquet::DataPageV2&>(data));
      const auto converted = Convert(static_cast<const parquet::DataPageV1&>(data));
      return converted ? converted : page;
    }
    return nullptr;
  }

  void set_max_page_header_size(uint32_t size) override { stored_->set_max_page_header_size(size); }

 private:
  // Null if its levels are in the old packed form, which DuckDB never wrote.
  std::shared_ptr<parquet::Page> Convert(const parquet::DataPageV1& was) const {
    const std::string_view stored(*was.buffer());
    size_t level_bytes = 0;
    for (const auto& [most, encoding] :
         {std::pair(leaf_.max_repetition_level(), was.repetition_level_encoding()),
          std::pair(leaf_.max_definition_level(), was.definition_level_encoding())}) {
      if (most == 0) continue;
      if (encoding != Encoding::RLE) return nullptr;
      Require(level_bytes + sizeof(uint32_t) <= stored.size());
      level_bytes += sizeof(uint32_t) + Load<uint32_t>(stored.substr(level_bytes));
    }
    const std::shared_ptr<arrow::Buffer> plain = AsPlain(was, level_bytes);
    return std::make_shared<parquet::DataPageV1>(plain, was.num_values(), Encoding::PLAIN,
                                                 was.definition_level_encoding(),
                                                 was.repetition_level_encoding(), plain->size());
  }

  static std::shared_ptr<parquet::Page> Convert(const parquet::DataPageV2& was) {
    const int64_t level_bytes =
        int64_t{was.definition_levels_byte_length()} + was.repetition_levels_byte_length();
    const std::shared_ptr<arrow::Buffer> plain = AsPlain(was, static_cast<size_t>(level_bytes));
    return std::make_shared<parquet::DataPageV2>(
        plain, was.num_values(), was.num_nulls(), was.num_rows(), Encoding::PLAIN,
        was.definition_levels_byte_length(), was.repetition_levels_byte_length(), plain->size());
  }

  const parquet::ColumnDescriptor& leaf_;
  const std::unique_ptr<parquet::PageReader> stored_;
};

}  // namespace

std::unique_ptr<parquet::PageReader> ReadablePages(const parquet::ColumnDescriptor& leaf,
                                                   std::unique_ptr<parquet::PageReader> stored) {
  return std::make_unique<Pages>(leaf, std::move(stored));
}

}  // namespace lacuna::mend
