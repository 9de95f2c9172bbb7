#include "mend/hadoop_lz4.h"

#include <arrow/buffer.h>
#include <arrow/util/compression.h>
#include <parquet/column_page.h>
#include <parquet/exception.h>

#include <limits>
#include <string>
#include <string_view>
#include <utility>

#include "mend/cells.h"

namespace lacuna::mend {
namespace {

constexpr size_t kExpansionMax = 255;  // Of LZ4.

void Require(bool sound) {
  if (!sound) throw parquet::ParquetException("a page is not in Hadoop's LZ4 framing");
}

size_t TakeLength(std::string_view& bytes) {
  Require(bytes.size() >= sizeof(uint32_t));
  const uint32_t length = __builtin_bswap32(Load<uint32_t>(bytes));
  bytes.remove_prefix(sizeof length);
  return length;
}

class Pages final : public parquet::PageReader {
 public:
  explicit Pages(std::unique_ptr<parquet::PageReader> stored) : stored_(std::move(stored)) {
    PARQUET_ASSIGN_OR_THROW(codec_, arrow::util::Codec::Create(arrow::Compression::LZ4));
  }

  std::shared_ptr<parquet::Page> NextPage() override {
    std::shared_ptr<parquet::Page> page = stored_->NextPage();
    if (!page) return nullptr;
    if (page->type() == parquet::PageType::DICTIONARY_PAGE) {
      const auto& was = static_cast<const parquet::DictionaryPage&>(*page);
      return std::make_shared<parquet::DictionaryPage>(Plain(was, 0), was.num_values(),
                                                       was.encoding());
    }
    if (page->type() == parquet::PageType::DATA_PAGE) {
      const auto& was = static_cast<const parquet::DataPageV1&>(*page);
      return std::make_shared<parquet::DataPageV1>(
          Plain(was, 0), was.num_values(), was.encoding(), was.definition_level_encoding(),
          was.repetition_level_encoding(), was.uncompressed_size());
    }
    const auto& was = static_cast<const parquet::DataPageV2&>(*page);
    if (!was.is_compressed()) return page;
    const int64_t level_bytes =
        int64_t{was.definition_levels_byte_length()} + was.repetition_levels_byte_length();
    return std::make_shared<parquet::DataPageV2>(
        Plain(was, level_bytes), was.num_values(), was.num_nulls(), was.num_rows(), was.encoding(),
        was.definition_levels_byte_length(), was.repetition_levels_byte_length(),
        was.uncompressed_size());
  }

  void set_max_page_header_size(uint32_t size) override { stored_->set_max_page_header_size(size); }

 private:
  // Each block has its plain length, and then pieces, each after its own length, until that is met.
  std::shared_ptr<arrow::Buffer> Plain(const parquet::Page& page, int64_t level_bytes) {
    std::string_view rest(*page.buffer());
    Require(level_bytes >= 0 && std::cmp_less_equal(level_bytes, rest.size()));
    std::string plain(rest.substr(0, level_bytes));
    for (rest.remove_prefix(level_bytes); !rest.empty();) {
      size_t left = TakeLength(rest);
      Require(left <= kExpansionMax * rest.size() &&
              std::cmp_less_equal(plain.size() + left, std::numeric_limits<int32_t>::max()));
      plain.resize(plain.size() + left);
      while (left > 0) {
        const size_t length = TakeLength(rest);
        Require(length <= rest.size());
        PARQUET_ASSIGN_OR_THROW(
            const int64_t gained,
            codec_->Decompress(static_cast<int64_t>(length),
                               reinterpret_cast<const uint8_t*>(rest.data()),
                               static_cast<int64_t>(left),
                               reinterpret_cast<uint8_t*>(&plain[plain.size() - left])));
        left -= gained;
        rest.remove_prefix(length);
      }
    }
    return arrow::Buffer::FromString(std::move(plain));
  }

  const std::unique_ptr<parquet::PageReader> stored_;
  std::unique_ptr<arrow::util::Codec> codec_;
};

}  // namespace

std::unique_ptr<parquet::PageReader> HadoopLz4Pages(std::unique_ptr<parquet::PageReader> stored) {
  return std::make_unique<Pages>(std::move(stored));
}

bool AreHadoopLz4Pages(std::unique_ptr<parquet::PageReader> stored) {
  try {
    for (Pages pages(std::move(stored)); pages.NextPage() != nullptr;) {
    }
    return true;
  } catch (const parquet::ParquetException&) {
    return false;
  }
}

}  // namespace lacuna::mend
