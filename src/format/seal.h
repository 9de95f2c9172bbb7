// Sealing: giving a Parquet file a footer that vouches for every byte of it.
#pragma once

#include <cstddef>
#include <cstdint>
#include <string>
#include <string_view>
#include <vector>

#include "base/result.h"
#include "format/bounds.h"
#include "format/byte_source.h"
#include "format/footer.h"

namespace lacuna::format {

// What the engine found by decoding a file. Writers' statistics play no part.
struct FileFacts {
  struct Column {
    std::string name;
    std::string type;  // as in format::Column
  };
  std::vector<Column> columns;  // top-level, in the file's order
  // bounds[row_group][column], for every row group, empty ones included. Leave it empty if
  // nothing is known.
  std::vector<std::vector<Bounds>> bounds;
  // Some INT96 timestamp or zoned time of day has a type of nanoseconds.
  bool has_optional_nanoseconds = false;
  // The FLOAT and DOUBLE columns that hold only whole numbers within BIGINT's range. Not sealed.
  std::vector<size_t> whole_columns;
  // By column, a ValueSet or nothing. Not sealed either.
  std::vector<std::string> value_sets;
  // digests[row_group][column] is a hash of the values, or empty. It spares the proof of a
  // re-encoding a second reading. Not sealed.
  std::vector<std::vector<std::string>> digests;
};

// Reads only the footer, and returns the number of rows in each row group. Fails with kInvalid
// and one of these reasons: not_parquet, truncated, encrypted, external_chunks, bad_footer,
// footer_too_large. Messages give the cause; the caller adds the file's name.
Result<std::vector<uint64_t>> CheckSealable(const ByteSource& file);

// Returns the sealed footer. The sealed file is the first footer_offset() bytes of `file`, then
// the footer's bytes(). Deterministic, and sealing a sealed file gives the same file. Memory grows
// with the footer only. Fails as CheckSealable does, or with bad_chunk, overlapping_chunks,
// chunk_too_large or facts_mismatch.
Result<FooterPtr> Seal(const ByteSource& file, const FileFacts& facts, size_t threads_max = 1);

// The same, for a file that has nothing before its footer but the magic and `chunks`, which are not
// hashed again. The origins check them.
Result<FooterPtr> SealChunks(std::string_view tail, std::vector<Chunk> chunks,
                             const FileFacts& facts);

}  // namespace lacuna::format
