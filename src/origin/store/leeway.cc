#include "origin/store/leeway.h"

#include <algorithm>
#include <cmath>
#include <utility>

namespace lacuna::origin {
namespace {

constexpr Duration kStretch = std::chrono::milliseconds(200);
constexpr double kQuickSeconds = 0.03;
constexpr double kSlowSeconds = 0.3;
constexpr double kBurstSeconds = 0.005;
// The limit may rise meanwhile, as when a herd has ended.
constexpr Duration kWaitMax = std::chrono::milliseconds(50);

// Repair may have kUsableShare of the capacity, less kMargin times the others' traffic.
constexpr double kUsableShare = 0.9;
constexpr double kMargin = 1.25;
constexpr double kLeastShare = 1.0 / 16;
constexpr double kLeastShareAtFirst = 1.0 / 64;  // Until the first probe.
constexpr double kLeastBytesPerS = 1e6;
// Traffic below either of these is no reason to hold repair back.
constexpr double kNegligibleShare = 0.02;
constexpr double kNegligibleBytesPerS = 1e6;

// A repair that is held back would never find out that there is more capacity. So in the last two
// of every so many stretches it tries for kProbeGain times as much. Most herds are over by then.
constexpr int64_t kStretchesPerProbe = 25;
constexpr double kProbeGain = 1.5;
// How far the estimate falls, in one stretch, towards what an unhindered repair achieves.
constexpr double kFallShare = 0.25;

}  // namespace

// The first stretch of a burst also fills the sockets' buffers, so only what two in a row have
// achieved counts.
void Leeway::EndStretch(Lane& lane) {
  const Stretch& last = lane.last;
  const Stretch& current = lane.current;
  const double capacity = lane.capacity_bytes_per_s;
  const double sustained =
      static_cast<double>(std::min(last.bytes, current.bytes)) / Seconds(kStretch);
  if (sustained > capacity) {
    lane.capacity_bytes_per_s = sustained;
  } else if (last.has_repair && current.has_repair && !last.held_back && !current.held_back) {
    lane.capacity_bytes_per_s -= kFallShare * (capacity - sustained);
  }
  lane.shared_stretches = current.is_shared ? lane.shared_stretches + 1 : 0;
  lane.last = std::exchange(lane.current, {});
}

std::optional<double> Leeway::LimitLocked(const Lane& lane) const {
  const double others = std::max(quick_bytes_per_s_, slow_bytes_per_s_);
  const double capacity = lane.capacity_bytes_per_s;
  if (others < std::max(kNegligibleBytesPerS, kNegligibleShare * capacity)) return std::nullopt;
  const bool probes = lane.shared_stretches % kStretchesPerProbe >= kStretchesPerProbe - 2;
  const double left =
      probes ? (kProbeGain * capacity) - others : (kUsableShare * capacity) - (kMargin * others);
  const double least =
      capacity * (lane.shared_stretches < kStretchesPerProbe ? kLeastShareAtFirst : kLeastShare);
  return std::max({left, least, kLeastBytesPerS});
}

void Leeway::AdvanceLocked(Deadline now) {
  if (now <= now_) return;
  const double seconds = Seconds(now - std::exchange(now_, now));
  quick_bytes_per_s_ *= std::exp(-seconds / kQuickSeconds);
  slow_bytes_per_s_ *= std::exp(-seconds / kSlowSeconds);
  for (Lane& lane : lanes_) {
    const std::optional<double> limit = LimitLocked(lane);
    lane.owed_bytes =
        limit ? std::max(lane.owed_bytes - (*limit * seconds), -*limit * kBurstSeconds) : 0;
  }
  const int64_t stretch = now.time_since_epoch() / kStretch;
  for (int64_t passed = std::min<int64_t>(stretch - stretch_, 2); passed > 0; --passed) {
    std::ranges::for_each(lanes_, EndStretch);
  }
  stretch_ = stretch;
}

void Leeway::NoteOthers(uint64_t bytes, Deadline now) {
  const MutexLock lock(mutex_);
  AdvanceLocked(now);
  quick_bytes_per_s_ += static_cast<double>(bytes) / kQuickSeconds;
  slow_bytes_per_s_ += static_cast<double>(bytes) / kSlowSeconds;
  for (Lane& lane : lanes_) lane.current.bytes += bytes;
}

Leeway::Ticket Leeway::Reserve(Way way, uint64_t bytes, Deadline now) {
  const MutexLock lock(mutex_);
  AdvanceLocked(now);
  Lane& lane = lanes_.at(static_cast<size_t>(way));
  lane.current.bytes += bytes;
  lane.owed_bytes += static_cast<double>(bytes);
  return {way, std::exchange(lane.reserved_bytes, lane.reserved_bytes + bytes)};
}

Duration Leeway::TimeToWait(const Ticket& ticket, Deadline now) {
  const MutexLock lock(mutex_);
  AdvanceLocked(now);
  Lane& lane = lanes_.at(static_cast<size_t>(ticket.way));
  lane.current.has_repair = true;
  const std::optional<double> limit = LimitLocked(lane);
  if (!limit) return {};
  lane.current.is_shared = true;
  const double owed_before =
      lane.owed_bytes - static_cast<double>(lane.reserved_bytes - ticket.bytes_before);
  if (owed_before < 1) return {};
  lane.current.held_back = true;
  const std::chrono::duration<double> wait(owed_before / *limit);
  return std::min(kWaitMax, std::chrono::ceil<Duration>(wait));
}

}  // namespace lacuna::origin
