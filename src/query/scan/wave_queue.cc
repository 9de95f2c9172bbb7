#include "query/scan/wave_queue.h"

#include <algorithm>
#include <chrono>
#include <iterator>
#include <thread>
#include <utility>

#include "base/clock.h"

namespace lacuna::query {
namespace {

// One to read, and two on their way, so that the link is busy while a fill is synced or started.
constexpr uint64_t kWavesStarted = 3;
constexpr uint64_t kWavesBeingRead = 2;
constexpr Duration kReleaseWaitMax = std::chrono::seconds(10);

}  // namespace

uint64_t WaveQueue::BytesOf(const RowGroup& row_group) const {
  std::vector<uint32_t> chunks;
  shape_.AppendChunks(row_group, chunks);
  uint64_t bytes = 0;
  for (const uint32_t chunk : chunks) bytes += row_group.file->footer->chunk_range(chunk).length;
  return bytes;
}

void WaveQueue::Add(std::vector<RowGroup> row_groups) {
  if (auto fill = query_.StartFillIfItFits(ListNeeds(shape_, row_groups))) {
    started_.push_back({std::make_shared<Wave>(std::move(row_groups), *std::move(fill))});
    return;
  }
  uint64_t bytes_max = 1;
  for (const RowGroup& row_group : row_groups) bytes_max = std::max(bytes_max, BytesOf(row_group));
  threads_max_ = std::max<uint64_t>(1, kWavesBeingRead * query_.series_fill_bytes() / bytes_max);
  std::ranges::move(row_groups, std::back_inserter(waiting_));
}

void WaveQueue::FinishLast() {
  if (last_) query_.FinishFill(std::exchange(last_, nullptr));
}

std::shared_ptr<const Wave> WaveQueue::Next() {
  FinishLast();
  StartAhead();
  if (started_.empty()) return std::make_shared<Wave>();
  std::shared_ptr<const Wave> wave = std::move(started_.front().wave);
  started_.pop_front();
  last_ = wave->fill;
  std::erase_if(given_, [](const auto& fill) { return fill.expired(); });
  given_.push_back(wave->fill);
  return wave;
}

void WaveQueue::StartAhead() {
  uint64_t bytes_max = query_.series_fill_bytes();
  while (!waiting_.empty()) {
    uint64_t bytes = BytesOf(waiting_.front());
    for (const Started& started : started_) bytes += started.bytes;
    const bool enough = started_.size() >= kWavesStarted || bytes > kWavesStarted * bytes_max;
    if (enough && !started_.empty()) return;
    const Status status = StartOne(bytes_max);
    if (status.ok()) continue;
    if (!IsOverBudget(status)) query_.Check(status);
    // The query's other fills have the room.
    if (!started_.empty()) return;
    if (bytes_max > BytesOf(waiting_.front())) {
      bytes_max /= 2;
    } else if (!AwaitRelease()) {
      query_.Check(status);
    }
  }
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
  LACUNA_ASSIGN(auto fill, query_.TryStartFill(ListNeeds(shape_, row_groups)));
  waiting_.erase(waiting_.begin(), waiting_.begin() + std::ssize(row_groups));
  started_.push_back({std::make_shared<Wave>(std::move(row_groups), std::move(fill)), bytes});
  return {};
}

// Whether the other threads were still reading an earlier wave, and have now finished one.
bool WaveQueue::AwaitRelease() {
  const Deadline give_up = After(kReleaseWaitMax);
  while (!given_.empty() && Clock::now() < give_up) {
    if (std::erase_if(given_, [](const auto& fill) { return fill.expired(); }) > 0) return true;
    query_.ThrowIfStopped();
    std::this_thread::sleep_for(std::chrono::milliseconds(2));
  }
  return false;
}

}  // namespace lacuna::query
