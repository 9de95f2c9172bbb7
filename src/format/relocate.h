// Describing a chunk at another offset, as merged files and the engine's virtual files do.
#pragma once

#include <cstdint>
#include <string>

#include "format/footer.h"

namespace lacuna::format {

enum class Statistics : uint8_t { kKeep, kDrop };

// Appends to `out` the Thrift ColumnChunk of chunk `index`, as if its bytes began at `offset`. It
// has the chunk's true length, and no pointer to a page index or bloom filter.
void AppendMovedChunk(const Footer& footer, uint32_t index, uint64_t offset, Statistics statistics,
                      std::string& out);

// Turns an encoded FileMetaData into the tail of a file, by appending its length and "PAR1".
void AppendFooterEnd(std::string& file_metadata);

}  // namespace lacuna::format
