#include "sim/herd/network.h"

#include <algorithm>
#include <barrier>
#include <thread>
#include <utility>

namespace lacuna::sim::herd {
namespace {

constexpr uint64_t kPacketHeaderBytes = 90;
constexpr uint32_t kLevelledFlow = 1U << 16U;
// How quickly a link's queue follows its use, and a receiver's backlog drains, in steps.
constexpr double kSettleSteps = 16;

// Queues stand only on a link that is nearly full.
Duration QueueWait(Duration full, double use) {
  return DurationOf(Seconds(full) * std::clamp((use - 0.9) * 10, 0.0, 1.0));
}

}  // namespace

void Pipe::Say(uint64_t bytes, Action on_arrival) {
  small_.push_back({.bytes = bytes, .on_arrival = std::move(on_arrival)});
  Activate();
}

void Pipe::Send(Bulk bulk) {
  bulk_.push_back(std::move(bulk));
  Activate();
}

void Pipe::Drop(uint32_t tag) {
  std::erase_if(bulk_, [&](const Bulk& bulk) { return bulk.tag == tag; });
}

void Pipe::Activate() {
  if (!std::exchange(active_, true)) from_.sending_.push_back(shared_from_this());
}

Machine::Machine(Network& network, uint32_t number, double bytes_per_second, double cores)
    : network_(network),
      number_(number),
      bytes_per_second_(bytes_per_second),
      cores_(cores),
      level_(StepBytes()) {}

// What waits in a pipe may be all that keeps the pipe alive.
Machine::~Machine() {
  for (const auto& pipe : sending_) {
    pipe->small_.clear();
    pipe->bulk_.clear();
  }
}

Deadline Machine::now() const { return network_.now_; }

double Machine::StepBytes() const {
  return bytes_per_second_ * Seconds(network_.options_.delay) / network_.options_.framing;
}

void Machine::At(Deadline when, Action action) {
  events_.push_back({when, ++events_made_, std::move(action)});
  std::push_heap(events_.begin(), events_.end());
}

void Machine::Work(double seconds, Action then) {
  busy_until_ = std::max(busy_until_, now()) + DurationOf(seconds / cores_);
  // Work that fits in this step ends in it.
  At(busy_until_ - network_.options_.delay, std::move(then));
}

void Machine::RunEvents() {
  while (!frozen_ && !events_.empty() && events_.front().when <= now()) {
    std::pop_heap(events_.begin(), events_.end());
    const Action action = std::move(events_.back().action);
    events_.pop_back();
    action();
  }
}

// As TCP does, it gives each connection that wants more an equal share of what the others leave.
// It goes by the last step, so what comes in excess waits in a queue.
void Machine::ShareDownlink() {
  const double capacity = StepBytes();
  const double free = free_bytes_.exchange(0, std::memory_order_relaxed);
  const uint32_t flows = flows_.exchange(0, std::memory_order_relaxed);
  const uint32_t levelled = flows / kLevelledFlow;
  const double arrived = free + (levelled * level_);
  backlog_bytes_ = std::max(0.0, backlog_bytes_ + arrived - capacity);
  downlink_use_ += ((arrived / capacity) - downlink_use_) / kSettleSteps;
  downlink_wait_ = std::max(QueueWait(network_.options_.queue, downlink_use_),
                            DurationOf(backlog_bytes_ / bytes_per_second_));

  const double room = std::max(capacity / 2, capacity - (backlog_bytes_ / kSettleSteps));
  const double equal = room / std::max(1U, flows % kLevelledFlow);
  if (levelled > 0) {
    level_ = std::max(equal, (room - free) / levelled);
  } else {
    level_ = free > room ? equal : std::min(capacity, 2 * level_ + 1);
  }
  if (frozen_) level_ = 0;
}

void Machine::ShareUplink() {
  if (frozen_) return;
  const double capacity = StepBytes();
  double room = capacity;
  thread_local std::vector<std::pair<double, Pipe*>> flows;
  flows.clear();
  for (const auto& pipe : sending_) {
    uint64_t bytes = pipe->small_.empty() || !pipe->bulk_.empty() ? 0 : kPacketHeaderBytes;
    for (Pipe::Bulk& message : pipe->small_) {
      bytes += message.bytes;
      Post(*pipe, std::move(message.on_arrival));
    }
    pipe->small_.clear();
    if (bytes > 0) pipe->to_.free_bytes_.fetch_add(bytes, std::memory_order_relaxed);
    room -= static_cast<double>(bytes);
    double wanted = 0;
    for (const Pipe::Bulk& bulk : pipe->bulk_) {
      wanted += static_cast<double>(bulk.bytes);
      if (wanted >= pipe->to_.level_) break;
    }
    if (wanted > 0) flows.emplace_back(std::min(wanted, pipe->to_.level_), pipe.get());
  }
  std::ranges::stable_sort(flows, {}, &std::pair<double, Pipe*>::first);
  for (size_t at = 0; at < flows.size() && room > 0; ++at) {
    const double bytes = std::min(flows[at].first, room / static_cast<double>(flows.size() - at));
    room -= bytes;
    Move(*flows[at].second, bytes);
  }
  uplink_use_ += (1 - (std::max(room, 0.0) / capacity) - uplink_use_) / kSettleSteps;
  std::erase_if(sending_, [](const auto& pipe) { return !(pipe->active_ = !pipe->bulk_.empty()); });
}

void Machine::Move(Pipe& pipe, double bytes) {
  if (bytes <= 0) return;
  Machine& to = pipe.to_;
  const bool levelled = bytes >= to.level_;
  to.flows_.fetch_add(levelled ? kLevelledFlow + 1 : 1, std::memory_order_relaxed);
  auto left = static_cast<uint64_t>(std::max(1.0, bytes + 0.5));
  if (!levelled) to.free_bytes_.fetch_add(left, std::memory_order_relaxed);
  bulk_bytes_sent_ += left;
  pipe.heard_at_ = now();
  auto bulk = pipe.bulk_.begin();
  for (; bulk != pipe.bulk_.end() && bulk->bytes <= left; ++bulk) {
    left -= bulk->bytes;
    Post(pipe, std::move(bulk->on_arrival));
    if (bulk->on_sent) At(now(), std::move(bulk->on_sent));
  }
  if (bulk != pipe.bulk_.end()) bulk->bytes -= left;
  pipe.bulk_.erase(pipe.bulk_.begin(), bulk);
}

void Machine::Post(Pipe& pipe, Action action) {
  const Network::Options& options = network_.options_;
  const Deadline when =
      now() + options.delay + QueueWait(options.queue, uplink_use_) + pipe.to_.downlink_wait_;
  pipe.last_arrival_ = std::max(pipe.last_arrival_, when);
  network_.mail_[number_ % Network::kShards][pipe.to_.number_ % Network::kShards].push_back(
      {&pipe.to_, pipe.last_arrival_, std::move(action)});
}

void Handshake(const std::shared_ptr<Pipe>& up, const std::shared_ptr<Pipe>& down, Action then) {
  constexpr double kSeconds = 0.0005;
  constexpr uint64_t kBytes = 1'500;
  const Action finish = [=] { down->to().Work(kSeconds, then); };
  const Action answer = [=] { up->to().Work(kSeconds, [=] { down->Say(kBytes, finish); }); };
  up->Say(0, [=] { down->Say(0, [=] { up->Say(kBytes, answer); }); });
}

Machine& Network::Add(double bytes_per_second, double cores) {
  const uint32_t number = machine_count_++;
  return machines_[number % kShards].emplace_back(*this, number, bytes_per_second, cores);
}

void Network::Run(const std::function<bool()>& done) {
  std::atomic<size_t> next_shard = 0;
  bool sending = false;
  bool ended = false;
  const auto end_phase = [&]() noexcept {
    next_shard = 0;
    if (!std::exchange(sending, !sending)) return;
    now_ += options_.delay;
    ended = done();
  };
  std::barrier phase(static_cast<ptrdiff_t>(options_.threads), end_phase);
  const auto work = [&] {
    while (!ended) {
      for (size_t shard = next_shard++; shard < kShards; shard = next_shard++) {
        sending ? Send(shard) : Receive(shard);
      }
      phase.arrive_and_wait();
    }
  };
  std::vector<std::jthread> others;
  while (others.size() + 1 < options_.threads) others.emplace_back(work);
  work();
}

void Network::Receive(size_t shard) {
  for (auto& from : mail_) {
    for (Letter& letter : from[shard]) letter.to->At(letter.when, std::move(letter.action));
    from[shard].clear();
  }
  for (Machine& machine : machines_[shard]) {
    machine.RunEvents();
    machine.ShareDownlink();
  }
}

void Network::Send(size_t shard) {
  for (Machine& machine : machines_[shard]) machine.ShareUplink();
}

}  // namespace lacuna::sim::herd
