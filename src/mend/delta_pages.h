// DELTA_BINARY_PACKED. Arrow's own encoder writes a value at a time, and was the largest part of a
// chunk's cost after its codec. See journal/re-encoding.md.
#pragma once

#include <cstdint>
#include <span>
#include <string>

namespace lacuna::mend {

// Appends the bytes that Arrow's encoder would give.
void AppendDifferences(std::span<const int32_t> values, std::string& out);
void AppendDifferences(std::span<const int64_t> values, std::string& out);

}  // namespace lacuna::mend
