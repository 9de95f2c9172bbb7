// Simulated machines, joined by links of limited speed. Time moves in steps of one link delay.
//
// In each step every machine first runs its events, and then sends. A machine touches only its own
// state, and what it sends arrives in a later step, so machines run side by side on many threads
// and the outcome does not depend on how many.
#pragma once

#include <array>
#include <atomic>
#include <cstdint>
#include <deque>
#include <functional>
#include <list>
#include <memory>
#include <vector>

#include "base/clock.h"

namespace lacuna::sim::herd {

using Action = std::function<void()>;

inline Duration DurationOf(double seconds) {
  return std::chrono::duration_cast<Duration>(std::chrono::duration<double>(seconds));
}

class Machine;
class Network;

// A link that connections share on their way in. As TCP does, it gives each that wants more an
// equal share of what the others leave. It goes by the last step, so what comes in excess queues.
class Funnel {
 public:
  // `queue` is what it adds to the delay when it is full.
  Funnel(double bytes_per_second, double step_bytes, Duration queue)
      : bytes_per_second_(bytes_per_second),
        step_bytes_(step_bytes),
        queue_(queue),
        level_(step_bytes) {}

  // Senders call these side by side.
  void TakeMessages(uint64_t bytes) { free_bytes_.fetch_add(bytes, std::memory_order_relaxed); }
  void TakeBulk(double allowed, uint64_t bytes);
  // The most that one connection may bring in a step.
  double level() const { return level_; }
  Duration wait() const { return wait_; }

  // Once a step, while nobody sends.
  void Share();
  void Shut() { level_ = 0; }
  uint64_t bulk_bytes() const { return bulk_bytes_; }

 private:
  const double bytes_per_second_;
  const double step_bytes_;
  const Duration queue_;
  double level_;
  Duration wait_{};
  std::atomic<uint32_t> free_bytes_ = 0;  // Of connections that stayed under the level.
  std::atomic<uint32_t> flows_ = 0;       // All in the low half, those at the level in the high.
  std::atomic<uint64_t> bulk_bytes_ = 0;
  double backlog_bytes_ = 0;
  double use_ = 0;  // A moving average.
};

// Machines that are far from all others, and share the link that brings them what those send.
struct Site {
  Site(Duration one_way, double bytes_per_second, double step_bytes, Duration queue)
      : delay(one_way), uplink(bytes_per_second, step_bytes, queue) {}

  Duration delay;  // One way.
  Funnel uplink;
};

// One direction of a TCP connection. It belongs to the sender, except for heard_at() and
// bulk_bytes().
class Pipe : public std::enable_shared_from_this<Pipe> {
 public:
  struct Bulk {
    uint64_t bytes = 0;
    uint32_t tag = 0;
    Action on_arrival;
    Action on_sent;  // On the sender.
  };

  Pipe(Machine& from, Machine& to) : from_(from), to_(to) {}

  // A small message, which overtakes bulk.
  void Say(uint64_t bytes, Action on_arrival);
  void Send(Bulk bulk);
  void Drop(uint32_t tag);
  void Clear() { bulk_.clear(); }

  Machine& to() const { return to_; }
  Deadline heard_at() const { return heard_at_; }
  uint64_t bulk_bytes() const { return bulk_bytes_; }

 private:
  friend class Machine;

  void Activate();
  // The site whose uplink it enters, or null.
  Site* entered() const;
  // The most that it may send in this step.
  double Allowance();

  Machine& from_;
  Machine& to_;
  std::vector<Bulk> small_;
  std::vector<Bulk> bulk_;
  bool active_ = false;
  Deadline heard_at_;
  uint64_t bulk_bytes_ = 0;
  Deadline last_arrival_;
  // TCP's slow start, which matters only between sites.
  double window_bytes_ = 0;
  double unacknowledged_bytes_ = 0;
  std::vector<std::pair<Deadline, double>> acknowledgements_;  // To come, in order.
};

class Machine {
 public:
  Machine(Network& network, uint32_t number, double bytes_per_second, double cores, Site* site);
  Machine(const Machine&) = delete;
  Machine& operator=(const Machine&) = delete;
  ~Machine();

  Deadline now() const;
  void At(Deadline when, Action action);
  // Runs `then` once the processors have done this much more work.
  void Work(double seconds, Action then);
  // It does nothing more, and takes no more bytes.
  void Freeze() { frozen_ = true; }

  // With no queue on the way.
  Duration DelayTo(const Machine& other) const;
  bool far() const { return site_ != nullptr; }
  double bytes_per_second() const { return bytes_per_second_; }
  uint64_t bulk_bytes_sent() const { return bulk_bytes_sent_; }

 private:
  friend class Network;
  friend class Pipe;

  struct Event {
    Deadline when;
    uint64_t order = 0;
    Action action;
    bool operator<(const Event& other) const {
      return std::pair(when, order) > std::pair(other.when, other.order);
    }
  };

  void RunEvents();
  void ShareUplink();
  void Move(Pipe& pipe, double bytes);
  void Post(Pipe& pipe, Action action);

  Network& network_;
  const uint32_t number_;
  const double bytes_per_second_;
  const double cores_;
  Site* const site_;
  bool frozen_ = false;

  Funnel downlink_;
  double uplink_use_ = 0;  // A moving average.
  std::vector<std::shared_ptr<Pipe>> sending_;
  std::vector<Event> events_;  // A heap.
  uint64_t events_made_ = 0;
  Deadline busy_until_;
  uint64_t bulk_bytes_sent_ = 0;
};

// TCP's round trip and then TLS's, with its processor time. `then` runs on the sender of `up`.
void Handshake(const std::shared_ptr<Pipe>& up, const std::shared_ptr<Pipe>& down, Action then);

class Network {
 public:
  struct Options {
    Duration delay;  // One way.
    Duration queue;  // What a full link adds to that.
    double framing;  // Bytes on the wire for each byte of data.
    size_t threads;
  };

  explicit Network(Options options) : options_(options) {}

  Machine& Add(double bytes_per_second, double cores, Site* site = nullptr);
  Site& AddSite(Duration delay, double bytes_per_second, Duration queue);
  // `done` is asked between steps.
  void Run(const std::function<bool()>& done);
  Deadline now() const { return now_; }

 private:
  friend class Machine;
  static constexpr size_t kShards = 64;

  struct Letter {
    Machine* to;
    Deadline when;
    Action action;
  };

  double StepBytes(double bytes_per_second) const;
  void Receive(size_t shard);
  void Send(size_t shard);

  const Options options_;
  Deadline now_;
  std::array<std::deque<Machine>, kShards> machines_;
  std::list<Site> sites_;
  uint32_t machine_count_ = 0;
  std::array<std::array<std::vector<Letter>, kShards>, kShards> mail_;  // From, to.
};

}  // namespace lacuna::sim::herd
