// Follows a reader through a row group, and knows which of the stored rows the version lacks.
#pragma once

#include <cstdint>
#include <span>

#include "format/marks.h"
#include "query/duck.h"
#include "query/scan/scan_shape.h"

namespace lacuna::query {

// For one thread.
class MarkedRows {
 public:
  // It must stay as it is while it is read.
  void Open(const RowGroup& row_group);
  uint64_t stored_rows() const { return stored_rows_; }
  // After the present ones.
  bool has_live_rows_left() const { return number_ + live_count_ < numbers_end_; }

  // Makes the next `count` stored rows the present ones. They are a vector's at most.
  void Advance(duck::idx_t count);
  duck::idx_t live_count() const { return live_count_; }
  // Takes the marked rows out of a selection of the present ones, and returns its new size.
  duck::idx_t Drop(duck::SelectionVector& passed, duck::idx_t passed_count) const;
  // Gives each present row that is not marked its number among the version's rows.
  void Number(int64_t* numbers) const;

 private:
  // With the place of each run of present rows that are not marked, and its length.
  template <typename Visit>
  void ForEachLiveRun(const Visit& visit) const;

  uint64_t stored_rows_ = 0;
  uint64_t numbers_end_ = 0;

  std::span<const format::Marks::Run> marks_;  // those that end after the first present row
  format::Marks::Run present_;                 // in the row group
  uint64_t number_ = 0;                        // of the first live one
  duck::idx_t live_count_ = 0;
  // Of a strand: the runs of numbers from that of the first live one, which is so far into its run.
  std::span<const format::Marks::Run> numbers_;
  uint64_t numbers_used_ = 0;
};

}  // namespace lacuna::query
