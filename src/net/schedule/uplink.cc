#include "net/schedule/uplink.h"

#include <algorithm>
#include <utility>

namespace lacuna::net {
namespace {

using namespace std::chrono_literals;

// The queue that is allowed: this part of the round trip, or the least that can be measured.
constexpr double kQueuePart = 0.15;
constexpr double kQueueSecondsMin = 0.008;
constexpr Duration kPeriodMin = 40ms;
constexpr Duration kForgottenAfter = 1s;
// The site's own queue is gone within the first of these, and before windows are at their least.
constexpr double kYieldingSecondsMax = 1.5;
constexpr int kNarrowestPeriodsMax = 3;
constexpr double kForgivenPart = 0.1;  // of the time in which the queue is short
constexpr Duration kUnpacedFor = 60s;
constexpr double kWindowBytesMin = 16 << 10;
// A window is at most this many times what the mean flow uses, since some flows are just starting.
constexpr double kWindowSurplusMax = 1.5;
constexpr int kIdlePeriodsToWiden = 2;
constexpr int kIdlePeriodsToOpen = 8;
constexpr double kWidening = 1.25;

double AllowedQueue(double least_seconds) {
  return std::max(kQueueSecondsMin, kQueuePart * least_seconds);
}

}  // namespace

std::optional<double> Uplink::Report(const Flow& flow, Deadline now) {
  const bool begins = now - std::exchange(reported_at_, now) > kForgottenAfter;
  if (unpaced_until_) {
    // Only before a download has built a queue of its own can it see that the other has gone.
    const double least = Seconds(flow.least_round_trip);
    const bool gone = begins && Seconds(flow.round_trip) - least < AllowedQueue(least);
    if (now < *unpaced_until_ || !gone) return std::nullopt;
  }
  if (begins) {
    *this = {};
    period_.began = now;
  }
  reported_at_ = now;
  const Duration length = std::max(kPeriodMin, flow.least_round_trip);
  const auto bytes = static_cast<double>(flow.bytes);
  period_.bytes += bytes;
  period_.flow_seconds += Seconds(std::min(flow.span, length));
  period_.byte_seconds += bytes * Seconds(std::max(flow.round_trip, flow.least_round_trip));
  period_.byte_seconds_least += bytes * Seconds(flow.least_round_trip);
  if (now - period_.began >= length && period_.bytes > 0) EndPeriod(now);
  return window_bytes_;
}

void Uplink::EndPeriod(Deadline now) {
  const Period period = std::exchange(period_, {.began = now});
  const double seconds = period.byte_seconds / period.bytes;
  const double least = period.byte_seconds_least / period.bytes;
  const double allowed = AllowedQueue(least);
  const double queued = seconds - least;
  const double weight = queued > 1.5 * allowed ? 1 : -kForgivenPart;
  long_seconds_ = std::max(0.0, long_seconds_ + (weight * Seconds(now - period.began)));
  if (window_bytes_ == kWindowBytesMin && queued > allowed) ++narrowest_periods_;
  if (long_seconds_ > kYieldingSecondsMax || narrowest_periods_ > kNarrowestPeriodsMax) {
    unpaced_until_ = now + kUnpacedFor;
    window_bytes_.reset();
    return;
  }

  idle_periods_ = queued < allowed / 4 ? idle_periods_ + 1 : 0;
  if (idle_periods_ >= kIdlePeriodsToOpen) window_bytes_.reset();
  if (!window_bytes_ && queued <= allowed) return;
  const double used = kWindowSurplusMax * period.bytes / period.flow_seconds * seconds;
  const double window = window_bytes_.value_or(used);
  // A change shows only two periods later, so each makes up half of the difference.
  const double change = idle_periods_ >= kIdlePeriodsToWiden
                            ? kWidening
                            : 1 + ((allowed - queued) / std::max(seconds, least + allowed) / 2);
  window_bytes_ =
      std::max(kWindowBytesMin, (queued > allowed ? std::min(window, used) : window) * change);
}

}  // namespace lacuna::net
