// Where a version's order of rows differs from that of its files: a corrected row is stored in its
// own file, and stands in the place of the row that it replaced.
// See journal/corrected-rows-in-place.md.
//
// A row's *index* counts the live rows before it through the version's files, so no merge, erasure
// or append changes it. Its *number* counts those before it in the table's order.
#pragma once

#include <cstddef>
#include <cstdint>
#include <functional>
#include <map>
#include <optional>
#include <span>
#include <string>
#include <string_view>
#include <vector>

#include "format/marks.h"

namespace lacuna::format {

// Immutable and thread-safe.
class Moves {
 public:
  using Run = Marks::Run;

  // The rows stand after all unmoved ones whose index is below `anchor`, and before the others.
  struct Move {
    Run rows;
    uint64_t anchor = 0;
    // In homes(): the published file that first had a row there. It tells which side of a file's
    // edge they are on, and which piece of a file that is cut.
    uint32_t home = 0;
    uint64_t number = 0;  // of the first
  };
  // Rows that are neighbours both by index and by number.
  struct Stretch {
    Run rows;
    uint64_t number = 0;
    const Move* move = nullptr;
  };

  // Takes moves in the table's order, or at least those of each anchor.
  class Builder {
   public:
    void Add(Run rows, uint64_t anchor, std::string_view home);
    // Leaves unmoved the rows from that index on which stand where they are stored, as those do
    // that correct the table's last rows.
    void DropIdle(uint64_t first_index);
    // For a version with so many rows. Empty if some lie outside it, or are moved twice.
    std::optional<Moves> Finish(uint64_t rows) &&;

   private:
    std::vector<Move> moves_;
    std::vector<std::string> homes_;
    std::map<std::string, uint32_t, std::less<>> places_;  // in homes_
  };

  Moves() = default;

  // In the table's order.
  std::span<const Move> all() const { return moves_; }
  std::span<const std::string> homes() const { return homes_; }

  // The numbers that belong to those indexes: of the rows that are not moved away, and of those
  // that are anchored after any of them.
  Run NumbersAt(Run indexes) const;
  // Those rows, in order.
  std::vector<Stretch> StretchesAt(Run indexes) const;
  uint64_t NumberOf(uint64_t index) const;
  // The places in all() of the moves that take any of those rows away, in order of index.
  std::span<const uint32_t> Taking(Run indexes) const;

 private:
  uint64_t UnmovedBefore(uint64_t index) const;
  std::span<const Move> AnchoredUpTo(uint64_t index) const;
  uint64_t NumberAfter(std::span<const Move> before, uint64_t index) const;

  std::vector<Move> moves_;
  std::vector<std::string> homes_;
  std::vector<uint32_t> by_index_;
  std::vector<uint64_t> moved_before_;  // for each of by_index_
};

}  // namespace lacuna::format
