#include "origin/catalog/records.h"

#include <utility>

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
  return std::pair(seat.revision, seat.standing) > std::pair(other.revision, other.standing);
}

}  // namespace

void Roster::Merge(const Roster& other) {
  for (const auto& [address, seat] : other.seats) {
    Seat& ours = seats.try_emplace(address, seat).first->second;
    if (IsLater(seat, ours)) ours = seat;
  }
}

bool Roster::Covers(const Roster& other) const {
  return std::ranges::all_of(other.seats, [&](const auto& theirs) {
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
         std::ranges::all_of(other.tables, has_table) && std::ranges::all_of(other.tags, has_tag);
}

bool Covers(const TableState& state, const TableState& other) {
  if (state.verdicts != other.verdicts) return state.verdicts > other.verdicts;
  for (const auto& [origin, tip] : other.rivals) {
    if (!state.rivals.contains(origin)) return false;
  }
  // Of a table that is stopped, each ledger keeps its own history until the verdict.
  if (!state.rivals.empty()) return true;
  return (state.head > other.head || state.tip() == other.tip()) &&
         state.retention.revision >= other.retention.revision;
}

}  // namespace lacuna::origin
