// The sort keys of many rows, and the sorting of those.
#pragma once

#include <compare>
#include <cstdint>
#include <span>
#include <vector>

#include "duckdb/planner/bound_result_modifier.hpp"
#include "query/order/column.h"

namespace lacuna::query {

bool IsKeyType(const duck::LogicalType& type);

// Two that are compared or copied must have been made for the same order.
class KeyColumns {
 public:
  static constexpr size_t kAllKeys = SIZE_MAX;

  KeyColumns() = default;
  // There is at least one key, and each is of a type that IsKeyType.
  KeyColumns(duck::Allocator& allocator, std::span<const duck::BoundOrderByNode> order);

  size_t size() const { return keys_[0].values.size(); }
  uint64_t bytes() const;
  // The first key's ordinals, or its text.
  FlatValues first() const { return keys_[0].values.From(); }
  // Null if the first key is text, or may have nulls.
  const int64_t* plain_ordinals() const {
    return keys_[0].values.is_text() || first().nulls != nullptr ? nullptr : first().As<int64_t>();
  }
  void Reserve(size_t rows);
  // One vector for each key.
  void Append(std::span<duck::Vector> values, size_t count);
  // These three are as a Column's.
  void AppendFrom(const KeyColumns& other, size_t begin, size_t end);
  void ShedText();
  void Arrange(std::span<const uint32_t> rows);

  // By the first `keys` keys.
  std::strong_ordering Compare(size_t row, const KeyColumns& other, size_t other_row,
                               size_t keys = kAllKeys) const {
    const int64_t* mine = plain_ordinals();
    const int64_t* theirs = other.plain_ordinals();
    if (mine != nullptr && theirs != nullptr && (keys == 1 || mine[row] != theirs[other_row]))
      return mine[row] <=> theirs[other_row];
    return CompareEach(row, other, other_row, keys);
  }
  // The end of the longest run from `begin` that is in order, or `end` if that is sooner.
  // The rows must agree in the keys before `key`.
  size_t EndOfRun(size_t begin, size_t end, size_t key = 0) const;
  // Says of each row from `begin` whether its first `keys` keys equal those of the row before.
  void MarkPeers(size_t begin, size_t keys, std::span<bool> is_peer) const;
  // Stable.
  void Sort(std::span<uint32_t> rows) const;

 private:
  friend class RowSorter;
  struct Key {
    Column values;  // ordinals, which allow for `descending`, or text
    bool descending = false;
    bool nulls_first = false;
  };

  std::strong_ordering CompareEach(size_t row, const KeyColumns& other, size_t other_row,
                                   size_t keys) const;

  duck::Allocator* allocator_ = nullptr;
  std::vector<Key> keys_;
};

}  // namespace lacuna::query
