// The binary forms of the values that seals, pages and roots share. The readers report malformed
// input through the ByteReader.
#pragma once

#include <cstdint>
#include <optional>

#include "base/bytes.h"
#include "format/bounds.h"
#include "format/file_entry.h"

namespace lacuna::format {

void WriteSigned(Int128 value, ByteWriter& out);
Int128 ReadSigned(ByteReader& in);

uint32_t ReadVarint32(ByteReader& in);

void WriteOptionalHash(const std::optional<Digest>& digest, ByteWriter& out);
std::optional<Digest> ReadOptionalHash(ByteReader& in);

// Cuts long strings short, and drops ends that contradict each other.
void WriteBounds(const Bounds& bounds, ByteWriter& out);
Bounds ReadBounds(ByteReader& in);

void WriteFileEntry(const FileEntry& entry, ByteWriter& out);
FileEntry ReadFileEntry(ByteReader& in);

// The format's number of the page or root says whether its summaries count marked rows.
void WriteSummary(const Summary& summary, bool counts_marks, ByteWriter& out);
Summary ReadSummary(ByteReader& in, bool counts_marks);

}  // namespace lacuna::format
