// The pages of one chunk, from their headers. The bytes are not trusted.
#pragma once

#include <cstdint>
#include <optional>
#include <string_view>
#include <vector>

namespace lacuna::query {

struct Page {
  enum class Form : uint8_t { kPlain, kCodes, kDifferences };

  Form form = Form::kPlain;
  uint32_t values = 0;  // with the nulls
  // A page of version 2 has its levels apart, and never compresses them.
  std::optional<std::string_view> levels;
  std::string_view stored;  // the rest
  bool is_compressed = false;
  uint32_t size = 0;  // of the rest, when it is not compressed
};

// Its views point into the chunk.
struct PageList {
  // Empty if the chunk has repeated values, is not sound, or has another encoding than these three
  // or another codec than snappy and zstd. `codec` is Parquet's number.
  static std::optional<PageList> Of(std::string_view chunk, uint8_t codec);

  // Writes the `size` bytes of a compressed page. Returns false if it does not hold just those.
  [[nodiscard]] bool Decompress(const Page& page, char* out) const;
  // The page's bytes, if the chunk holds them as they are, as snappy does those that it can't
  // shrink.
  std::optional<std::string_view> InPlace(const Page& page) const;

  uint8_t codec = 0;
  std::optional<Page> dictionary;
  std::vector<Page> data;
  uint64_t coded_rows = 0;  // at the start, in pages of codes
};

}  // namespace lacuna::query
