// The Moves of the version that a publish makes, from those of the one before.
#pragma once

#include <cstdint>
#include <functional>
#include <optional>
#include <set>
#include <span>
#include <string>
#include <string_view>
#include <vector>

#include "format/marks.h"
#include "format/moves/moves.h"

namespace lacuna::format {

// The files that take the place of one, in order. Appended ones follow no rows at the table's end.
struct Succession {
  struct Heir {
    uint64_t rows = 0;
    Marks kept;  // of the old file's live rows, with which it begins
    // The published files whose rows those are. A single heir need not say.
    std::set<std::string, std::less<>> homes;
    // For a new file in the place of a merged one's part: the first live row of that.
    std::optional<uint64_t> part_start;
  };

  Marks::Run old;  // by index
  std::vector<Heir> heirs;
};

// A row that leaves, and the new one that takes its place. Or else a moved row, which may stay, and
// a whole file that goes before it.
struct Correction {
  uint64_t old_index = 0;
  uint64_t new_index = 0;
  std::string_view old_file;  // as it was published
  uint64_t rows = 1;
  std::string_view home;  // for such a file, if it is not to share that of the moved row
};

// Every row that stays keeps its order among the others, unless its file is cut into pieces that
// change that. The successions are in the files' order, and the rest by old index.
Moves::Builder MovesAfter(const Moves& before, uint64_t rows_before,
                          std::span<const Succession> successions,
                          std::span<const Correction> corrections);

}  // namespace lacuna::format
