#include "origin/catalog/voters.h"

#include <algorithm>
#include <format>
#include <map>
#include <vector>

#include "net/placement.h"
#include "origin/catalog/seating.h"

namespace lacuna::origin {
namespace {

using Origins = std::set<std::string>;

Origins Among(const Origins& origins, const Origins& all) {
  Origins both;
  std::ranges::set_intersection(origins, all, std::inserter(both, both.end()));
  return both;
}

// Where the others are too few to hold a blob's copies, votes would not let them commit either.
size_t VotesDue(size_t size, size_t others, size_t domains) {
  return domains < 3 || others < net::kCopies ? size : std::min(size, others - 1);
}

// Of one domain's origins, the one that should gain or lose its vote.
std::optional<std::string> NextToChange(std::vector<std::string> origins, size_t due,
                                        const Origins& voters, const Origins& down) {
  std::ranges::stable_partition(origins, [&](const auto& each) { return !down.contains(each); });
  std::vector<std::string> with;
  std::vector<std::string> without;
  for (const std::string& each : origins) (voters.contains(each) ? with : without).push_back(each);
  if (with.size() < due) return without.front();
  const bool has_relief =
      !without.empty() && down.contains(with.back()) && !down.contains(without.front());
  if (with.size() > due || has_relief) return with.back();
  return std::nullopt;
}

}  // namespace

Quorum::Quorum(const Roster& roster)
    : active_(roster.With(Standing::kActive)), domains_(DomainsOf(roster)) {
  for (const std::string& address : active_) {
    if (roster.seats.at(address).votes) voters_.insert(address);
  }
}

bool Quorum::HasMostVotes(const Origins& origins) const {
  return Among(origins, voters_).size() >= Majority(voters_.size());
}

size_t Quorum::Least(Of change) const {
  const size_t copies = change == Of::kTable ? std::min(net::kCopies, active_.size()) : 0;
  return std::max(copies, Majority(voters_.size()));
}

bool Quorum::Confirms(const Origins& origins, Of change) const {
  const Origins witnesses = Among(origins, active_);
  return witnesses.size() >= Least(change) && HasMostVotes(witnesses) &&
         domains_.SurvivesAnyOne(witnesses);
}

std::string Quorum::Shortfall(const Origins& origins, Of change, std::string_view what) const {
  const Origins witnesses = Among(origins, active_);
  if (domains_.Spanned(witnesses) == 1) {
    return std::format(
        "only origins of {} stored the {}, which must outlast that {}; start those of another, or "
        "`lacuna cluster forget` them if they are gone for good",
        domains_.Name(domains_.Of(*witnesses.begin()).value_or(0)), what, domains_.noun());
  }
  if (witnesses.size() < Least(change)) {
    return std::format("only {} of the {} origins needed stored the {}", witnesses.size(),
                       Least(change), what);
  }
  return std::format("only {} of the {} voting origins needed stored the {}",
                     Among(witnesses, voters_).size(), Majority(voters_.size()), what);
}

bool CanConfirm(const Roster& roster, const Origins& origins) {
  return Quorum(roster).Confirms(origins, Quorum::Of::kTable);
}

std::optional<Roster> WithNextVote(Roster roster, const Origins& down) {
  const Quorum quorum(roster);
  const net::Domains domains = DomainsOf(roster);
  std::map<std::optional<size_t>, std::vector<std::string>> by_domain;
  for (const std::string& address : quorum.active()) {
    by_domain[domains.Of(address)].push_back(address);
  }
  for (const auto& [domain, origins] : by_domain) {
    const size_t others = quorum.active().size() - origins.size();
    const size_t due = VotesDue(origins.size(), others, domains.count());
    if (const auto address = NextToChange(origins, due, quorum.voters(), down)) {
      Seat& seat = roster.seats.at(*address);
      seat.votes = !seat.votes;
      ++seat.revision;
      return roster;
    }
  }
  return std::nullopt;
}

Roster WithVotesSettled(Roster roster) {
  while (std::optional<Roster> next = WithNextVote(roster)) roster = *std::move(next);
  return roster;
}

}  // namespace lacuna::origin
