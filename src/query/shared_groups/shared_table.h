// One record for each key, for all threads. However many threads there are, a group's states exist
// once, and nothing is left to merge when the rows end.
#pragma once

#include <array>
#include <functional>
#include <span>
#include <vector>

#include "query/counted.h"
#include "query/shared_groups/local_groups.h"
#include "query/shared_groups/parts.h"
#include "query/shared_groups/records.h"

namespace lacuna::query {

class SharedTable {
 public:
  // Adds the states of each of `sources` to those of the record beside it, which may occur twice.
  using Combine = std::function<void(std::span<Record*> sources, std::span<Record*> targets)>;

  SharedTable(duck::Allocator& allocator, size_t state_bytes);

  // Where a local group has ended up.
  struct Place {
    Record* record;
    uint32_t number;  // unique in this table
  };
  // Thread-safe. Copies each record whose key is new, and has the others combined under a lock.
  // Gives a place for each of the local records.
  CountedVector<Place> Merge(const LocalGroups& local, const Combine& combine);

  // After the last Merge. Frees what only that needs.
  void Close();
  size_t size() const;
  // Once it is closed. Any one thread may take each part.
  RecordPages TakePart(size_t part) { return std::move(parts_[part].pages); }

 private:
  struct Part {
    RecordPages pages;
    CountedVector<uint64_t> slots;  // 0, or a record's address with 16 bits of its hash above that
    size_t size = 0;
  };
  struct Arrival {
    uint64_t hash;
    Record* record;
    Place* place;
  };

  static void Reserve(Part& part, size_t count);
  void MergeInto(size_t index, std::span<const Arrival> arrivals, const Combine& combine);

  duck::Allocator& allocator_;
  const size_t state_bytes_;
  std::array<Mutex, kParts> locks_;
  std::vector<Part> parts_;  // each under its lock
};

}  // namespace lacuna::query
