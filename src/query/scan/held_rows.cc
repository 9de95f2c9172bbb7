#include "query/scan/held_rows.h"

#include <algorithm>

#include "duckdb/common/vector_operations/vector_operations.hpp"

namespace lacuna::query {

using duck::idx_t;

HeldRows::HeldRows(duck::Allocator& allocator, const duck::vector<duck::LogicalType>& types,
                   uint64_t rows_max) {
  held_.Initialize(allocator, types, std::max<idx_t>(rows_max, STANDARD_VECTOR_SIZE));
  out_.Initialize(allocator, types);
}

void HeldRows::Hold(const duck::DataChunk& rows, std::span<const int64_t> numbers) {
  held_.Append(rows);
  for (const int64_t number : numbers) order_.emplace_back(number, order_.size());
}

void HeldRows::Sort() { std::ranges::sort(order_); }

void HeldRows::Meet(duck::DataChunk& rows, std::span<const int64_t> numbers) {
  met_ = &rows;
  numbers_left_ = numbers;
}

duck::DataChunk* HeldRows::Next() {
  if (numbers_left_.empty()) return nullptr;
  const std::span waiting = std::span(order_).subspan(given_);
  if (numbers_left_.size() == met_->size() &&
      (waiting.empty() || waiting.front().first > numbers_left_.back())) {
    numbers_left_ = {};
    return met_;
  }
  duck::SelectionVector merged(STANDARD_VECTOR_SIZE);
  std::vector<idx_t> held_at;
  idx_t met = 0;
  idx_t count = 0;
  for (; count < STANDARD_VECTOR_SIZE && met < numbers_left_.size(); ++count) {
    if (held_at.size() < waiting.size() && waiting[held_at.size()].first < numbers_left_[met]) {
      held_at.push_back(count);
    } else {
      merged.set_index(count, met++);
    }
  }
  for (size_t i = 0; i < held_at.size(); ++i) merged.set_index(held_at[i], met + i);
  CopyNext(met, held_at.size());
  out_.Slice(merged, count);
  return &out_;
}

duck::DataChunk* HeldRows::Rest() {
  if (given_ == order_.size()) return nullptr;
  CopyNext(0, std::min<idx_t>(order_.size() - given_, STANDARD_VECTOR_SIZE));
  return &out_;
}

void HeldRows::CopyNext(idx_t met, idx_t held) {
  out_.Reset();
  if (met > 0) {
    duck::SelectionVector rows(met_->size() - numbers_left_.size(), met);
    out_.Append(*met_, /*resize=*/false, &rows, met);
    numbers_left_ = numbers_left_.subspan(met);
  }
  if (held == 0) return;
  duck::SelectionVector rows(held);
  for (idx_t i = 0; i < held; ++i) rows.set_index(i, order_[given_++].second);
  out_.Append(held_, /*resize=*/false, &rows, held);
}

}  // namespace lacuna::query
