#include "format/rows/row_group_size.h"

#include <algorithm>
#include <cmath>

namespace lacuna::format {
namespace {

constexpr uint64_t kRowGroupRowsMin = 2048;
constexpr uint64_t kRowGroupRowsMax = uint64_t{1} << 18;
// Compaction merges files of up to this many row groups, unless it is told otherwise.
constexpr double kRowGroupsMax = 64;

}  // namespace

uint64_t DefaultRowGroupRows(uint64_t rows, uint32_t leaves) {
  const double groups = std::sqrt(16.0 * static_cast<double>(rows) / (80.0 * leaves));
  const auto count = static_cast<uint64_t>(std::clamp(groups, 1.0, kRowGroupsMax));
  return std::clamp((rows + count - 1) / count, kRowGroupRowsMin, kRowGroupRowsMax);
}

}  // namespace lacuna::format
