#include "net/transport/link_queue.h"

#include <netinet/in.h>
#include <netinet/tcp.h>
#include <sys/socket.h>

#include <algorithm>
#include <cmath>
#include <utility>

#include "net/transport/round_trip.h"

namespace lacuna::net {
namespace {

using namespace std::chrono_literals;

// A small query's reply is over before it counts as large.
constexpr uint64_t kSmallFlowBytes = 2 << 20;
// A flow from further away needs a window far larger than any queue that it could be spared.
constexpr Duration kRoundTripMax = 5ms;
// Below this a window is only a few packets, and wastes some of the link.
constexpr double kSmoothWindowBytes = 48 << 10;
// On a slower link, windows of that size would allow a long queue anyway.
constexpr double kNeighbourlyRateMin = 25e6;
constexpr int kWindowBytesMin = 16 << 10;
constexpr int kWindowSegmentsMin = 3;
constexpr int kNoWindowBytes = 1 << 30;

constexpr Duration kReportInterval = 2ms;
constexpr Duration kPeriod = 40ms;
// The link's rate is learnt without windows, and a short download never has any.
constexpr Duration kOpenAtFirst = 3 * kPeriod;
constexpr double kAveragedSeconds = 0.2;

// The queue that is allowed: for the neighbours' sake, while small queries are likely, and while
// one has just begun.
constexpr double kQueueSeconds = 0.008;
constexpr double kShortQueueSeconds = 0.004;
constexpr double kMakingWayQueueSeconds = 0.001;
constexpr Duration kMakingWayMax = 100ms;

// Below this part of its best rate the link has no queue, so any delay is in others.
// A host that expects small queries gives up more before it believes that.
constexpr double kFullShare = 0.95;
constexpr double kShortFullShare = 0.92;
constexpr double kOthersWeight = 0.25;  // of one period's measurement
constexpr double kOthersHalfLifeSeconds = 1;

// A download sends nothing, so the usual measure never sees its queues.
Duration InboundRoundTrip(const Socket& socket) {
  tcp_info info{};
  socklen_t size = sizeof info;
  ::getsockopt(socket.fd(), IPPROTO_TCP, TCP_INFO, &info, &size);
  return std::chrono::microseconds(info.tcpi_rcv_rtt);
}

}  // namespace

LinkQueue& LinkQueue::OfProcess() {
  static auto* const queue = new LinkQueue;  // NOLINT(*-owning-memory): threads outlive main()
  return *queue;
}

std::optional<double> LinkQueue::Report(const Flow& flow, Deadline now) {
  const MutexLock lock(mutex_);
  if (now - period_.began >= kPeriod) EndPeriod(now);
  const auto bytes = static_cast<double>(flow.bytes);
  period_.bytes += bytes;
  period_.byte_seconds_queued += bytes * Seconds(flow.round_trip - flow.least_round_trip);
  period_.flow_time += std::min(flow.span, kPeriod / 2);
  const std::optional<double> own = WindowFor(flow, now);
  if (!behind_uplink_ || flow.between_hosts) return own;
  const std::optional<double> shared =
      uplink_.Report({flow.bytes, flow.span, flow.least_round_trip, flow.inbound_round_trip}, now);
  return !own || (shared && *shared < *own) ? shared : own;
}

std::optional<double> LinkQueue::WindowFor(const Flow& flow, Deadline now) const {
  if (now - busy_since_ < kOpenAtFirst || flow.least_round_trip > kRoundTripMax)
    return std::nullopt;

  const auto window = [&](double queue_seconds) LACUNA_REQUIRES(mutex_) {
    return best_rate_ / flows_ * (Seconds(flow.least_round_trip) + others_seconds_ + queue_seconds);
  };
  const Deadline query = newest_query_;
  if (query > busy_since_ && now < query + kMakingWayMax) return window(kMakingWayQueueSeconds);
  if (now < short_until_.load()) return window(kShortQueueSeconds);
  if (!flow.between_hosts || best_rate_ < kNeighbourlyRateMin) return std::nullopt;
  return std::max(window(kQueueSeconds), kSmoothWindowBytes);
}

void LinkQueue::EndPeriod(Deadline now) {
  const Period period = std::exchange(period_, {.began = now});
  const double seconds = Seconds(now - period.began);
  const double rate = (period.bytes + static_cast<double>(small_bytes_.exchange(0))) / seconds;
  if (seconds > kAveragedSeconds) {
    busy_since_ = now;
    others_seconds_ = HUGE_VAL;
    return;
  }
  flows_ = std::max(1.0, (flows_ + (Seconds(period.flow_time) / seconds)) / 2);
  const double age = Seconds(now - busy_since_);
  rate_ += (rate - rate_) * seconds / std::min(age, kAveragedSeconds);
  // A young average is no record: a limited link lets a burst through at first.
  best_rate_ = age < 2 * kAveragedSeconds ? rate_ : std::max(rate_, best_rate_);

  const double queued = std::max(0.0, period.byte_seconds_queued / std::max(period.bytes, 1.0));
  const double full = best_rate_ * (now < short_until_.load() ? kShortFullShare : kFullShare);
  if (std::max(rate, rate_) < full) {
    others_seconds_ += kOthersWeight * (queued - others_seconds_);
  } else {
    others_seconds_ =
        std::min(queued, others_seconds_ * std::exp2(-seconds / kOthersHalfLifeSeconds));
  }
}

bool Inflow::IsLarge(uint64_t expected) const { return total_bytes_ + expected > kSmallFlowBytes; }

void Inflow::Received(size_t bytes, uint64_t expected) {
  total_bytes_ += bytes;
  if (!IsLarge(expected)) {
    LinkQueue::OfProcess().Count(bytes);
    // Until a reply has said how long it is, it may be another large one.
    if (expected > 0) Limit(std::nullopt);
    return;
  }
  unreported_bytes_ += bytes;
  const Deadline now = Clock::now();
  if (now - reported_at_ < kReportInterval) return;
  const RoundTrips round_trips = RoundTripsOf(socket_);
  Limit(LinkQueue::OfProcess().Report({.bytes = std::exchange(unreported_bytes_, 0),
                                       .span = now - std::exchange(reported_at_, now),
                                       .least_round_trip = round_trips.least,
                                       .round_trip = round_trips.recent,
                                       .between_hosts = between_hosts_,
                                       .inbound_round_trip = InboundRoundTrip(socket_)},
                                      now));
}

// Best effort. The kernel moves the clamp whenever it grows a buffer, so it is set again and again.
void Inflow::Limit(std::optional<double> window_bytes) {
  if (!std::exchange(limited_, window_bytes.has_value()) && !window_bytes) return;
  int segment = 0;
  socklen_t size = sizeof segment;
  ::getsockopt(socket_.fd(), IPPROTO_TCP, TCP_MAXSEG, &segment, &size);
  const auto bytes = static_cast<int>(
      std::clamp<double>(window_bytes.value_or(kNoWindowBytes),
                         std::max(kWindowBytesMin, kWindowSegmentsMin * segment), kNoWindowBytes));
  ::setsockopt(socket_.fd(), IPPROTO_TCP, TCP_WINDOW_CLAMP, &bytes, sizeof bytes);
}

}  // namespace lacuna::net
