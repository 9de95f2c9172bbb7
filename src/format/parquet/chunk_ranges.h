// Finding where the chunks of an unsealed file really are, whatever its writer claimed.
#pragma once

#include <cstdint>
#include <functional>
#include <string_view>
#include <vector>

#include "base/result.h"
#include "format/byte_source.h"
#include "format/footer.h"
#include "format/parquet/layout.h"

namespace lacuna::format {

struct StatedChunks {
  std::vector<ByteRange> ranges;  // as the footer has them; they may be wrong at the end
  std::vector<int64_t> values;
};

// Reads no data. `footer_offset` is where the data ends.
Result<StatedChunks> ReadStatedChunks(const Layout& layout, uint64_t footer_offset);

// Extends a CRC-32, which starts at 0.
using Crc32 = std::function<uint32_t(uint32_t crc, std::string_view piece)>;

// Follows each chunk's page headers. The ranges do not overlap, and end by `footer_offset`. Given
// `crc32`, it also reads each page that has a checksum, and fails with bad_checksum if that
// differs.
Result<std::vector<ByteRange>> FindTrueRanges(const ByteSource& file, uint64_t footer_offset,
                                              const Layout& layout, const StatedChunks& stated,
                                              const Crc32& crc32 = {});

// What the page headers of one chunk say.
struct PageTotals {
  int64_t dictionary_entries = 0;
  uint32_t encodings = 0;  // of the data pages: a bit for each of Parquet's numbers
  uint64_t uncompressed_bytes = 0;
  uint64_t value_bytes_max = 0;  // the greatest of the data pages' mean sizes of a value
};
Result<PageTotals> SumPages(const ByteSource& chunk);

}  // namespace lacuna::format
