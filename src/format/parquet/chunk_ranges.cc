#include "format/parquet/chunk_ranges.h"

#include <algorithm>
#include <limits>
#include <optional>

#include "base/text.h"
#include "format/parquet/fields.h"
#include "format/parquet/range_hasher.h"
#include "format/parquet/thrift.h"

namespace lacuna::format {
namespace {

using thrift::Field;

constexpr uint64_t kWindowBytes = uint64_t{16} << 10U;
// Headers hold statistics, which some writers never cut short. Arrow has the same limit.
constexpr uint64_t kPageHeaderBytesMax = uint64_t{16} << 20U;
constexpr int64_t kFirstDataOffset = kParquetMagic.size();
constexpr int64_t kPageNumberMax = std::numeric_limits<int32_t>::max();

struct StatedChunk {
  int64_t values = -1;
  int64_t length = -1;
  int64_t data_offset = 0;
  int64_t dictionary_offset = 0;

  // Some writers set the dictionary's offset to 0, whether or not there is one
  // (dict-page-offset-zero.parquet). Arrow sets the data's to 0 in an empty row group.
  int64_t start() const {
    if (dictionary_offset < kFirstDataOffset) return data_offset;
    if (data_offset < kFirstDataOffset) return dictionary_offset;
    return std::min(dictionary_offset, data_offset);
  }
};

StatedChunk ReadColumnMetadata(std::string_view encoded) {
  StatedChunk chunk;
  thrift::Reader reader(encoded);
  for (Field field; reader.NextWholeField(field);) {
    if (field.id == column_metadata::kNumValues) chunk.values = thrift::Integer(field);
    if (field.id == column_metadata::kTotalCompressedSize) chunk.length = thrift::Integer(field);
    if (field.id == column_metadata::kDataPageOffset) chunk.data_offset = thrift::Integer(field);
    if (field.id == column_metadata::kDictionaryPageOffset) {
      chunk.dictionary_offset = thrift::Integer(field);
    }
  }
  return chunk;
}

Result<StatedChunk> ReadStatedChunk(std::string_view encoded_chunk) {
  StatedChunk chunk;
  thrift::Reader reader(encoded_chunk);
  for (Field field; reader.NextWholeField(field);) {
    if (field.id == column_chunk::kCryptoMetadata) return Encrypted();
    if (field.id == column_chunk::kFilePath && !thrift::Binary(field).empty()) {
      return Fail(Code::kInvalid, Reason::kExternalChunks,
                  "the file only points to data in '{}', as a _metadata summary does; publish the "
                  "data files themselves",
                  Printable(thrift::Binary(field).substr(0, 200)));
    }
    if (field.id == column_chunk::kMetadata && field.type == thrift::Type::kStruct) {
      chunk = ReadColumnMetadata(field.value);
    }
  }
  if (chunk.values < 0 || chunk.length < 0) return BadFooter("a chunk has no size or no count");
  return chunk;
}

Error BadChunk(const Layout& layout, size_t index, Reason::Known reason, std::string_view cause) {
  const size_t leaf = index % layout.leaf_count;
  const auto column = std::ranges::find_if(layout.columns, [&](const FileColumn& candidate) {
    return leaf < candidate.first_leaf + candidate.leaf_count;
  });
  return Fail(Code::kInvalid, reason, "column '{}' of row group {} {}; write the file again",
              Printable(column->name), index / layout.leaf_count, cause);
}

struct PageSize {
  uint64_t bytes = 0;  // with the header
  int64_t values = 0;
  uint64_t body_bytes = 0;
  std::optional<uint32_t> checksum;  // of the body
  PageTotals totals;
};

int64_t ReadInteger(std::string_view encoded_struct, int16_t id) {
  thrift::Reader reader(encoded_struct);
  for (Field field; reader.NextWholeField(field);) {
    if (field.id == id) return thrift::Integer(field);
  }
  return -1;
}

std::optional<PageSize> ParsePageHeader(std::string_view bytes) {
  int64_t body = -1;
  int64_t values = 0;
  std::optional<uint32_t> checksum;
  PageTotals totals;
  thrift::Reader reader(bytes);
  for (Field field; reader.NextWholeField(field);) {
    if (field.id == page_header::kCompressedSize && field.type == thrift::Type::kI32) {
      body = thrift::Integer(field);
    } else if (field.id == page_header::kChecksum && field.type == thrift::Type::kI32) {
      checksum = static_cast<uint32_t>(thrift::Integer(field));
    } else if (field.id == page_header::kDataPage || field.id == page_header::kDataPageV2) {
      values = ReadInteger(field.value, page_header::kNumValues);
      const bool is_v2 = field.id == page_header::kDataPageV2;
      const int64_t encoding =
          ReadInteger(field.value, is_v2 ? page_header::kEncodingV2 : page_header::kEncoding);
      totals.encodings = 1U << std::min<uint64_t>(static_cast<uint64_t>(encoding), 31);
    } else if (field.id == page_header::kDictionaryPage) {
      totals.dictionary_entries =
          std::clamp<int64_t>(ReadInteger(field.value, page_header::kNumValues), 0, kPageNumberMax);
    } else if (field.id == page_header::kUncompressedSize) {
      totals.uncompressed_bytes = static_cast<uint32_t>(thrift::Integer(field));
    }
  }
  if (!reader.ok() || std::min(body, values) < 0 || std::max(body, values) > kPageNumberMax) {
    return std::nullopt;
  }
  return PageSize{static_cast<uint64_t>(reader.position() - bytes.data() + body), values,
                  static_cast<uint64_t>(body), checksum, totals};
}

// Reads page headers through a window, so that a run of small pages costs one read.
class PageWalker {
 public:
  struct Walk {
    uint64_t end = 0;      // of the last whole page
    bool overran = false;  // the next page would have crossed the limit
    int64_t values_left = 0;
    bool damaged = false;  // a page differs from its checksum
    PageTotals totals;
  };

