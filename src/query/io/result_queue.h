// Carries a result from the threads that compute it to the one that sends it, in order and in
// bounded memory. Those threads also convert it to Arrow, which one thread could not keep up with.
#pragma once

#include <chrono>
#include <condition_variable>
#include <cstdint>
#include <deque>
#include <functional>
#include <map>
#include <memory>
#include <optional>

#include "base/mutex.h"
#include "duckdb/common/arrow/arrow_wrapper.hpp"
#include "duckdb/parallel/interrupt.hpp"
#include "query/io/row_tally.h"

namespace lacuna::query {

// Thread-safe. The result is made of parts, numbered in order, which threads fill at once.
class ResultQueue {
 public:
  // Either a batch, or a few rows that are not worth one of their own.
  struct Piece {
    std::unique_ptr<duck::ArrowArrayWrapper> batch;
    std::unique_ptr<duck::DataChunk> rows;
    size_t bytes = 0;
    RowTally tally;
  };

  explicit ResultQueue(size_t bytes_max) : bytes_max_(bytes_max) {}

  // If it returns false, the task must yield, and `task` is called when it may try again.
  // While the sender waits for the first part, the queue may grow to `waiting_bytes_max`. So
  // several large row groups are decoded at once, but only for a client that keeps up.
  bool HasRoom(uint64_t part, size_t waiting_bytes_max, const duck::InterruptState& task);
  // For a task that the sender itself runs. It must yield, likewise, if a batch is ready to be
  // sent.
  bool NeedsSender(const duck::InterruptState& task);
  void Push(uint64_t part, Piece piece);
  // No piece will be pushed to an earlier part.
  void Advance(uint64_t part);
  // No piece will be pushed at all.
  void Close();

  // Empty if the next piece is not there yet.
  std::optional<Piece> Pop();
  // Returns early if something changed since the last wait.
  void Wait(std::chrono::microseconds time_max);
  bool closed() const;

 private:
  // Unlocks `lock`.
  void WakeTasks(MutexLock& lock) LACUNA_REQUIRES(mutex_) LACUNA_UNCHECKED;
  bool HasReadyPieceLocked() const LACUNA_REQUIRES(mutex_);
  void NotifyLocked() LACUNA_REQUIRES(mutex_);

  const size_t bytes_max_;
  mutable Mutex mutex_;
  std::condition_variable change_;
  bool changed_ LACUNA_GUARDED_BY(mutex_) = false;
  std::map<uint64_t, std::deque<Piece>> parts_ LACUNA_GUARDED_BY(mutex_);  // none is empty
  uint64_t first_open_part_ LACUNA_GUARDED_BY(mutex_) = 0;
  size_t bytes_ LACUNA_GUARDED_BY(mutex_) = 0;
  std::multimap<uint64_t, duck::InterruptState> waiting_ LACUNA_GUARDED_BY(mutex_);  // by part
};

// Makes the connection's next query send its rows to `queue`. It asks `sent` once the query is
// planned. Given a tally, it tallies each piece, and leaves out those first rows. If they are
// others now, it fails as out of memory.
void CollectInto(duck::ClientContext& context, std::shared_ptr<ResultQueue> queue,
                 std::function<std::optional<RowTally>()> sent);

}  // namespace lacuna::query
