// Drawings of a presence map: row groups run from left to right, and each line is a column.
#pragma once

#include <cstdint>
#include <string>

#include "host/json.h"

namespace lacuna::cli {

// The number of cells to ask the host for.
uint64_t CellsForTerminal(uint64_t terminal_width);
inline constexpr uint64_t kCellsForSvg = 240;

// `picture` is the reply to /v1/picture. The terminal's drawing has a bounded number of lines.
std::string DrawForTerminal(const host::Json& picture);
std::string DrawSvg(const host::Json& picture);

}  // namespace lacuna::cli
