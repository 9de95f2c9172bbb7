#include "query/order/partitions.h"

#include <algorithm>
#include <ranges>
#include <utility>

namespace lacuna::query {
namespace {

// A shorter run does not hold its partition's later rows up for long.
constexpr size_t kPostponedRowsMin = 2048;

}  // namespace

// One thread's means of running the calls.
class Partitions::Worker {
 public:
  explicit Worker(const Partitions& all)
      : allocator_(all.allocator_),
        shape_(all.shape_),
        text_(allocator_),
        peers_(allocator_, duck::LogicalType::BOOLEAN) {}

  // Computes the partition's rows as far as the last of `own`, or all of them.
  void Advance(Partition& partition, const Run& own, bool whole) LACUNA_REQUIRES(partition.mutex) {
    // Otherwise this thread would give on results that another had failed to write.
    if (partition.failure) std::rethrow_exception(partition.failure);
    try {
      Take(partition, own, whole);
      if (partition.states.empty()) {
        for (const auto& call : shape_.calls) partition.states.push_back(call.kernel->NewState());
      }
      for (std::span left(taken_); !left.empty();) {
        const std::span<Run> tangled =
            left.first(shape_.looks_ahead ? left.size() : CountTangled(left));
        left = left.subspan(tangled.size());
        if (tangled.size() == 1) {
          RunInPlace(partition, tangled[0]);
        } else {
          RunMerged(partition, tangled);
        }
        for (const Run& run : tangled) partition.rows_done += run.end - run.begin;
      }
    } catch (...) {
      partition.failure = std::current_exception();
      throw;
    }
  }

  void RunCall(size_t call, WindowKernel::State& state, const Run& run, int64_t place) {
    shape_.calls[call].kernel->Run(state, StretchOf(call, run, place));
    OwnText(call, run);
  }

 private:
  // Leaves the runs in `taken_`, in the order of their first rows.
  void Take(Partition& partition, const Run& own, bool whole) {
    taken_.clear();
    MutexLock lock(partition.shard->mutex);
    for (Run& run : partition.waiting) {
      const auto is_due = [&](uint32_t row) {
        return run.keys().Compare(row, own.keys(), own.end - 1, 1) <= 0;
      };
      uint32_t end = run.end;
      if (!whole && !is_due(end - 1)) {
        if (!is_due(run.begin)) continue;
        end = *std::ranges::partition_point(std::views::iota(run.begin, run.end), is_due);
      }
      taken_.push_back({run.rows, std::exchange(run.begin, end), end});
    }
    std::erase_if(partition.waiting, [](const Run& run) { return run.begin == run.end; });
    lock.unlock();
    std::ranges::sort(taken_, [](const Run& one, const Run& other) {
      return Precedes(one, one.begin, other, other.begin);
    });
  }

  static bool Precedes(const Run& one, uint32_t row, const Run& other, uint32_t other_row) {
    const auto order = one.keys().Compare(row, other.keys(), other_row);
    return order != 0 ? order < 0 : one.rows->number < other.rows->number;
  }

  // How many of the first runs must be one stretch, as they interleave or may share peers.
  size_t CountTangled(std::span<const Run> runs) const {
    const Run* last = runs.data();
    size_t count = 1;
    for (const Run& next : runs.subspan(1)) {
      const bool is_clear =
          shape_.needs_peers ? last->keys().Compare(last->end - 1, next.keys(), next.begin, 1) < 0
                             : Precedes(*last, last->end - 1, next, next.begin);
      if (is_clear) break;
      if (Precedes(*last, last->end - 1, next, next.end - 1)) last = &next;
      ++count;
    }
    return count;
  }

  Stretch StretchOf(size_t call, const Block& block, size_t begin, size_t end, FlatValues results,
                    int64_t place) {
    const WindowShape::Call& own = shape_.calls[call];
    arguments_.clear();
    for (const size_t value : own.arguments) arguments_.push_back(block.values[value].From(begin));
    bool* is_peer = nullptr;
    if (own.kernel->needs_peers) {
      peers_.Reserve(end - begin);
      is_peer = peers_.From().As<bool>();
      block.keys.MarkPeers(begin, own.peer_keys, {is_peer, end - begin});
    }
    return {end - begin, arguments_, is_peer, results, &text_, place};
  }

  Stretch StretchOf(size_t call, const Run& run, int64_t place) {
    return StretchOf(call, run.rows->grouped.block, run.begin, run.end,
                     run.rows->results[call].From(run.begin), place);
  }

  static void OwnText(size_t call, const Run& run) {
    Column& results = run.rows->results[call];
    if (!results.is_text()) return;
    const MutexLock lock(run.rows->mutex_);
    results.OwnText(run.begin, run.end);
  }

  void RunInPlace(Partition& partition, const Run& run) LACUNA_REQUIRES(partition.mutex) {
    for (size_t call = 0; call < shape_.calls.size(); ++call) {
      if (!Postpone(call, partition.states[call], run, partition.rows_done))
        RunCall(call, *partition.states[call], run, partition.rows_done);
    }
  }

