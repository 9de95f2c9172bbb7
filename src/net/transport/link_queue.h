// Keeps a host's large downloads from building a queue on the machine's link, in which the answers
// to its small questions would wait.
//
// TCP sends until a queue overflows. So each large flow gets a receive window, and together they
// come to what the link carries in a round trip and a few milliseconds. Flows between hosts have
// one even where nobody asks small questions: a host's acknowledgements wait in its neighbours'
// queues, so it can't keep its own short unless they do.
// journal/small-queries-first.md has the measurements.
#pragma once

#include <atomic>
#include <cstdint>
#include <optional>

#include "base/clock.h"
#include "base/mutex.h"
#include "net/schedule/uplink.h"
#include "net/transport/socket.h"

namespace lacuna::net {

// Thread-safe.
class LinkQueue {
 public:
  static LinkQueue& OfProcess();

  // Small queries are likely until `end`.
  void KeepShortUntil(Deadline end) { short_until_ = end; }
  // When the newest of the running queries began. Downloads that are older make way for a moment.
  void MakeWayFor(Deadline began) { newest_query_ = began; }
  // Whether the origins are beyond an uplink, whose queue is then the one to keep short.
  void SetBehindUplink(bool behind) { behind_uplink_ = behind; }

  // What a large flow has lately done.
  struct Flow {
    uint64_t bytes = 0;
    Duration span{};  // in which they came
    Duration least_round_trip{};
    Duration round_trip{};  // with its queues
    bool between_hosts = false;
    Duration inbound_round_trip{};  // as measured on what arrives
  };
  // Gives the bytes that it may have under way, or nothing if it has no limit.
  std::optional<double> Report(const Flow& flow, Deadline now);
  // What a small flow has brought.
  void Count(uint64_t bytes) { small_bytes_ += bytes; }

 private:
  struct Period {
    Deadline began;
    double bytes = 0;
    double byte_seconds_queued = 0;
    Duration flow_time{};
  };

  std::optional<double> WindowFor(const Flow& flow, Deadline now) const LACUNA_REQUIRES(mutex_);
  void EndPeriod(Deadline now) LACUNA_REQUIRES(mutex_);

  std::atomic<Deadline> short_until_ = Deadline::min();
  std::atomic<Deadline> newest_query_ = Deadline::min();
  std::atomic<bool> behind_uplink_ = false;
  std::atomic<uint64_t> small_bytes_ = 0;
  Mutex mutex_;
  Uplink uplink_ LACUNA_GUARDED_BY(mutex_);
  Deadline busy_since_ LACUNA_GUARDED_BY(mutex_);
  Period period_ LACUNA_GUARDED_BY(mutex_);
  double flows_ LACUNA_GUARDED_BY(mutex_) = 1;
  double rate_ LACUNA_GUARDED_BY(mutex_) = 0;       // A moving average, in bytes a second.
  double best_rate_ LACUNA_GUARDED_BY(mutex_) = 0;  // Since the link was last idle.
  // What queues other than this link's add to a round trip.
  double others_seconds_ LACUNA_GUARDED_BY(mutex_) = 0;
};

// What arrives on a TCP connection. Not thread-safe.
class Inflow {
 public:
  explicit Inflow(const Socket& socket) : socket_(socket) {}

  void SetBetweenHosts() { between_hosts_ = true; }
  // What comes next is another reply, which may be small.
  void Restart() { total_bytes_ = 0; }
  // Whether it is too long for a small query, with `expected` more bytes.
  bool IsLarge(uint64_t expected) const;
  // `expected` more are known to be on their way.
  void Received(size_t bytes, uint64_t expected);

 private:
  void Limit(std::optional<double> window_bytes);

  const Socket& socket_;
  bool between_hosts_ = false;
  uint64_t total_bytes_ = 0;
  uint64_t unreported_bytes_ = 0;
  Deadline reported_at_;
  bool limited_ = false;
};

}  // namespace lacuna::net
