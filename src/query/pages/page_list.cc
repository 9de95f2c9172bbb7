#include "query/pages/page_list.h"

#include <algorithm>
#include <array>

#include "base/bytes.h"
#include "format/parquet/fields.h"
#include "format/parquet/thrift.h"
#include "parquet_types.h"

// The engine's codecs, whose headers have the same names as Arrow's.
namespace duckdb_snappy {
bool GetUncompressedLength(const char* compressed, size_t length, size_t* result);
bool RawUncompress(const char* compressed, size_t length, char* uncompressed);
}  // namespace duckdb_snappy
size_t DecompressZstdPage(void* out, size_t out_size, const void* in, size_t in_size);

namespace lacuna::query {
namespace {

namespace thrift = format::thrift;
namespace field = format::page_header;
using duckdb_parquet::CompressionCodec;
using duckdb_parquet::Encoding;
using duckdb_parquet::PageType;

// Within DataPageHeaderV2.
constexpr int16_t kDefinitionBytes = 5;
constexpr int16_t kRepetitionBytes = 6;
constexpr int16_t kIsCompressed = 7;

// The 32-bit integers and booleans of a struct, by id. One that is absent is -1.
using Numbers = std::array<int64_t, 9>;

struct Header {
  Numbers own;
  Numbers inner;         // of the struct for its kind of page
  int16_t inner_id = 0;  // or -1 if it has several
};

void ReadNumber(thrift::Reader& in, const thrift::Field& field, Numbers& numbers) {
  const bool is_known = field.id > 0 && field.id < std::ssize(numbers);
  if (is_known && field.type == thrift::Type::kI32) {
    numbers[field.id] = in.Integer(field.type);
    return;
  }
  if (is_known && (field.type == thrift::Type::kTrue || field.type == thrift::Type::kFalse))
    numbers[field.id] = field.type == thrift::Type::kTrue ? 1 : 0;
  in.Skip(field.type);
}

// Takes it off the front of `bytes`.
std::optional<Header> ReadHeader(std::string_view& bytes) {
  Header header{};
  header.own.fill(-1);
  header.inner.fill(-1);
  thrift::Reader in(bytes);
  for (thrift::Field field; in.NextField(field);) {
    if (field.type != thrift::Type::kStruct) {
      ReadNumber(in, field, header.own);
      continue;
    }
    header.inner_id = header.inner_id == 0 ? field.id : int16_t{-1};
    for (thrift::Field inner; in.NextField(inner);) ReadNumber(in, inner, header.inner);
  }
  if (!in.ok()) return std::nullopt;
  bytes.remove_prefix(in.position() - bytes.data());
  return header;
}

std::optional<Page::Form> FormOf(int64_t encoding) {
  if (encoding == Encoding::PLAIN) return Page::Form::kPlain;
  if (encoding == Encoding::DELTA_BINARY_PACKED) return Page::Form::kDifferences;
  if (encoding == Encoding::RLE_DICTIONARY || encoding == Encoding::PLAIN_DICTIONARY)
    return Page::Form::kCodes;
  return std::nullopt;
}

bool IsSize(int64_t number) { return number >= 0 && number <= INT32_MAX; }

// Takes it off the front of `bytes`.
bool ReadPage(std::string_view& bytes, PageList& list) {
  const std::optional<Header> header = ReadHeader(bytes);
  if (!header) return false;
  const auto& [own, inner, inner_id] = *header;
  const int64_t stored = own[field::kCompressedSize];
  const int64_t size = own[field::kUncompressedSize];
  if (!IsSize(stored) || !IsSize(size) || !IsSize(inner[field::kNumValues]) ||
      stored > std::ssize(bytes)) {
    return false;
  }
  Page page = {.values = static_cast<uint32_t>(inner[field::kNumValues]),
               .stored = bytes.substr(0, stored),
               .is_compressed = list.codec != CompressionCodec::UNCOMPRESSED,
               .size = static_cast<uint32_t>(size)};
  bytes.remove_prefix(stored);
  const int64_t type = own[field::kType];
  std::optional<Page::Form> form;
  if (type == PageType::DICTIONARY_PAGE && inner_id == field::kDictionaryPage) {
    if (!list.dictionary && list.data.empty()) form = Page::Form::kPlain;
  } else if (type == PageType::DATA_PAGE && inner_id == field::kDataPage) {
    form = FormOf(inner[field::kEncoding]);
  } else if (type == PageType::DATA_PAGE_V2 && inner_id == field::kDataPageV2) {
    const int64_t levels = inner[kDefinitionBytes];
    if (inner[kRepetitionBytes] != 0 || levels < 0 || levels > std::min(stored, size)) return false;
    form = FormOf(inner[field::kEncodingV2]);
    page.levels = page.stored.substr(0, levels);
    page.stored.remove_prefix(levels);
    page.size -= levels;
    page.is_compressed &= inner[kIsCompressed] != 0 && !page.stored.empty();
  }
  if (!form || (!page.is_compressed && page.size != page.stored.size())) return false;
  page.form = *form;
  if (type == PageType::DICTIONARY_PAGE) {
    list.dictionary = page;
  } else if (page.values > 0) {
    list.data.push_back(page);
  }
  return page.form != Page::Form::kCodes || list.dictionary;
}

}  // namespace

std::optional<PageList> PageList::Of(std::string_view chunk, uint8_t codec) {
  if (codec != CompressionCodec::UNCOMPRESSED && codec != CompressionCodec::SNAPPY &&
      codec != CompressionCodec::ZSTD) {
    return std::nullopt;
  }
  PageList list = {.codec = codec};
  while (!chunk.empty()) {
    if (!ReadPage(chunk, list)) return std::nullopt;
  }
  for (const Page& page : list.data) {
    if (page.form != Page::Form::kCodes) break;
    list.coded_rows += page.values;
  }
  return list;
}

bool PageList::Decompress(const Page& page, char* out) const {
  const std::string_view in = page.stored;
  if (codec == CompressionCodec::ZSTD)
    return DecompressZstdPage(out, page.size, in.data(), in.size()) == page.size;
  size_t size = 0;
  return duckdb_snappy::GetUncompressedLength(in.data(), in.size(), &size) && size == page.size &&
         duckdb_snappy::RawUncompress(in.data(), in.size(), out);
}

std::optional<std::string_view> PageList::InPlace(const Page& page) const {
  if (!page.is_compressed) return page.stored;
  // The size, the tag of a literal whose length less 1 takes two bytes, that length, and the bytes.
  constexpr uint8_t kLongLiteral = 61 << 2;
  ByteReader in(page.stored);
  const bool is_one_literal = codec == CompressionCodec::SNAPPY && in.Varint() == page.size &&
                              in.U8() == kLongLiteral && in.U16() + 1U == page.size &&
                              in.rest().size() == page.size;
  return is_one_literal ? std::optional(in.rest()) : std::nullopt;
}

}  // namespace lacuna::query
