// count(DISTINCT x) for each group.
//
// The values get numbers from a SharedTable of their own, so a long text is kept once and not once
// for each group that has it. A group and a value are then a pair of eight bytes, and a group's
// count rises when such a pair first enters a set that all threads share.
#pragma once

#include <array>
#include <cstdint>
#include <span>
#include <vector>

#include "query/shared_groups/local_groups.h"
#include "query/shared_groups/shared_table.h"

namespace lacuna::query {

// For one call, and all threads.
class DistinctValues {
 public:
  explicit DistinctValues(duck::Allocator& allocator);

 private:
  friend class DistinctCounter;
  struct Part {
    // Returns whether it is new. There must be room.
    bool Add(uint64_t pair);
    void Reserve(size_t count);
    size_t SlotOf(uint64_t pair) const { return (pair << kPartBits) >> shift; }

    CountedVector<uint64_t> slots;  // 0, or a scrambled pair
    int shift = 0;
    size_t size = 0;
  };

  SharedTable values_;
  std::array<Mutex, kParts> locks_;
  std::vector<Part> pairs_;  // each under its lock
};

// For one call and one thread. The call's state is an int64_t, at `offset` among a group's states.
class DistinctCounter {
 public:
  DistinctCounter(duck::ClientContext& context, duck::Allocator& allocator, DistinctValues& shared,
                  size_t offset);

  // Takes `rows` of `values`, none of which is null. `groups` has a place for each of all the rows.
  void Add(duck::Vector& values, std::span<const uint32_t> groups,
           std::span<const duck::sel_t> rows);
  const LocalGroups& values() const { return values_; }
  size_t bytes() const { return values_.bytes() + (pairs_.size() * sizeof(Pair)); }
  // After the groups' own merge, which gave these places.
  void Merge(std::span<const SharedTable::Place> groups);

 private:
  struct Pair {
    bool operator==(const Pair&) const = default;
    uint32_t group;
    uint32_t value;
  };

  duck::Allocator& allocator_;
  DistinctValues& shared_;
  const size_t offset_;
  LocalGroups values_;
  CountedVector<Pair> pairs_;
  CountedVector<Pair> recent_;  // which need not be listed again
};

}  // namespace lacuna::query
