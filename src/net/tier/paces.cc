#include "net/tier/paces.h"

#include <algorithm>
#include <utility>

namespace lacuna::net {
namespace {

constexpr double kLowShare = 0.25;
constexpr double kFullShare = 0.5;
constexpr Duration kPeriod = std::chrono::milliseconds(200);
constexpr Duration kFirstRest = std::chrono::seconds(5);
constexpr Duration kFirstSentence = std::chrono::seconds(20);
constexpr unsigned kDoublingsMax = 4;

Deadline AfterDoubled(Duration first, unsigned& times) {
  return After(first * (1U << std::min(times++, kDoublingsMax)));
}

}  // namespace

std::shared_ptr<void> Paces::Open(const Address& origin, bool direct) {
  const MutexLock lock(mutex_);
  ++paces_[origin].links;
  direct_links_ += static_cast<size_t>(direct);
  return {this, [this, origin, direct](void*) {
            const MutexLock closing(mutex_);
            --paces_[origin].links;
            direct_links_ -= static_cast<size_t>(direct);
          }};
}

void Paces::CountSent(Deadline now, uint64_t sent_bytes) {
  const MutexLock lock(mutex_);
  if (now < period_began_ + kPeriod) return;
  const double seconds = Seconds(now - std::exchange(period_began_, now));
  const uint64_t bytes = sent_bytes - std::exchange(sent_before_period_, sent_bytes);
  sending_rate_ = static_cast<double>(bytes) / seconds;
  own_rate_ = std::max(own_rate_, sending_rate_);
}

bool Paces::IsLow(const Address& origin, bool direct, double bytes_per_second) const {
  const MutexLock lock(mutex_);
  // TCP can leave one stream a fiftieth of another's share of a full link, and a new stream then
  // beats it. Nothing is lost by waiting until the link has room.
  if (direct && sending_rate_ >= kFullShare * own_rate_) return false;
  const size_t sharing = direct ? direct_links_ : paces_.at(origin).links;
  return bytes_per_second * static_cast<double>(sharing) < kLowShare * own_rate_;
}

std::shared_ptr<void> Paces::BeginTrial(const Address& origin) {
  const MutexLock lock(mutex_);
  Pace& pace = paces_[origin];
  if (Clock::now() < pace.next_trial || std::exchange(pace.on_trial, true)) return nullptr;
  return {this, [this, origin](void*) {
            const MutexLock ending(mutex_);
            paces_[origin].on_trial = false;
          }};
}

void Paces::Passed(const Address& origin, bool direct) {
  const MutexLock lock(mutex_);
  Pace& pace = paces_[origin];
  pace.next_trial = AfterDoubled(kFirstRest, pace.passes);
  // Then this node's own link is the limit. If nothing moved, that says nothing of its speed.
  if (direct && sending_rate_ > 0) own_rate_ = sending_rate_;
}

void Paces::Lost(const Address& origin) {
  const MutexLock lock(mutex_);
  Pace& pace = paces_[origin];
  pace.slow_until = AfterDoubled(kFirstSentence, pace.losses);
}

bool Paces::IsSlow(const Address& origin) const {
  const MutexLock lock(mutex_);
  const auto found = paces_.find(origin);
  return found != paces_.end() && Clock::now() < found->second.slow_until;
}

std::vector<std::string> Paces::SlowSince(Deadline moment) const {
  std::vector<std::string> slow;
  const MutexLock lock(mutex_);
  for (const auto& [origin, pace] : paces_) {
    if (pace.slow_until > moment) slow.push_back(origin.ToString());
  }
  return slow;
}

bool Paces::IsNews(const Address& origin) {
  const MutexLock lock(mutex_);
  return !std::exchange(paces_[origin].told, true);
}

}  // namespace lacuna::net
