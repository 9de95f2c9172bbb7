#include "net/peer/loop.h"

#include <algorithm>

#include "base/parallel.h"

namespace lacuna::net {
namespace {

// The first piece of a batch waits for the last, and a second thread may be idle meanwhile.
constexpr uint64_t kBatchBytesMax = uint64_t{256} << 10U;
constexpr size_t kLinkThreadsMax = 4;
constexpr size_t kServeThreadsMax = 4;

}  // namespace

// Storing takes as much processor time as the links do, so they get half of the cores.
size_t PeerLoop::LinkThreadsMax() {
  return std::clamp<size_t>(CoreCount() / 2, 1, kLinkThreadsMax);
}

size_t PeerLoop::ServeThreadsMax() {
  return std::clamp<size_t>(CoreCount() / 4, 1, kServeThreadsMax);
}

void PeerLoop::StopWorkers() {
  origin_.Stop();
  intake_.Stop();
  small_intake_.Stop();
  serve_.Stop();
}

void PeerLoop::Gather(uint64_t bytes, Job job) {
  gathered_.push_back(std::move(job));
  gathered_bytes_ += bytes;
  if (gathered_bytes_ >= kBatchBytesMax) {
    Launch();
  } else if (gathered_.size() == 1) {
    Post([this] { Launch(); });
  }
}

void PeerLoop::Launch() {
  if (gathered_.empty()) return;
  gathered_bytes_ = 0;
  serve_.Run([this, jobs = std::exchange(gathered_, {})] {
    std::vector<std::function<void()>> steps;
    steps.reserve(jobs.size());
    for (const Job& job : jobs) steps.push_back(job());
    Post([steps = std::move(steps)] {
      for (const auto& step : steps) step();
    });
  });
}

}  // namespace lacuna::net
