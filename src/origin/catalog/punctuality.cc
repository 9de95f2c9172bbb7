#include "origin/catalog/punctuality.h"

#include <algorithm>
#include <vector>

namespace lacuna::origin {
namespace {

constexpr Duration kLatenessMin = std::chrono::milliseconds(100);
constexpr Duration kNearerMin = std::chrono::milliseconds(15);
constexpr int kTimesTheOthers = 4;
constexpr size_t kLateRoundsOfSlow = 4;
constexpr size_t kLateRoundsOfCured = 1;
constexpr size_t kRoundsOfPrompt = 3;
constexpr size_t kDelayedRoundsOfSteady = 2;

}  // namespace

void Punctuality::Note(const Round& round) {
  std::erase_if(servers_, [&](const auto& server) { return !round.contains(server.first); });
  std::vector<Duration> excesses;
  for (const auto& [server, took] : round) {
    Duration& quickest = servers_[server].quickest;
    quickest = std::min(quickest, took);
    excesses.push_back(took - quickest);
  }
  std::ranges::sort(excesses);
  for (const auto& [server, took] : round) {
    Conduct& conduct = servers_[server];
    const Duration usual = excesses[(excesses.size() - 1) / 2];
    conduct.late <<= 1;
    conduct.late[0] = took - conduct.quickest > kLatenessMin + (kTimesTheOthers * usual);
    conduct.delayed <<= 1;
    conduct.delayed[0] = took - conduct.quickest > kLatenessMin;
    ++conduct.rounds;
    conduct.slow =
        conduct.late.count() >= (conduct.slow ? kLateRoundsOfCured + 1 : kLateRoundsOfSlow);
  }
}

bool Punctuality::IsSlow(const std::string& server) const {
  const auto found = servers_.find(server);
  return found != servers_.end() && found->second.slow;
}

bool Punctuality::IsPrompt(const std::string& server) const {
  const auto found = servers_.find(server);
  if (found == servers_.end()) return false;
  const Conduct& conduct = found->second;
  return !conduct.slow && conduct.rounds >= kRoundsOfPrompt &&
         (conduct.late << (kRounds - kRoundsOfPrompt)).none();
}

bool Punctuality::MostAreSteady() const {
  const size_t steady = std::ranges::count_if(servers_, [](const auto& server) {
    return server.second.delayed.count() <= kDelayedRoundsOfSteady;
  });
  return 2 * steady > servers_.size();
}

std::optional<std::string> Punctuality::Nearer(const std::string& server) const {
  const auto own = servers_.find(server);
  if (own == servers_.end() || own->second.rounds < kRounds) return std::nullopt;
  std::optional<std::string> nearest;
  Duration to_beat = own->second.quickest - kNearerMin;
  for (const auto& [other, conduct] : servers_) {
    if (conduct.rounds < kRounds || conduct.delayed.any() || conduct.quickest >= to_beat) continue;
    nearest = other;
    to_beat = conduct.quickest;
  }
  return nearest;
}

}  // namespace lacuna::origin
