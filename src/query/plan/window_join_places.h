// Finds the first and the last row of each window of a window join, by another order than time.
#pragma once

#include <span>
#include <vector>

#include "query/counted.h"
#include "query/plan/window_join_pairs.h"

namespace lacuna::query {

// Knows those two among each eight entries of the index, each eight of those, and so on. Immutable.
class PlaceTree {
 public:
  // `place` is a BLOB over a pair's right columns. A row for which it is null does not count.
  PlaceTree(duck::ClientContext& context, const WindowJoinSpec& spec, const AsofIndex& index,
            const duck::Expression& place);

  // Adds nothing if no row counts.
  void AddEnds(std::span<const AsofIndex::Entry> window,
               std::vector<const AsofIndex::Entry*>& ends) const;

 private:
  // Null if no row counts.
  struct Ends {
    const duck::string_t* first = nullptr;
    const duck::string_t* last = nullptr;
  };

  // Level 0 is that of the entries.
  void Widen(Ends& ends, size_t level, size_t node) const;

  const AsofIndex::Entry* entries_;
  duck::ArenaAllocator arena_;
  CountedVector<duck::string_t> places_;  // empty for a null
  std::vector<CountedVector<Ends>> levels_;
};

}  // namespace lacuna::query
