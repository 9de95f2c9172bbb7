#include "origin/catalog/records.h"

#include <algorithm>
#include <functional>
#include <ranges>
#include <tuple>
#include <utility>

#include "net/revision.h"

namespace lacuna::origin {
namespace {

template <typename Value>
const Value& ValueOrEmpty(const std::map<std::string, Value>& values, const std::string& key) {
  static const Value empty;
  const auto found = values.find(key);
  return found == values.end() ? empty : found->second;
}

// Seats of one revision differ only if a catalog was lost between a change and its confirmation.
// Every origin must then choose the same one.
bool IsLater(const Seat& seat, const Seat& other) {
  return std::tie(seat.revision, seat.standing, seat.labels, seat.votes, seat.returns,
                  seat.mere_join) > std::tie(other.revision, other.standing, other.labels,
                                             other.votes, other.returns, other.mere_join);
}

}  // namespace

std::vector<std::string> Record::stages() const {
  std::vector<std::string> each;
  for (const auto word : std::views::split(stage, ' ')) each.emplace_back(word.begin(), word.end());
  return each;
}

bool Retention::Expired(uint64_t number) const {
  return (number < expired_below && !spared.contains(number)) || Freed(number);
}

bool Retention::Dropped(uint64_t number) const {
  return number <= freed_through ||
         std::ranges::any_of(drops, [&](const Drop& drop) { return drop.Hides(number); });
}

bool Retention::Freed(uint64_t number) const {
  return number <= freed_through || std::ranges::any_of(drops, [&](const Drop& drop) {
           return !drop.in_grace() && drop.Hides(number);
         });
}

const Drop* Retention::LastInGrace() const {
  const auto last = std::find_if(drops.rbegin(), drops.rend(), std::mem_fn(&Drop::in_grace));
  return last == drops.rend() ? nullptr : &*last;
}

void Retention::Expire(const std::set<uint64_t>& numbers) {
  if (numbers.empty()) return;
  const uint64_t last = *numbers.rbegin();
  for (uint64_t number = std::max<uint64_t>(expired_below, 1); number < last; ++number) {
    if (!Freed(number)) spared.insert(number);
  }
  expired_below = std::max(expired_below, last + 1);
  for (const uint64_t number : numbers) spared.erase(number);
}

void Retention::Shorten() {
  constexpr size_t kListedMax = 16;
  in_runs = spared.size() > kListedMax;
}

void Retention::EndGraces(int64_t now_ms, const std::function<bool(const Drop&)>& has_ended) {
  const std::vector<Drop> before = std::exchange(drops, {});
  uint64_t waiting_through = 0;  // The end of the last table that is still in its grace.
  for (Drop drop : before) {
    if (drop.in_grace() && !has_ended(drop)) {
      waiting_through = drop.through;
    } else if (drop.in_grace()) {
      drop.freed_from = std::max(waiting_through, freed_through) + 1;
      // An origin of a release without `freed_from` would free the earlier tables at this time.
      drop.ends_ms = now_ms + Drop::kNever.count();
      std::erase_if(drops, [&](const Drop& within) { return drop.Hides(within.through); });
    }
    if (drop.freed_from == freed_through + 1) {
      freed_through = drop.through;
    } else {
      drops.push_back(drop);
    }
  }
  if (drops == before) return;
  expired_below = std::max(expired_below, freed_through + 1);
  const auto freed = [&](uint64_t number) { return Freed(number); };
  std::erase_if(spared, freed);
  boost::container::erase_if(kept, freed);
}

bool TableState::HasRival(const Tip& end) const {
  return end.number > 0 &&
         std::ranges::any_of(rivals, [&](const auto& rival) { return rival.second == end; });
}

void Roster::Merge(const Roster& other) {
  rules = std::max(rules, other.rules);
  ids.insert(other.ids.begin(), other.ids.end());
  for (const auto& [address, seat] : other.seats) {
    Seat& ours = seats.try_emplace(address, seat).first->second;
    if (IsLater(seat, ours)) ours = seat;
  }
}

bool Roster::Covers(const Roster& other) const {
  return rules >= other.rules && std::ranges::includes(ids, other.ids) &&
         std::ranges::all_of(other.seats, [&](const auto& theirs) {
           const auto ours = seats.find(theirs.first);
           return ours != seats.end() && !IsLater(theirs.second, ours->second);
         });
}

std::set<std::string> Roster::With(Standing standing) const {
  std::set<std::string> addresses;
  for (const auto& [address, seat] : seats) {
    if (seat.standing == standing) addresses.insert(address);
  }
  return addresses;
}

uint64_t NextRevision(uint64_t revision, const Roster& roster, int64_t now_ms) {
  constexpr int64_t kEra = net::kRevisionEraMs;
  uint64_t era = 0;
  for (const auto& [address, seat] : roster.seats) era += seat.revision;
  return std::max(revision + 1, (era * kEra) + std::clamp<int64_t>(now_ms, 0, kEra - 1));
}

const TableState& Summary::StateOf(const std::string& table) const {
  return ValueOrEmpty(tables, table);
}

const Tag& Summary::TagOf(const std::string& name) const { return ValueOrEmpty(tags, name); }

bool Summary::Covers(const Summary& other) const {
  const auto has_table = [&](const auto& table) {
    return origin::Covers(StateOf(table.first), table.second);
  };
  const auto has_tag = [&](const auto& tag) {
    return TagOf(tag.first).revision >= tag.second.revision;
  };
  return roster.Covers(other.roster) && settled_ms >= other.settled_ms &&
         accepted_ms >= other.accepted_ms && std::ranges::all_of(other.tables, has_table) &&
         std::ranges::all_of(other.tags, has_tag);
}

void AddSpan(int64_t from_ms, int64_t to_ms, TimeSpans& spans) {
  constexpr size_t kSpansMax = 64;
  if (from_ms < to_ms) spans[from_ms] = std::max(spans[from_ms], to_ms);
  if (spans.size() <= kSpansMax) return;
  const auto second = spans.extract(std::next(spans.begin()));
  spans.begin()->second = std::max(spans.begin()->second, second.mapped());
}

const TimeSpans::value_type* SpanWith(const TimeSpans& spans, int64_t time_ms) {
  const auto span = std::ranges::find_if(
      spans, [&](const auto& each) { return each.first < time_ms && time_ms < each.second; });
  return span == spans.end() ? nullptr : &*span;
}

bool Covers(const TableState& state, const TableState& other) {
  if (state.verdicts != other.verdicts) return state.verdicts > other.verdicts;
  for (const auto& [origin, tip] : other.rivals) {
    if (!state.rivals.contains(origin)) return false;
  }
  // Of a table that is stopped, each ledger keeps its own history until the verdict.
  if (!state.rivals.empty()) return true;
  return (state.head > other.head || state.tip() == other.tip()) &&
         state.retention.revision >= other.retention.revision && state.restored >= other.restored;
}

}  // namespace lacuna::origin
