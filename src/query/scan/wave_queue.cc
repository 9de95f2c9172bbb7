#include "query/scan/wave_queue.h"

#include <algorithm>
#include <chrono>
#include <iterator>
#include <thread>
#include <utility>

#include "base/clock.h"

namespace lacuna::query {
namespace {

// So that the link is busy while a fill is started.
constexpr uint64_t kWavesAhead = 2;
constexpr uint64_t kWavesBeingRead = 2;
constexpr size_t kChoreThreads = 2;
// A thread that lags keeps its wave on the disk. Without a limit, the others' waves would then
// push out what the host holds for other queries.
constexpr uint64_t kWavesOnDiskMax = 5;
constexpr Duration kLagWaitMax = std::chrono::seconds(2);
constexpr Duration kReleaseWaitMax = std::chrono::seconds(10);

}  // namespace

uint64_t WaveQueue::BytesOf(const RowGroup& row_group) const {
  uint64_t bytes = 0;
  for (const RowGroup& stored : row_group.stored()) {
    if (stored.ruled_out || !stored.file) continue;
    std::vector<uint32_t> chunks;
    shape_.AppendChunks(stored, chunks);
    // A wave also keeps its files' footers, and records of its chunks. Where chunks are tiny, those
    // take most of its room.
    const format::Footer& footer = *stored.file->footer;
    const uint64_t excerpt_bytes = footer.whole() ? 0 : footer.excerpt_bytes().size();
    bytes += (footer.size() + excerpt_bytes) / footer.row_group_count();
    for (const uint32_t chunk : chunks) bytes += footer.chunk_range(chunk).length;
  }
  return bytes;
}

void WaveQueue::Add(std::vector<RowGroup> row_groups) {
  if (auto fill = query_.StartFillIfItFits(ListNeedsToAwait(query_, shape_, row_groups))) {
    const MutexLock starting(starting_);
    ForgetReleased();
    on_disk_.emplace_back(*fill);
    const MutexLock lock(mutex_);
    started_.push_back({std::make_shared<Wave>(std::move(row_groups), *std::move(fill))});
    return;
  }
  ReleaseEarlyFills(query_, row_groups);
  uint64_t bytes_max = 1;
  for (const RowGroup& row_group : row_groups) bytes_max = std::max(bytes_max, BytesOf(row_group));
  threads_max_ = std::max<uint64_t>(1, kWavesBeingRead * query_.series_fill_bytes() / bytes_max);
  if (threads_max_ > 1) threads_max_ += kChoreThreads;
  const MutexLock starting(starting_);
  std::ranges::move(row_groups, std::back_inserter(waiting_));
}

bool WaveQueue::HasStarted() {
  const MutexLock lock(mutex_);
  return !started_.empty();
}

bool WaveQueue::empty() {
  if (HasStarted()) return false;
  const MutexLock starting(starting_);
  return waiting_.empty() && !HasStarted();
}

std::shared_ptr<const Wave> WaveQueue::Next() {
  if (!HasStarted()) {
    const MutexLock starting(starting_);
    StartFirst();
  }
  const MutexLock lock(mutex_);
  if (started_.empty()) return std::make_shared<Wave>();
  std::shared_ptr<const Wave> wave = std::move(started_.front().wave);
  started_.pop_front();
  if (wave->fill) unfinished_.push_back(wave->fill);
  return wave;
}

void WaveQueue::DoChores() {
  if (query_.series_fill_bytes() == 0) return;
  FinishOne(1);
  if (starting_ahead_.exchange(true)) return;
  // Threads that find another at it start nothing, so one for each call would use up the lead.
  for (uint64_t started = 0; started <= kWavesAhead && StartAhead();) ++started;
  starting_ahead_ = false;
}

void WaveQueue::FinishAll() {
  while (FinishOne(0)) {
  }
}

bool WaveQueue::FinishOne(size_t waves_left) {
  MutexLock lock(mutex_);
  if (unfinished_.size() <= waves_left) return false;
  const std::shared_ptr<SharedFill> fill = std::move(unfinished_.front());
  unfinished_.pop_front();
  lock.unlock();
  query_.FinishFill(fill);
  return true;
}

bool WaveQueue::ForgetReleased() {
  return std::erase_if(on_disk_, [](const auto& fill) { return fill.expired(); }) > 0;
}

bool WaveQueue::HasShareLeft() {
  ForgetReleased();
  const uint64_t bytes =
      query_.SeriesBytesOnDisk() + std::max(query_.series_fill_bytes(), BytesOf(waiting_.front()));
  return on_disk_.empty() || bytes <= kWavesOnDiskMax * query_.series_fill_bytes();
}

void WaveQueue::StartFirst() {
  // A thread may also hold its wave until this one goes on, so one vain wait ends all waiting.
  while (waits_for_laggards_ && !waiting_.empty() && !HasStarted() && !HasShareLeft()) {
    waits_for_laggards_ = FinishOne(0) || AwaitRelease(kLagWaitMax);
  }
  // Or else the next wave would wait for the room of one that only this queue can let go of.
  if (tight_bytes_max_) FinishAll();
  while (!waiting_.empty() && !HasStarted()) {
    const uint64_t bytes_max = tight_bytes_max_.value_or(query_.series_fill_bytes());
    const Status status = StartOne(bytes_max);
    // Otherwise the query's other fills, or its spill, have the room.
    if (status.ok() || FinishOne(0)) continue;
    if (bytes_max > BytesOf(waiting_.front())) {
      tight_bytes_max_ = bytes_max / 2;
    } else if (!AwaitRelease(kReleaseWaitMax)) {
      query_.Check(status);
    }
  }
}

// It starts one at most, since Next may be waiting for that.
bool WaveQueue::StartAhead() {
  const MutexLock starting(starting_);
  if (waiting_.empty() || tight_bytes_max_ || !HasShareLeft()) return false;
  const uint64_t bytes_max = query_.series_fill_bytes();
  uint64_t bytes = BytesOf(waiting_.front());
  {
    const MutexLock lock(mutex_);
    for (const Started& started : started_) bytes += started.bytes;
    if (started_.size() >= kWavesAhead || bytes > kWavesAhead * bytes_max) return false;
  }
  return StartOne(bytes_max).ok();
}

Status WaveQueue::StartOne(uint64_t bytes_max) {
  std::vector<RowGroup> row_groups;
  uint64_t bytes = 0;
  for (const RowGroup& row_group : waiting_) {
    const uint64_t more = BytesOf(row_group);
    if (!row_groups.empty() && bytes + more > bytes_max) break;
    bytes += more;
    row_groups.push_back(row_group);
  }
  auto outcome = query_.TryStartFill(ListNeeds(shape_, row_groups), bytes);
  if (IsOverBudget(outcome.status())) {
    tight_bytes_max_ = bytes_max;
    return outcome.status();
  }
  query_.Check(outcome.status());
  std::shared_ptr<SharedFill> fill = *std::move(outcome);
  waiting_.erase(waiting_.begin(), waiting_.begin() + std::ssize(row_groups));
  on_disk_.emplace_back(fill);
  const MutexLock lock(mutex_);
  started_.push_back({std::make_shared<Wave>(std::move(row_groups), std::move(fill)), bytes});
  return {};
}

// Whether the other threads were still reading an earlier wave, and have now finished one.
bool WaveQueue::AwaitRelease(Duration wait_max) {
  const Deadline give_up = After(wait_max);
  while (!on_disk_.empty() && Clock::now() < give_up) {
    if (ForgetReleased()) return true;
    query_.ThrowIfStopped();
    std::this_thread::sleep_for(std::chrono::microseconds(500));
  }
  return false;
}

}  // namespace lacuna::query
