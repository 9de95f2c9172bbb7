// What the plan around a scan says about the rows that it needs, and the handing out of those.
#pragma once

#include <atomic>
#include <cstdint>
#include <functional>
#include <map>
#include <memory>
#include <optional>
#include <vector>

#include "base/mutex.h"
#include "duckdb/planner/filter/dynamic_filter.hpp"
#include "query/scan/probe.h"
#include "query/scan/watch.h"
#include "query/scan/wave_queue.h"

namespace lacuna::query {

// For a scan whose rows are thinned out by something that a probe can't evaluate, such as a join,
// on their way to a LIMIT or a top-N. It fetches in growing waves. Unless all that it could need
// is held, it runs on one thread, so that what it fetches does not depend on timing.
struct OnDemand {
  std::optional<SortKey> key;                         // for a top-N
  duck::shared_ptr<duck::DynamicFilterData> cut_off;  // where the top-N publishes its last key
};

// A later branch of a union, which stops at the last key that the earlier ones have left.
struct LaterScan {
  ScanShape shape;
  std::shared_ptr<const LaterScan> next;
  mutable std::atomic<std::optional<bool>> is_held;  // once an earlier one has looked
};

// A condition that is known only when the scan starts, given its shape so far. May give null.
using LateCondition = std::function<ExpressionPtr(duck::ClientContext&, const ScanShape&)>;

// The default asks for every row that passes the scan's own filters, in order.
struct ScanPlan {
  std::vector<Condition> conditions;
  std::vector<LateCondition> late_conditions;
  Watchers watchers;        // on which those depend
  std::vector<Goal> goals;  // if there are any, only the rows that some goal wants are needed
  std::optional<OnDemand> on_demand;
  // Each thread has its own last key, so this scan has only one unless all of those are held.
  std::shared_ptr<const LaterScan> later;
  bool in_union = false;     // so other branches move the last key of a top-N above it
  uint64_t unused_rows = 0;  // at the table's start, which an OFFSET passes over
  bool counts_only = false;  // no column's values are used
  bool any_order = false;
  // All the row groups, if they were known and their fill was started before execution.
  std::shared_ptr<const Wave> wave;
  // Instead, all the row groups, for an operator that fetches each as it reads it.
  std::shared_ptr<const Wave> unfetched;
  // All the row groups, if planning has sifted them and then found them too large for one fill.
  std::shared_ptr<const std::vector<RowGroup>> sifted;
  // Planning has checked the scan's size, and found its footers too many for one wave.
  bool many_waves = false;
};

// How many threads a scan can use, given its size and the memory that each takes.
size_t UsefulThreads(const QueryState& query, const ScanShape& shape,
                     std::span<const RowGroup> row_groups);

// Hands a scan's row groups to its threads, starting fills as it goes. Thread-safe.
class RowGroupFeed {
 public:
  struct Task {
    RowGroup row_group;
    std::shared_ptr<SharedFill> fill;
    uint64_t sequence = 0;
  };

  // May probe, and starts the first fill unless that is one of a series. `shape` and `plan` must
  // outlive the feed.
  RowGroupFeed(duck::ClientContext& context, const ScanShape& shape, const ScanPlan& plan);

  // May wait for chunks. Empty at the end.
  std::optional<Task> Next();
  size_t threads() const { return threads_; }

 private:
  void Adopt(std::shared_ptr<const Wave> wave) LACUNA_REQUIRES(mutex_);
  void Walk() LACUNA_REQUIRES(mutex_);
  bool NextWave() LACUNA_REQUIRES(mutex_);
  void ApplyCutOff(ScanShape& wanted) LACUNA_REQUIRES(mutex_);
  size_t NextArrival() LACUNA_REQUIRES(mutex_);

  duck::ClientContext& context_;
  QueryState& query_;
  const ScanShape& shape_;
  const ScanPlan& plan_;
  size_t threads_ = 1;

  Mutex mutex_;
  std::optional<TreeWalk> walk_ LACUNA_GUARDED_BY(mutex_);  // if there can be further waves
  bool has_walked_ LACUNA_GUARDED_BY(mutex_) = false;
  uint64_t wave_size_ LACUNA_GUARDED_BY(mutex_) = 1;
  WaveQueue waves_;  // Under mutex_, but for DoChores().
  std::shared_ptr<const Wave> wave_ LACUNA_GUARDED_BY(mutex_);
  size_t given_ LACUNA_GUARDED_BY(mutex_) = 0;  // of the wave's row groups
  uint64_t sequence_ LACUNA_GUARDED_BY(mutex_) = 0;
  // By (file in the fill, index), if the wave's row groups are taken as their chunks arrive.
  std::map<std::pair<size_t, uint32_t>, size_t> awaited_ LACUNA_GUARDED_BY(mutex_);
  std::vector<size_t> needing_nothing_ LACUNA_GUARDED_BY(mutex_);  // They then go first.
};

}  // namespace lacuna::query
