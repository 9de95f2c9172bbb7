// How many rows a sort puts into a row group, unless it is told.
#pragma once

#include <cstdint>

namespace lacuna::format {

// Small row groups prune better, but each adds to a footer that hosts fetch whole.
uint64_t DefaultRowGroupRows(uint64_t rows, uint32_t leaves);

}  // namespace lacuna::format
