#include "origin/catalog/lookout.h"

#include <vector>

namespace lacuna::origin {
namespace {

constexpr Duration kAlarmLasts = std::chrono::seconds(5);  // Longer than a ping can take.

}  // namespace

std::set<std::string> Lookout::NextRound(std::set<std::string> members) {
  members.erase(self_);
  if (members.size() <= kPingsPerRound) return members;
  std::vector<std::string> ring(members.upper_bound(self_), members.end());
  ring.insert(ring.end(), members.begin(), members.upper_bound(self_));
  // Far apart, since neighbours by address tend to fail together.
  const size_t others = ring.size() - 1;
  std::set<std::string> round = {ring.front()};
  ++turn_;
  for (size_t i = 0; i + 1 < kPingsPerRound; ++i) {
    round.insert(ring[1 + ((turn_ + (i * others / (kPingsPerRound - 1))) % others)]);
  }
  return round;
}

void Lookout::HearAlarm(const std::set<std::string>& troubled, Deadline now) {
  for (const std::string& address : troubled) {
    Deadline& heard = heard_of_[address];
    alarmed_ = alarmed_ || (!troubled_.contains(address) && heard + kAlarmLasts <= now);
    if (heard + kAlarmLasts <= now) heard = now;
  }
}

std::optional<std::set<std::string>> Lookout::Review(std::set<std::string> troubled, Deadline now) {
  std::erase_if(heard_of_, [&](const auto& heard) { return heard.second + kAlarmLasts <= now; });
  std::set<std::string> news;
  for (const std::string& address : troubled) {
    if (!troubled_.contains(address) && !heard_of_.contains(address)) news.insert(address);
  }
  troubled_ = std::move(troubled);
  if (!std::exchange(alarmed_, false) && news.empty()) return std::nullopt;
  return news;
}

}  // namespace lacuna::origin
