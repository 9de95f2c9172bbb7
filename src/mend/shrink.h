// The rule by which one chunk is encoded again, so that hosts take less time to fetch and decode
// it. journal/re-encoding.md and journal/encodings-by-seconds.md have its figures.
#pragma once

#include <cstdint>
#include <optional>

#include "format/byte_source.h"
#include "mend/cells.h"
#include "mend/chunk_writer.h"

namespace lacuna::mend {

// Smaller chunks are not worth a reader, and larger ones would take too much memory.
inline constexpr uint64_t kShrinkBytesMin = uint64_t{16} << 10;
inline constexpr uint64_t kShrinkBytesMax = uint64_t{64} << 20;

// The same levels and values in no more bytes, and in a form that saves a host a fifth of its time
// by costs.h, and 6 ns a cell, or that spares it the repeats of much text; or nothing. `bytes` are
// the chunk's. The result depends only on the chunk, and is itself left alone. Throws Failure, and
// what Arrow throws.
std::optional<EncodedChunk> Shrink(const Input& input, int row_group, int leaf,
                                   const format::ByteSource& bytes);

// Whether the chunk may be one that Shrink has split into streams, which Spark can't read.
bool IsSplit(const parquet::ColumnChunkMetaData& chunk);
// Such a chunk in plain pages under zstd, or nothing for any other. Throws as Shrink does.
std::optional<EncodedChunk> Unsplit(const Input& input, int row_group, int leaf,
                                    const format::ByteSource& bytes);

}  // namespace lacuna::mend
