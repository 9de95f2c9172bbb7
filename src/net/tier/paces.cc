#include "net/tier/paces.h"

#include <algorithm>
#include <utility>

namespace lacuna::net {
namespace {

constexpr double kLowShare = 0.25;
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

bool Paces::Observe(const Address& origin, bool direct, double bytes_per_second) {
  const MutexLock lock(mutex_);
  const size_t sharing = direct ? direct_links_ : paces_[origin].links;
  const double total = bytes_per_second * static_cast<double>(sharing);
  if (direct) own_rate_ = std::max(own_rate_, total);
  return total < kLowShare * own_rate_;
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

void Paces::Passed(const Address& origin, bool direct, double bytes_per_second) {
  const MutexLock lock(mutex_);
  Pace& pace = paces_[origin];
  pace.next_trial = AfterDoubled(kFirstRest, pace.passes);
  // Then this node's own link is the limit. If nothing moved, that says nothing of its speed.
  if (direct && bytes_per_second > 0) {
    own_rate_ = bytes_per_second * static_cast<double>(direct_links_);
  }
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
