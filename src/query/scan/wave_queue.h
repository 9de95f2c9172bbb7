// Turns a scan's row groups into waves that the disk budget has room for.
#pragma once

#include <cstddef>
#include <cstdint>
#include <deque>
#include <memory>
#include <vector>

#include "query/scan/wave.h"

namespace lacuna::query {

// Row groups that are added together are one wave, unless the query runs as a series (see
// QueryState). Then they are many, and the next few are fetched while one is read. Not thread-safe.
class WaveQueue {
 public:
  // Both must outlive it.
  WaveQueue(QueryState& query, const ScanShape& shape) : query_(query), shape_(shape) {}

  // It must be empty.
  void Add(std::vector<RowGroup> row_groups);
  bool empty() const { return waiting_.empty() && started_.empty(); }
  // Makes the last wave that was given durable.
  void FinishLast();
  // Does that, and gives the next, in order. It has no row group if the queue is
  // empty. Let go of the last one first, since the next may need its room.
  std::shared_ptr<const Wave> Next();

  // How many threads may read what was last added. Each keeps its row group's wave on the disk.
  size_t threads_max() const { return threads_max_; }

 private:
  struct Started {
    std::shared_ptr<const Wave> wave;
    uint64_t bytes = 0;
  };

  uint64_t BytesOf(const RowGroup& row_group) const;
  void StartAhead();
  Status StartOne(uint64_t bytes_max);
  bool AwaitRelease();

  QueryState& query_;
  const ScanShape& shape_;
  std::deque<RowGroup> waiting_;
  std::deque<Started> started_;
  std::shared_ptr<SharedFill> last_;
  std::vector<std::weak_ptr<SharedFill>> given_;
  size_t threads_max_ = SIZE_MAX;
};

}  // namespace lacuna::query
