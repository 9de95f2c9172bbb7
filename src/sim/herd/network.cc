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

// Linux's defaults.
constexpr double kFirstWindowBytes = 14'480;
constexpr double kWindowBytesMax = 2.2e6;  // As measured with a send buffer of 4 MB.
constexpr Duration kIdleRestart = std::chrono::milliseconds(200);

// Queues stand only on a link that is nearly full.
Duration QueueWait(Duration full, double use) {
  return DurationOf(Seconds(full) * std::clamp((use - 0.9) * 10, 0.0, 1.0));
}

}  // namespace

void Funnel::TakeBulk(double allowed, uint64_t bytes) {
  const bool levelled = allowed >= level_;
  flows_.fetch_add(levelled ? kLevelledFlow + 1 : 1, std::memory_order_relaxed);
  bulk_bytes_.fetch_add(bytes, std::memory_order_relaxed);
  if (!levelled) TakeMessages(bytes);
}

void Funnel::Share() {
  const double free = free_bytes_.exchange(0, std::memory_order_relaxed);
  const uint32_t flows = flows_.exchange(0, std::memory_order_relaxed);
  const uint32_t levelled = flows / kLevelledFlow;
  const double arrived = free + (levelled * level_);
  backlog_bytes_ = std::max(0.0, backlog_bytes_ + arrived - step_bytes_);
  use_ += ((arrived / step_bytes_) - use_) / kSettleSteps;
  wait_ = std::max(QueueWait(queue_, use_), DurationOf(backlog_bytes_ / bytes_per_second_));

  const double room = std::max(step_bytes_ / 2, step_bytes_ - (backlog_bytes_ / kSettleSteps));
  const double equal = room / std::max(1U, flows % kLevelledFlow);
  if (levelled > 0) {
    level_ = std::max(equal, (room - free) / levelled);
  } else {
    level_ = free > room ? equal : std::min(step_bytes_, 2 * level_ + 1);
  }
}

Site* Pipe::entered() const { return from_.site_ == to_.site_ ? nullptr : to_.site_; }

double Pipe::Allowance() {
  const double level = to_.downlink_.level();
  if (from_.site_ == to_.site_) return level;
  const Deadline now = from_.now();
  const bool used = 2 * unacknowledged_bytes_ > window_bytes_;
  std::erase_if(acknowledgements_, [&](const auto& one) {
    if (one.first > now) return false;
    unacknowledged_bytes_ -= one.second;
    if (used) window_bytes_ = std::min(kWindowBytesMax, window_bytes_ + one.second);
    return true;
  });
  if (now - heard_at_ > kIdleRestart + (2 * from_.DelayTo(to_))) window_bytes_ = 0;
  window_bytes_ = std::max(window_bytes_, kFirstWindowBytes);
  const double open = std::min(level, window_bytes_ - unacknowledged_bytes_);
  return entered() != nullptr ? std::min(open, entered()->uplink.level()) : open;
}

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

Machine::Machine(Network& network, uint32_t number, double bytes_per_second, double cores,
                 Site* site)
    : network_(network),
      number_(number),
      bytes_per_second_(bytes_per_second),
      cores_(cores),
      site_(site),
      downlink_(bytes_per_second, network.StepBytes(bytes_per_second), network.options_.queue) {}

// What waits in a pipe may be all that keeps the pipe alive.
Machine::~Machine() {
  for (const auto& pipe : sending_) {
    pipe->small_.clear();
    pipe->bulk_.clear();
  }
}

Deadline Machine::now() const { return network_.now_; }

Duration Machine::DelayTo(const Machine& other) const {
  Duration delay = network_.options_.delay;
  for (const Site* site : {site_, other.site_}) {
    if (site != nullptr && site_ != other.site_) delay += site->delay;
  }
  return delay;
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

void Machine::ShareUplink() {
  if (frozen_) return;
  const double capacity = network_.StepBytes(bytes_per_second_);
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
    if (bytes > 0) pipe->to_.downlink_.TakeMessages(bytes);
    if (Site* site = pipe->entered()) site->uplink.TakeMessages(bytes);
    room -= static_cast<double>(bytes);
    const double allowed = pipe->Allowance();
    double wanted = 0;
    for (const Pipe::Bulk& bulk : pipe->bulk_) {
      wanted += static_cast<double>(bulk.bytes);
      if (wanted >= allowed) break;
    }
    if (wanted > 0) flows.emplace_back(std::min(wanted, allowed), pipe.get());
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
  auto left = static_cast<uint64_t>(std::max(1.0, bytes + 0.5));
  pipe.to_.downlink_.TakeBulk(bytes, left);
  if (Site* site = pipe.entered()) site->uplink.TakeBulk(bytes, left);
  if (site_ != pipe.to_.site_) {
    const Duration queued = pipe.entered() != nullptr ? pipe.entered()->uplink.wait() : Duration();
    pipe.acknowledgements_.emplace_back(now() + (2 * DelayTo(pipe.to_)) + queued, bytes);
    pipe.unacknowledged_bytes_ += bytes;
  }
  bulk_bytes_sent_ += left;
  pipe.bulk_bytes_ += left;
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
  Deadline when =
      now() + DelayTo(pipe.to_) + QueueWait(options.queue, uplink_use_) + pipe.to_.downlink_.wait();
  if (const Site* site = pipe.entered()) when += site->uplink.wait();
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

double Network::StepBytes(double bytes_per_second) const {
  return bytes_per_second * Seconds(options_.delay) / options_.framing;
}

Site& Network::AddSite(Duration delay, double bytes_per_second, Duration queue) {
  return sites_.emplace_back(delay, bytes_per_second, StepBytes(bytes_per_second), queue);
}

Machine& Network::Add(double bytes_per_second, double cores, Site* site) {
  const uint32_t number = machine_count_++;
  return machines_[number % kShards].emplace_back(*this, number, bytes_per_second, cores, site);
}

void Network::Run(const std::function<bool()>& done) {
  std::atomic<size_t> next_shard = 0;
  bool sending = false;
  bool ended = false;
  const auto end_phase = [&]() noexcept {
    next_shard = 0;
    if (!std::exchange(sending, !sending)) return;
    now_ += options_.delay;
    for (Site& site : sites_) site.uplink.Share();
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
    machine.downlink_.Share();
    if (machine.frozen_) machine.downlink_.Shut();
  }
}

void Network::Send(size_t shard) {
  for (Machine& machine : machines_[shard]) machine.ShareUplink();
}

}  // namespace lacuna::sim::herd
