// Describing a chunk at another offset, as a merged file does.
#pragma once

#include <cstdint>
#include <string>

#include "format/footer.h"

namespace lacuna::format {

// Appends to `out` the Thrift ColumnChunk of chunk `index`, as if its bytes began at `offset`. It
// has the chunk's true length, and no pointer to a page index or bloom filter.
void AppendMovedChunk(const Footer& footer, uint32_t index, uint64_t offset, std::string& out);
// The same for any encoded ColumnChunk, whose bytes are at `range`.
void AppendMovedChunk(std::string_view encoded, const ByteRange& range, uint64_t offset,
                      std::string& out);

// Turns an encoded FileMetaData into the tail of a file, by appending its length and "PAR1".
void AppendFooterEnd(std::string& file_metadata);

}  // namespace lacuna::format
