// The integers that a join's build side has, as a test on bounds and as a test on rows.
#pragma once

#include <cstdint>
#include <memory>
#include <optional>
#include <span>
#include <vector>

#include "format/bounds.h"
#include "query/duck.h"

namespace lacuna::query {

// Beyond this many distinct keys, a list of them costs more than it prunes.
inline constexpr size_t kListedKeysMax = 8192;

// It never denies a key that it has, and seldom admits one that it has not. Immutable.
class KeySet {
 public:
  // Whether values of the type are stored as integers that an int64_t holds, in their order.
  static bool Takes(const duck::LogicalType& type);
  // Writes the first `count` of `values` to `out`. What it writes for a null has no meaning.
  static void Widen(const duck::UnifiedVectorFormat& values, duck::PhysicalType type, size_t count,
                    int64_t* out);

  // The keys, in pieces. They may repeat.
  explicit KeySet(std::span<const std::vector<int64_t>> pieces);

  bool MayHaveBetween(format::Int128 least, format::Int128 most) const;
  // In order, unless there are over kListedKeysMax.
  std::optional<std::vector<int64_t>> List() const;
  // Of the `count` rows in `rows`, writes those that may match to `kept`. Returns their number.
  size_t Select(duck::Vector& values, size_t size, const duck::SelectionVector& rows, size_t count,
                duck::SelectionVector& kept) const;

 private:
  uint64_t BitOf(int64_t key) const;

  int64_t least_ = 0;
  uint64_t span_ = 0;  // up to the greatest
  // With no shift there is a bit for each integer of the span. Otherwise keys are hashed to bits.
  int hash_shift_ = 0;
  std::vector<uint64_t> bits_;
  std::vector<int64_t> sorted_;  // if they are hashed, and few
};

// A condition that holds for each row whose `value` is in `keys`, and for few others.
ExpressionPtr MayBeIn(ExpressionPtr value, std::shared_ptr<const KeySet> keys);
// The set, if MayBeIn made `condition`. The value is the call's only argument.
std::shared_ptr<const KeySet> KeySetOf(const duck::Expression& condition);

}  // namespace lacuna::query
