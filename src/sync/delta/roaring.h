// Roaring's portable format for sets of 64-bit numbers, as Delta stores it.
#pragma once

#include <cstdint>
#include <string_view>
#include <vector>

namespace lacuna::sync {

// The numbers ascend. Throws unless the bytes hold exactly `count` of them.
std::vector<uint64_t> DecodeRoaring(std::string_view bytes, uint64_t count);

}  // namespace lacuna::sync