  PageWalker(const ByteSource& file, const Crc32& crc32) : file_(file), crc32_(crc32) {}

  // Goes on until it has both seen the values and reached the claimed end, or can go no further.
  Result<Walk> Follow(const ByteRange& claimed, int64_t values, uint64_t limit) {
    Walk walk{claimed.offset, false, values};
    while (walk.end < limit && (walk.values_left > 0 || walk.end < claimed.end())) {
      LACUNA_ASSIGN(const std::optional<PageSize> page, PageAt(walk.end));
      if (!page) break;
      walk.overran = page->bytes > limit - walk.end;
      if (walk.overran) break;
      walk.end += page->bytes;
      walk.values_left -= page->values;
      walk.totals.dictionary_entries += page->totals.dictionary_entries;
      walk.totals.encodings |= page->totals.encodings;
      walk.totals.uncompressed_bytes += page->totals.uncompressed_bytes;
      if (page->values > 0) {
        const uint64_t mean = page->totals.uncompressed_bytes / static_cast<uint64_t>(page->values);
        walk.totals.value_bytes_max = std::max(walk.totals.value_bytes_max, mean);
      }
      if (!crc32_ || !page->checksum) continue;
      LACUNA_ASSIGN(const uint32_t found, Checksum(walk.end - page->body_bytes, page->body_bytes));
      walk.damaged |= found != page->checksum;
    }
    return walk;
  }

 private:
  Result<uint32_t> Checksum(uint64_t offset, uint64_t length) const {
    uint32_t crc = 0;
    LACUNA_TRY(file_.Slice(offset, length).Stream(length, [&](std::string_view piece) {
      crc = crc32_(crc, piece);
      return Status();
    }));
    return crc;
  }

