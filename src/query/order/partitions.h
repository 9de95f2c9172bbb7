// Computes a window's calls on blocks, by merging each partition's runs from all of them.
#pragma once

#include <array>
#include <atomic>
#include <boost/unordered/unordered_node_map.hpp>
#include <cstdint>
#include <exception>
#include <functional>
#include <memory>
#include <span>
#include <string>
#include <vector>

#include "base/mutex.h"
#include "query/order/block.h"
#include "query/order/kept_rows.h"

namespace lacuna::query {

struct WindowShape {
  struct Call {
    std::unique_ptr<WindowKernel> kernel;
    std::vector<size_t> arguments;  // places among a block's values
    size_t peer_keys = 0;           // how many of the order's keys are its own
    duck::LogicalType type;
  };

  BlockShape block;
  std::vector<Call> calls;
  bool looks_ahead = false;  // Some call does.
  bool needs_peers = false;
  bool feeds_answer = true;       // The answer may begin before the window has ended.
  std::function<void()> decline;  // See WindowInput.
  std::vector<bool> used;  // for each of the input's columns, whether anything above reads it
};

// Thread-safe.
class Partitions {
  struct Partition;
  // A call that is yet to be run on some rows, whose partition has gone on without it.
  struct Postponed {
    size_t call = 0;
    std::unique_ptr<WindowKernel::State> state;
    uint32_t begin = 0;
    uint32_t end = 0;
    int64_t place = 0;  // of the first in its partition
  };

 public:
  struct Rows {
    Rows(duck::Allocator& allocator, const WindowShape& shape, uint64_t place)
        : number(place), input(allocator, shape.used) {}

    uint64_t number;  // Of rows that tie, those of a lower number come first.
    KeptRows input;
    GroupedBlock grouped;
    std::vector<Column> results;  // by call, in the block's order

   private:
    friend class Partitions;
    std::vector<Partition*> partitions_;  // by group
    Mutex mutex_;                         // also for the text of the results
    std::vector<Postponed> postponed_ LACUNA_GUARDED_BY(mutex_);
  };

  // `shape` must outlive it.
  Partitions(duck::Allocator& allocator, const WindowShape& shape, uint64_t count_max)
      : allocator_(allocator), shape_(shape), count_max_(count_max) {}

  // `rows` must stay until it has been computed. With too many partitions, which the engine does
  // not count, it throws duck::OutOfMemoryException.
  void Add(Rows& rows);
  // Fills in its results. Every row that comes before one of its own in a partition must have been
  // added, and each that ties with one in the first key. With `whole`, all of its partitions have.
  void Compute(Rows& rows, bool whole);

 private:
  struct Run {
    Rows* rows = nullptr;
    uint32_t begin = 0;
    uint32_t end = 0;

    const KeyColumns& keys() const { return rows->grouped.block.keys; }
  };
  struct Shard;
  struct Partition {
    Shard* shard = nullptr;
    std::vector<Run> waiting;  // under the shard's mutex
    Mutex mutex;               // Taken first.
    std::vector<std::unique_ptr<WindowKernel::State>> states LACUNA_GUARDED_BY(mutex);
    int64_t rows_done LACUNA_GUARDED_BY(mutex) = 0;
    std::exception_ptr failure LACUNA_GUARDED_BY(mutex);
  };
  struct Shard {
    Mutex mutex;
    boost::unordered_node_map<std::string, Partition> partitions LACUNA_GUARDED_BY(mutex);
  };
  class Worker;
  static constexpr size_t kShards = 256;

  duck::Allocator& allocator_;
  const WindowShape& shape_;
  const uint64_t count_max_;
  std::atomic<uint64_t> count_ = 0;
  std::array<Shard, kShards> shards_;
};

}  // namespace lacuna::query
