#include "origin/store/pulse.h"

#include <algorithm>
#include <utility>

#include "base/text.h"

namespace lacuna::origin {
namespace {

constexpr int kFailuresMax = 2;
constexpr Duration kHiccupMax = std::chrono::seconds(2);  // Any busy disk has one now and then.

Error Sick(std::string_view what) {
  return Fail(Code::kUnavailable, Reason::kDiskError,
              "its disk takes no writes ({}); mend the disk, or start it on another", what);
}

}  // namespace

Status Pulse::Write() {
  LACUNA_ASSIGN(const auto file, file_system_.Open(path_, OpenMode::kCreate));
  LACUNA_TRY(file->Write(0, "pulse\n"));
  return file->Sync();
}

void Pulse::Beat() {
  MutexLock lock(mutex_);
  const Deadline began = Clock::now();
  beating_since_ = began;
  lock.unlock();
  Status written = Write();
  lock.lock();
  beating_since_.reset();
  times_ = {times_[1], times_[2], Clock::now() - began};
  const bool failed = !written && written.error().code != Code::kNoSpace;
  failures_ = failed ? std::min(failures_ + 1, kFailuresMax) : 0;
  last_ = std::move(written);
}

Duration Pulse::sync_time() const {
  const MutexLock lock(mutex_);
  const Duration running = beating_since_ ? Clock::now() - *beating_since_ : Duration();
  return std::max(std::min({std::max(times_[0], running), times_[1], times_[2]}),
                  running - kHiccupMax);
}

Status Pulse::health(Duration stuck_after) const {
  const MutexLock lock(mutex_);
  if (failures_ == kFailuresMax) return Sick(last_.error().message);
  if (beating_since_ && Clock::now() - *beating_since_ >= stuck_after) {
    return Sick(std::format("one has waited for over {}", FormatDuration(stuck_after)));
  }
  return {};
}

}  // namespace lacuna::origin