  Result<std::optional<PageSize>> PageAt(uint64_t offset) {
    if (offset >= window_offset_ && offset - window_offset_ < window_.size()) {
      const auto page = ParsePageHeader(std::string_view(window_).substr(offset - window_offset_));
      if (page) return page;
    }
    const uint64_t length_max = std::min(kPageHeaderBytesMax, file_.size - offset);
    for (uint64_t length = kWindowBytes;; length *= 32) {
      LACUNA_ASSIGN(window_, file_.ReadString(offset, std::min(length, length_max)));
      window_offset_ = offset;
      const auto page = ParsePageHeader(window_);
      if (page || length >= length_max) return page;
    }
  }

  const ByteSource& file_;
  const Crc32& crc32_;
  std::string window_;
  uint64_t window_offset_ = 0;
};

}  // namespace

Result<StatedChunks> ReadStatedChunks(const Layout& layout, uint64_t footer_offset) {
  StatedChunks stated;
  for (size_t index = 0; index < layout.chunks.size(); ++index) {
    LACUNA_ASSIGN(const StatedChunk chunk, ReadStatedChunk(layout.chunks[index]));
    const auto start = static_cast<uint64_t>(chunk.start());
    const bool has_bytes =
        chunk.length > 0 && chunk.start() >= kFirstDataOffset && start < footer_offset;
    if (!has_bytes && chunk.values > 0) {
      return BadChunk(layout, index, Reason::kTruncated,
                      "lies outside the file's data, so it is truncated");
    }
    stated.ranges.push_back(has_bytes ? ByteRange{start, static_cast<uint64_t>(chunk.length)}
                                      : ByteRange{kFirstDataOffset, 0});
    stated.values.push_back(chunk.values);
  }
  return stated;
}

Result<std::vector<ByteRange>> FindTrueRanges(const ByteSource& file, uint64_t footer_offset,
                                              const Layout& layout, const StatedChunks& stated,
                                              const Crc32& crc32) {
  std::vector<ByteRange> ranges = stated.ranges;
  const std::vector<uint32_t> order = InFileOrder(ranges);
  PageWalker walker(file, crc32);
  for (size_t place = 0; place < order.size(); ++place) {
    const uint32_t index = order[place];
    const ByteRange claimed = stated.ranges[index];
    const bool is_last = place + 1 == order.size();
    const uint64_t limit = is_last ? footer_offset : stated.ranges[order[place + 1]].offset;
    LACUNA_ASSIGN(const PageWalker::Walk walk, walker.Follow(claimed, stated.values[index], limit));

    if (walk.damaged) {
      return BadChunk(layout, index, Reason::kBadChecksum,
                      "has a page that differs from its checksum");
    }
    if (walk.values_left > 0 && walk.end < claimed.end()) {
      if (!walk.overran && walk.end < limit) {
        return BadChunk(layout, index, Reason::kBadChunk, "has a damaged page header");
      }
      return is_last
                 ? BadChunk(layout, index, Reason::kTruncated, "is truncated")
                 : BadChunk(layout, index, Reason::kOverlappingChunks, "overlaps another chunk");
    }
    // The pages may go on past the claimed end: parquet-mr up to 1.2.8 left the dictionary's
    // header out of the length (PARQUET-816, nation.dict-malformed.parquet). If they stop short
    // of it, the rest is padding that readers will ask for.
    ranges[index].length = std::max(walk.end, std::min(claimed.end(), limit)) - claimed.offset;
    if (ranges[index].length > kChunkBytesMax) {
      return BadChunk(layout, index, Reason::kChunkTooLarge,
                      std::format("takes {}, so it needs smaller row groups to stay under {}",
                                  FormatSize(ranges[index].length), FormatSize(kChunkBytesMax)));
    }
  }
  return ranges;
}

Result<PageTotals> SumPages(const ByteSource& chunk) {
  const Crc32 unchecked;
  LACUNA_ASSIGN(const PageWalker::Walk walk,
                PageWalker(chunk, unchecked).Follow({0, chunk.size}, 0, chunk.size));
  return walk.totals;
}

}  // namespace lacuna::format
