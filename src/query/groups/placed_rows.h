// The groups of a batch's rows.
#pragma once

#include <array>
#include <cstdint>
#include <span>

#include "query/duck.h"

namespace lacuna::query {

struct PlacedRows {
  // Rows from `begin` up to `end` that have one group.
  struct Run {
    uint32_t group;
    uint32_t begin;
    uint32_t end;

    template <typename T>
    std::span<const T> Of(std::span<const T> values) const {
      return values.subspan(begin, end - begin);
    }
  };
  // From this mean length on, it is quicker to reduce each run and then to touch its group once.
  static constexpr size_t kRunRowsMin = 32;

  // `by_row` has a vector's worth at most, and must outlive it.
  explicit PlacedRows(std::span<const uint32_t> by_row);

  size_t size() const { return groups.size(); }
  // All the runs if they are long, and otherwise none.
  std::span<const Run> runs() const { return {room_.data(), run_count_}; }

  std::span<const uint32_t> groups;

 private:
  std::array<Run, (STANDARD_VECTOR_SIZE / kRunRowsMin) + 1> room_;
  size_t run_count_ = 0;
};

}  // namespace lacuna::query
