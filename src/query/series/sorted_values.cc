#include "query/series/sorted_values.h"

#include <algorithm>
#include <bit>
#include <cmath>
#include <limits>

namespace lacuna::query {
namespace {

constexpr ptrdiff_t kBlockValuesMax = 256;

// Between a double's bits and an integer that sorts as the double does, either way.
int64_t Flip(int64_t bits) { return bits < 0 ? bits ^ std::numeric_limits<int64_t>::max() : bits; }

int64_t KeyOf(double value) {
  return Flip(std::bit_cast<int64_t>(std::isnan(value) ? std::fabs(value) : value));
}

// As std::lower_bound, but with no branch to guess wrong.
auto PlaceIn(CountedVector<int64_t>& block, int64_t key) {
  auto first = block.begin();
  if (block.empty()) return first;
  for (ptrdiff_t count = std::ssize(block); count > 1; count -= count / 2)
    first += static_cast<ptrdiff_t>(first[(count / 2) - 1] < key) * (count / 2);
  return first + static_cast<ptrdiff_t>(*first < key);
}

}  // namespace

void SortedValues::Clear() {
  blocks_.erase(blocks_.begin() + 1, blocks_.end());
  blocks_[0].clear();
  size_ = cursor_ = before_cursor_ = 0;
}

size_t SortedValues::BlockOf(int64_t key) const {
  const auto is_below = [&](const auto& block) { return block.back() < key; };
  return std::partition_point(blocks_.begin(), blocks_.end() - 1, is_below) - blocks_.begin();
}

void SortedValues::Insert(double value) {
  const int64_t key = KeyOf(value);
  const size_t index = BlockOf(key);
  auto& block = blocks_[index];
  block.insert(PlaceIn(block, key), key);
  ++size_;
  if (index < cursor_) ++before_cursor_;
  if (std::ssize(block) < kBlockValuesMax) return;
  CountedVector<int64_t> upper(block.begin() + (kBlockValuesMax / 2), block.end(),
                               block.get_allocator());
  block.resize(kBlockValuesMax / 2);
  blocks_.insert(blocks_.begin() + static_cast<ptrdiff_t>(index) + 1, std::move(upper));
  if (index < cursor_) ++cursor_;
}

void SortedValues::Erase(double value) {
  const int64_t key = KeyOf(value);
  const size_t index = BlockOf(key);
  auto& block = blocks_[index];
  block.erase(PlaceIn(block, key));
  --size_;
  if (index < cursor_) --before_cursor_;
  if (!block.empty() || blocks_.size() == 1) return;
  if (index == cursor_ && index > 0) before_cursor_ -= blocks_[index - 1].size();
  if (index <= cursor_ && cursor_ > 0) --cursor_;
  blocks_.erase(blocks_.begin() + static_cast<ptrdiff_t>(index));
}

double SortedValues::At(size_t rank) {
  while (rank < before_cursor_) before_cursor_ -= blocks_[--cursor_].size();
  while (rank >= before_cursor_ + blocks_[cursor_].size())
    before_cursor_ += blocks_[cursor_++].size();
  return std::bit_cast<double>(Flip(blocks_[cursor_][rank - before_cursor_]));
}

}  // namespace lacuna::query
