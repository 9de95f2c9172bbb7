#include "mirror/upkeep/errands.h"

#include <utility>

namespace lacuna::mirror {
namespace {

constexpr size_t kWaitingMax = 64;

}  // namespace

void Errands::Add(std::function<void()> errand) {
  const MutexLock lock(mutex_);
  if (waiting_.size() >= kWaitingMax) return;
  waiting_.push_back(std::move(errand));
  if (background_) thread_.Run([this] { RunOne(); });
}

bool Errands::Finish() {
  size_t done = 0;
  while (done < kWaitingMax && RunOne()) ++done;
  return done > 0;
}

bool Errands::RunOne() {
  const MutexLock running(running_mutex_);
  std::function<void()> errand;
  {
    const MutexLock lock(mutex_);
    if (waiting_.empty()) return false;
    errand = std::move(waiting_.front());
    waiting_.pop_front();
  }
  errand();
  return true;
}

}  // namespace lacuna::mirror
