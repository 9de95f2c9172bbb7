#include "fill/peer/loop.h"

#include <algorithm>

#include "base/parallel.h"

namespace lacuna::fill::peer {
namespace {

// The first piece of a batch waits for the last, and a second thread may be idle meanwhile.
constexpr uint64_t kBatchBytesMax = uint64_t{256} << 10U;
constexpr size_t kLinkThreadsMax = 4;
constexpr size_t kStoreThreadsMax = 8;

}  // namespace

// Storing takes as much processor time as the links do, so they get half of the cores.
size_t Loop::HelpersMax() { return std::clamp<size_t>(CoreCount() / 2, 1, kLinkThreadsMax) - 1; }

size_t Loop::StoreThreadsMax() { return std::clamp<size_t>(CoreCount(), 2, kStoreThreadsMax); }

void Loop::Run() {
  while (crew_.context().run_one() > 0) {
    if (rest_.load() == Duration() || crew_.helped()) continue;
    crew_.context().poll();
    MutexLock lock(mutex_);
    roused_.wait_for(lock.native(), rest_.load(),
                     [this]() LACUNA_REQUIRES(mutex_) { return std::exchange(rousing_, false); });
  }
}

void Loop::Rouse() {
  const MutexLock lock(mutex_);
  rousing_ = true;
  roused_.notify_one();
}

void Loop::StopWorkers() {
  origin_.Stop();
  store_.workers.Stop();
  store_first_.workers.Stop();
  serve_.workers.Stop();
}

void Loop::Gather(DiskQueue& queue, uint64_t bytes, Job job) {
  queue.gathered.push_back(std::move(job));
  queue.gathered_bytes += bytes;
  if (queue.gathered_bytes >= kBatchBytesMax) {
    Launch(queue);
  } else if (queue.gathered.size() == 1) {
    Post([this, &queue] { Launch(queue); });
  }
}

void Loop::Launch(DiskQueue& queue) {
  if (queue.gathered.empty()) return;
  queue.gathered_bytes = 0;
  queue.workers.Run([this, jobs = std::exchange(queue.gathered, {})] {
    std::vector<std::function<void()>> steps;
    steps.reserve(jobs.size());
    for (const Job& job : jobs) steps.push_back(job());
    Post([steps = std::move(steps)] {
      for (const auto& step : steps) step();
    });
  });
}

}  // namespace lacuna::fill::peer
