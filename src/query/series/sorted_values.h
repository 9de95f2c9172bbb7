// Numbers in order, for the quantiles of a sliding frame.
#pragma once

#include <cstdint>
#include <vector>

#include "query/counted.h"

namespace lacuna::query {

// They lie in short sorted blocks, so a change moves little. NaN is above every number.
class SortedValues {
 public:
  explicit SortedValues(duck::ClientContext& context) { blocks_.emplace_back(context); }

  size_t size() const { return size_; }
  void Clear();
  void Insert(double value);
  // It must be there.
  void Erase(double value);
  // From 0. It is quick if the rank is near the last that was asked for.
  double At(size_t rank);

 private:
  size_t BlockOf(int64_t key) const;

  std::vector<CountedVector<int64_t>> blocks_;  // None is empty, unless it is the only one.
  size_t size_ = 0;
  size_t cursor_ = 0;  // a block
  size_t before_cursor_ = 0;
};

}  // namespace lacuna::query
