// Turns a scan's row groups into waves that the disk budget has room for.
#pragma once

#include <atomic>
#include <cstddef>
#include <cstdint>
#include <deque>
#include <memory>
#include <optional>
#include <vector>

#include "base/clock.h"
#include "base/mutex.h"
#include "query/scan/wave.h"

namespace lacuna::query {

// Row groups that are added together are one wave, unless the query runs as a series (see
// QueryState). Then they are many, and the next few are fetched while one is read. Any thread may
// call DoChores at any time, and one at a time the rest.
class WaveQueue {
 public:
  // Both must outlive it.
  WaveQueue(QueryState& query, const ScanShape& shape) : query_(query), shape_(shape) {}

  // It must be empty.
  void Add(std::vector<RowGroup> row_groups);
  bool empty();
  // The next wave, in order. It has no row group if the queue is empty. Let go of the last one
  // first, since the next may need its room.
  std::shared_ptr<const Wave> Next();
  // Makes a wave that has been read durable, and starts those to come, unless another thread is at
  // it. Each takes a sync, so call it while the other threads can go on reading.
  void DoChores();
  // Makes every wave that has been given durable.
  void FinishAll();

  // How many threads may read what was last added. Each keeps its row group's wave on the disk.
  size_t threads_max() const { return threads_max_; }

 private:
  struct Started {
    std::shared_ptr<const Wave> wave;
    uint64_t bytes = 0;
  };

  uint64_t BytesOf(const RowGroup& row_group) const;
  bool HasStarted();
  void StartFirst() LACUNA_REQUIRES(starting_);
  bool StartAhead();
  // Fails only for lack of room, and throws any other error.
  Status StartOne(uint64_t bytes_max) LACUNA_REQUIRES(starting_);
  bool FinishOne(size_t waves_left);
  bool ForgetReleased() LACUNA_REQUIRES(starting_);
  // Whether one more wave would keep all the query's series within their share of the budget. A
  // scan may always have one.
  bool HasShareLeft() LACUNA_REQUIRES(starting_);
  bool AwaitRelease(Duration wait_max) LACUNA_REQUIRES(starting_);

  QueryState& query_;
  const ScanShape& shape_;
  size_t threads_max_ = SIZE_MAX;

  std::atomic<bool> starting_ahead_ = false;
  Mutex starting_;
  std::deque<RowGroup> waiting_ LACUNA_GUARDED_BY(starting_);
  std::vector<std::weak_ptr<SharedFill>> on_disk_ LACUNA_GUARDED_BY(starting_);
  bool waits_for_laggards_ LACUNA_GUARDED_BY(starting_) = true;
  // Set once a wave has found no room. From then on none is larger, and none is started ahead.
  std::optional<uint64_t> tight_bytes_max_ LACUNA_GUARDED_BY(starting_);

  Mutex mutex_;  // Taken after `starting_`, and never held across a call of the source.
  std::deque<Started> started_ LACUNA_GUARDED_BY(mutex_);
  std::deque<std::shared_ptr<SharedFill>> unfinished_ LACUNA_GUARDED_BY(mutex_);  // and given
};

}  // namespace lacuna::query
