#include "origin/catalog/voters.h"

#include <algorithm>
#include <format>
#include <ranges>
#include <tuple>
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

struct Domain {
  size_t up = 0;
  size_t votes_max = 0;
  std::vector<std::string> origins;  // The fittest to vote first.
  size_t chosen = 0;                 // So many of the first should vote.
  std::vector<std::string> voters;   // Those that do, in the same order.
};

// Deals the votes round the domains. Voters that are up keep theirs where they can.
std::vector<Domain> Deal(const Roster& roster, const Quorum& quorum, const Origins& down) {
  const net::Domains domains = DomainsOf(roster);
  const auto unfitness = [&](const std::string& origin) {
    return std::pair(down.contains(origin), !quorum.voters().contains(origin));
  };
  std::vector<std::string> active(quorum.active().begin(), quorum.active().end());
  // Neighbouring addresses are likely to fail together.
  if (domains.count() == 0) {
    std::ranges::sort(active, {}, [](const std::string& origin) { return FastHash(origin); });
  }
  std::ranges::stable_sort(active, {}, unfitness);
  std::vector<Domain> all(std::max<size_t>(domains.count(), 1));
  size_t up = 0;
  for (const std::string& origin : active) {
    Domain& domain = all[domains.Of(origin).value_or(0)];
    domain.origins.push_back(origin);
    if (quorum.voters().contains(origin)) domain.voters.push_back(origin);
    if (down.contains(origin)) continue;
    ++domain.up;
    ++up;
  }
  const size_t domains_up = all.size() - std::ranges::count(all, 0, &Domain::up);
  for (Domain& domain : all) domain.votes_max = VotesDue(domain.up, up - domain.up, domains_up);
  const auto claim = [&](const Domain& domain) {
    const bool is_full = domain.chosen == domain.votes_max;
    return std::tuple(is_full, domain.chosen,
                      unfitness(is_full ? "" : domain.origins[domain.chosen]));
  };
  size_t votes = 0;
  for (; votes < kVotersMax; ++votes) {
    Domain& next = *std::ranges::min_element(all, {}, claim);
    if (next.chosen == next.votes_max) break;
    ++next.chosen;
  }
  for (Domain& domain : all) {
    for (; votes < kVotersKept && domain.chosen < domain.origins.size() &&
           quorum.voters().contains(domain.origins[domain.chosen]);
         ++votes) {
      ++domain.chosen;
    }
  }
  return all;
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
  std::vector<Domain> domains = Deal(roster, Quorum(roster), down);
  const auto flip = [&](const std::string& origin) {
    Seat& seat = roster.seats.at(origin);
    seat.votes = !seat.votes;
    ++seat.revision;
    return roster;
  };
  // The largest loses first and the smallest gains first, so the shares stay even on the way.
  std::ranges::stable_sort(domains, {}, [](const Domain& domain) { return domain.voters.size(); });
  size_t voters = 0;
  size_t chosen = 0;
  for (const Domain& domain : domains) {
    voters += domain.voters.size();
    chosen += domain.chosen;
  }
  // A vote is handed over before the next is taken, so there is never more than one too few.
  if (voters < chosen) {
    for (const Domain& domain : domains) {
      if (domain.voters.size() >= domain.chosen) continue;
      return flip(*std::ranges::find_if(domain.origins, [&](const std::string& origin) {
        return !roster.seats.at(origin).votes;
      }));
    }
  }
  // Those that are down lose theirs first, so the others keep their majority on the way.
  for (const bool is_down : {true, false}) {
    for (const Domain& domain : domains | std::views::reverse) {
      for (size_t place = domain.origins.size(); place-- > domain.chosen;) {
        const std::string& origin = domain.origins[place];
        if (roster.seats.at(origin).votes && down.contains(origin) == is_down) return flip(origin);
      }
    }
  }
  return std::nullopt;
}

Roster WithVotesSettled(Roster roster) {
  while (std::optional<Roster> next = WithNextVote(roster)) roster = *std::move(next);
  return roster;
}

}  // namespace lacuna::origin
