#include "query/scan/marked_rows.h"

#include <algorithm>
#include <array>
#include <numeric>

namespace lacuna::query {

using duck::idx_t;

void MarkedRows::Open(const RowGroup& row_group) {
  stored_rows_ = row_group.ruled_out ? 0 : row_group.rows + row_group.marks.count();
  number_ = row_group.first_row;
  numbers_end_ = number_ + (row_group.ruled_out ? 0 : row_group.rows);
  live_count_ = 0;
  marks_ = row_group.marks.runs();
  present_ = {};
  numbers_ = row_group.numbers ? *row_group.numbers : std::span<const format::Marks::Run>();
  numbers_used_ = 0;
}

template <typename Visit>
void MarkedRows::ForEachLiveRun(const Visit& visit) const {
  uint64_t next = present_.first;
  for (const format::Marks::Run& marked : marks_) {
    if (marked.first >= present_.end()) break;
    if (marked.first > next) visit(next - present_.first, marked.first - next);
    next = marked.end();
  }
  if (next < present_.end()) visit(next - present_.first, present_.end() - next);
}

void MarkedRows::Advance(idx_t count) {
  present_ = {present_.end(), count};
  while (!marks_.empty() && marks_.front().end() <= present_.first) marks_ = marks_.subspan(1);
  number_ += live_count_;
  numbers_used_ += live_count_;
  for (; !numbers_.empty() && numbers_used_ >= numbers_.front().count;
       numbers_ = numbers_.subspan(1))
    numbers_used_ -= numbers_.front().count;
  live_count_ = 0;
  ForEachLiveRun([&](idx_t /*place*/, idx_t length) { live_count_ += length; });
}

idx_t MarkedRows::Drop(duck::SelectionVector& passed, idx_t passed_count) const {
  if (live_count_ == present_.count || passed_count == 0) return passed_count;
  duck::SelectionVector kept(passed_count);
  duck::sel_t* end = kept.data();
  if (passed_count == present_.count) {
    ForEachLiveRun([&](idx_t place, idx_t length) {
      std::iota(end, end + length, static_cast<duck::sel_t>(place));
      end += length;
    });
  } else {
    std::array<uint8_t, STANDARD_VECTOR_SIZE> live{};
    ForEachLiveRun([&](idx_t place, idx_t length) { std::fill_n(&live[place], length, 1); });
    for (idx_t i = 0; i < passed_count; ++i) {
      *end = static_cast<duck::sel_t>(passed.get_index(i));
      end += live[*end];
    }
  }
  const auto kept_count = static_cast<idx_t>(end - kept.data());
  passed.Initialize(kept);
  return kept_count;
}

void MarkedRows::Number(int64_t* numbers) const {
  const format::Marks::Run plain{number_, live_count_};
  const format::Marks::Run* run = numbers_.empty() ? &plain : numbers_.data();
  uint64_t used = numbers_.empty() ? 0 : numbers_used_;
  ForEachLiveRun([&](idx_t place, idx_t length) {
    for (const idx_t end = place + length; place < end;) {
      const idx_t count = std::min(end - place, run->count - used);
      std::iota(numbers + place, numbers + place + count, static_cast<int64_t>(run->first + used));
      place += count;
      used += count;
      if (used < run->count) continue;
      ++run;
      used = 0;
    }
  });
}

}  // namespace lacuna::query
