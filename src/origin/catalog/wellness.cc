#include "origin/catalog/wellness.h"

#include <algorithm>
#include <ranges>
#include <vector>

namespace lacuna::origin {
namespace {

using namespace std::chrono_literals;

constexpr Duration kWaitMax = 500ms;    // Longer than a lost packet takes to be sent again.
constexpr Duration kResendMin = 150ms;  // A little less than that.
constexpr Duration kSyncTimeMax = 100ms;
constexpr int kTimesTheOthers = 4;
// Where half of the packets are lost, about half of the pings are late.
constexpr int kShareOfAPlace = 3;
constexpr Duration kReviewInterval = 50ms;

Duration Median(const std::map<std::string, Duration>& times) {
  if (times.empty()) return {};
  const auto values = std::views::values(times);
  std::vector<Duration> sorted(values.begin(), values.end());
  std::ranges::sort(sorted);
  return sorted[(sorted.size() - 1) / 2];
}

// The longest time that is no outlier among these.
Duration Bound(const std::map<std::string, Duration>& times, Duration least) {
  return least + (kTimesTheOthers * Median(times));
}

}  // namespace

void Wellness::SetMembers(std::span<const net::Member> members) {
  std::map<std::pair<std::string, std::string>, Place> places;
  for (const net::Member& member : members) {
    const net::Labels& labels = member.labels;
    if (!labels.site.empty()) places[{labels.site, ""}].push_back(member.address);
    if (!labels.rack.empty()) places[{labels.site, labels.rack}].push_back(member.address);
  }
  domains_ = net::Domains(members);
  sites_.clear();
  racks_.clear();
  for (auto& [name, origins] : places) {
    // Those at this origin's own place share the way to it.
    if (std::ranges::count(origins, self_) > 0) continue;
    (name.second.empty() ? sites_ : racks_).push_back(std::move(origins));
  }
  next_review_ = {};
}

void Wellness::NoteAsked(const std::string& origin, Deadline now) {
  std::optional<Deadline>& asked = pings_[origin].asked;
  asked = asked.value_or(now);
}

void Wellness::NoteEnded(const std::string& origin, std::optional<Duration> took) {
  next_review_ = {};
  if (!took) {
    pings_.erase(origin);
    return;
  }
  Pings& pings = pings_[origin];
  pings.asked.reset();
  pings.last = *took;
  pings.quickest = std::min(pings.quickest, *took);
}

void Wellness::NoteRound(const Punctuality::Round& round) {
  next_review_ = {};
  punctuality_.Note(round);
  const auto is_gone = [&](const auto& of) {
    return of.first != self_ && !round.contains(of.first);
  };
  std::erase_if(pings_, is_gone);
  std::erase_if(sync_times_, is_gone);
  for (auto& [origin, pings] : pings_) {
    if (punctuality_.IsPrompt(origin)) pings.kept_waiting = false;
  }
}

void Wellness::NoteSyncTime(const std::string& origin, Duration time) {
  next_review_ = {};
  sync_times_[origin] = time;
}

bool Wellness::HasSlowDisk(const std::string& origin) const {
  const auto found = sync_times_.find(origin);
  return found != sync_times_.end() && found->second > Bound(sync_times_, kSyncTimeMax);
}

const std::set<std::string>& Wellness::Unwell(Deadline now) {
  if (now >= next_review_) Review(now);
  return unwell_;
}

void Wellness::Review(Deadline now) {
  next_review_ = now + kReviewInterval;
  std::map<std::string, Duration> waits;
  for (const auto& [origin, pings] : pings_) {
    const Duration wait = std::max(pings.last, now - pings.asked.value_or(now));
    // Distance is no fault, but one that has only ever timed out has shown no distance.
    waits[origin] = std::max(wait - std::min(pings.quickest, kWaitMax), Duration());
  }
  unwell_.clear();
  const Duration usual = UsualWait(waits);
  if (usual > kWaitMax) unwell_.insert(self_);
  const Duration wait_max = kWaitMax + (kTimesTheOthers * usual);
  for (auto& [origin, pings] : pings_) {
    if (waits[origin] > wait_max) pings.kept_waiting = true;
    if (pings.kept_waiting || KeepsAnsweringLate(origin)) unwell_.insert(origin);
  }
  if (!unwell_.empty()) ReviewPlaces(waits);
  const Duration sync_time_max = Bound(sync_times_, kSyncTimeMax);
  for (const auto& [origin, time] : sync_times_) {
    if (time > sync_time_max) unwell_.insert(origin);
  }
}

// Each failure domain counts once, since one of them may have most of the origins.
Duration Wellness::UsualWait(const std::map<std::string, Duration>& waits) const {
  std::map<std::string, std::map<std::string, Duration>> by_domain;
  for (const auto& [origin, wait] : waits) {
    const std::optional<size_t> domain = domains_.Of(origin);
    by_domain[domain ? domains_.Name(*domain) : origin][origin] = wait;
  }
  std::map<std::string, Duration> usual;
  for (const auto& [name, of_domain] : by_domain) usual[name] = Median(of_domain);
  return Median(usual);
}

void Wellness::ReviewPlaces(const std::map<std::string, Duration>& waits) {
  const auto is_unwell = [&](const std::string& origin) { return unwell_.contains(origin); };
  const auto lost_a_packet = [&](const std::string& origin) {
    const auto wait = waits.find(origin);
    return is_unwell(origin) || (wait != waits.end() && wait->second > kResendMin);
  };
  const auto is_hard_to_reach = [&](const Place& place) {
    return 2 * std::ranges::count_if(place, lost_a_packet) >= std::ssize(place);
  };
  const std::vector<Place>& widest = sites_.empty() ? racks_ : sites_;
  const auto hard_to_reach = std::ranges::count_if(widest, is_hard_to_reach);
  std::set<std::string> cut_off;
  if (hard_to_reach >= 2 && 2 * hard_to_reach > std::ssize(widest)) cut_off.insert(self_);
  for (const std::vector<Place>* places : {&sites_, &racks_}) {
    for (const Place& place : *places) {
      const auto late = std::ranges::count_if(place, is_unwell);
      if (late < 2 || kShareOfAPlace * late < std::ssize(place)) continue;
      cut_off.insert(place.begin(), place.end());
    }
  }
  unwell_.merge(cut_off);
}

}  // namespace lacuna::origin