  // If only the run's last rows matter to later ones, it makes `state` anew from those, and leaves
  // the run to the thread that wants its results.
  bool Postpone(size_t call, std::unique_ptr<WindowKernel::State>& state, const Run& run,
                int64_t place) {
    const size_t rows = run.end - run.begin;
    if (rows < kPostponedRowsMin || shape_.looks_ahead) return false;
    const WindowKernel& kernel = *shape_.calls[call].kernel;
    const size_t needed =
        std::min(kernel.FirstRowStillNeeded(StretchOf(call, run, place)).value_or(0), rows - 1);
    if (needed < rows - (rows / 8)) return false;
    Column unread(allocator_, shape_.calls[call].type);
    unread.Prepare(rows - needed);
    auto old = std::exchange(state, kernel.NewState());
    kernel.Run(*state, StretchOf(call, run.rows->grouped.block, run.begin + needed, run.end,
                                 unread.From(), place + static_cast<int64_t>(needed)));
    const MutexLock lock(run.rows->mutex_);
    run.rows->postponed_.push_back({call, std::move(old), run.begin, run.end, place});
    return true;
  }

  void RunMerged(Partition& partition, std::span<Run> runs) LACUNA_REQUIRES(partition.mutex) {
    size_t count = 0;
    bool is_sorted = true;
    for (size_t i = 0; i < runs.size(); ++i) {
      count += runs[i].end - runs[i].begin;
      is_sorted = is_sorted &&
                  (i == 0 || Precedes(runs[i - 1], runs[i - 1].end - 1, runs[i], runs[i].begin));
    }
    if (!is_sorted) std::ranges::sort(runs, {}, [](const Run& run) { return run.rows->number; });
    Block merged(allocator_, shape_.block);
    merged.Reserve(count);
    for (const Run& run : runs) merged.AppendFrom(run.rows->grouped.block, run.begin, run.end);
    RowList places = AllRows(allocator_, count);
    if (!is_sorted) {
      merged.keys.Sort(places.rows());
      merged.Arrange(places.rows());
      places = Inverse(allocator_, places.rows());
    }
    for (size_t call = 0; call < shape_.calls.size(); ++call) {
      Column results(allocator_, shape_.calls[call].type);
      results.Prepare(count);
      shape_.calls[call].kernel->Run(
          *partition.states[call],
          StretchOf(call, merged, 0, count, results.From(), partition.rows_done));
      for (size_t done = 0; const Run& run : runs) {
        results.Gather(places.rows().subspan(done, run.end - run.begin),
                       run.rows->results[call].From(run.begin));
        OwnText(call, run);
        done += run.end - run.begin;
      }
    }
  }

  duck::Allocator& allocator_;
  const WindowShape& shape_;
  duck::ArenaAllocator text_;
  Column peers_;
  std::vector<FlatValues> arguments_;
  std::vector<Run> taken_;
};

void Partitions::Add(Rows& rows) {
  const GroupedBlock& grouped = rows.grouped;
  for (const WindowShape::Call& call : shape_.calls)
    rows.results.emplace_back(allocator_, call.type).Prepare(grouped.block.size());
  for (size_t group = 0; group < grouped.groups.size(); ++group) {
    Shard& shard = shards_[std::hash<std::string>()(grouped.groups[group]) % kShards];
    const MutexLock lock(shard.mutex);
    const auto [known, added] = shard.partitions.try_emplace(grouped.groups[group]);
    if (added) known->second.shard = &shard;
    known->second.waiting.push_back({&rows, grouped.starts[group], grouped.starts[group + 1]});
    rows.partitions_.push_back(&known->second);
    if (added) ++count_;
  }
  if (count_ > count_max_) throw duck::OutOfMemoryException("a window has too many partitions");
}

void Partitions::Compute(Rows& rows, bool whole) {
  Worker worker(*this);
  const auto run_of = [&](size_t group) {
    return Run{&rows, rows.grouped.starts[group], rows.grouped.starts[group + 1]};
  };
  std::vector<size_t> busy;
  for (size_t group = 0; group < rows.partitions_.size(); ++group) {
    Partition& partition = *rows.partitions_[group];
    if (partition.mutex.try_lock()) {
      const MutexLock lock(partition.mutex, std::adopt_lock);
      worker.Advance(partition, run_of(group), whole);
    } else {
      busy.push_back(group);
    }
  }
  for (const size_t group : busy) {
    Partition& partition = *rows.partitions_[group];
    const MutexLock lock(partition.mutex);
    worker.Advance(partition, run_of(group), whole);
  }
  MutexLock lock(rows.mutex_);
  const std::vector<Postponed> postponed = std::move(rows.postponed_);
  lock.unlock();
  for (const Postponed& one : postponed)
    worker.RunCall(one.call, *one.state, {&rows, one.begin, one.end}, one.place);
}

}  // namespace lacuna::query
