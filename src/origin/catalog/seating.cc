#include "origin/catalog/seating.h"

#include <spdlog/spdlog.h>

#include <algorithm>
#include <utility>

#include "net/placement.h"
#include "net/rules.h"
#include "origin/catalog/catalog.h"
#include "origin/catalog/messages.h"
#include "origin/catalog/rule.h"

namespace lacuna::origin {
namespace {

constexpr uint64_t kCapacityWaverPercent = 5;
constexpr Duration kVoterAbsenceMax = std::chrono::minutes(1);  // Longer than a restart.

// What each member but this origin says of itself. Fails if one is silent or too old.
Result<std::map<std::string, net::OriginStatus>> AskMembers(const Roster& roster, Peers& peers) {
  const auto questions = peers.ToOthers(Members(roster, {}), kStatusPath);
  const auto answers = peers.Ask(questions, Peers::ForStatus());
  std::map<std::string, net::OriginStatus> statuses;
  Status heard_all;
  for (size_t i = 0; i < answers.size(); ++i) {
    const std::string& address = questions[i].address;
    if (!answers[i]) {
      heard_all = Fail(Code::kUnavailable, Reason::kTooFewOrigins,
                       "the tier must hear which release each origin runs, and {}; start it, or "
                       "run `lacuna cluster forget {}` if it is gone for good",
                       answers[i].error().message, address);
      continue;
    }
    LACUNA_ASSIGN(statuses[address], net::Decode<net::OriginStatus>(*answers[i]));
    if (statuses[address].rules >= net::kOldestRules) continue;
    return Fail(Code::kUnavailable, Reason::kProgramTooOld,
                "origin {} is of a release before 0.5.0, beside which this release can't work; "
                "upgrade all the other origins too",
                address);
  }
  LACUNA_TRY(heard_all);
  return statuses;
}

// The latest that this origin and all those can follow.
uint64_t CommonRules(const std::map<std::string, net::OriginStatus>& statuses) {
  uint64_t rules = net::kLatestRules;
  for (const auto& [address, status] : statuses) rules = std::min(rules, status.rules);
  return rules;
}

// To the latest rules that every member says it can follow. Fails unless those are new.
Result<Roster> Switched(Roster roster, Peers& peers) {
  LACUNA_ASSIGN(const auto statuses, AskMembers(roster, peers));
  if (CommonRules(statuses) <= roster.rules) {
    return Fail(Code::kUnavailable, Reason::kTooFewOrigins, "some origin has yet to be upgraded");
  }
  roster.rules = CommonRules(statuses);
  return roster;
}

Roster Relabelled(Roster roster, const std::string& address, const net::Labels& wanted) {
  const auto found = roster.seats.find(address);
  if (found == roster.seats.end()) return roster;
  Seat& seat = found->second;
  const net::Domains::Level level = DomainsOf(roster).level();
  const net::Labels before = std::exchange(seat.labels, Relabel(seat.labels, wanted));
  if (seat.labels == before) return roster;
  ++seat.revision;
  const net::Domains domains = DomainsOf(roster);
  const bool has_new_domains = domains.count() > 0 && domains.level() != level;
  if (has_new_domains || domains.NameFor(before) != domains.NameFor(seat.labels)) ++seat.returns;
  return roster;
}

// One origin does it, since several that disagree on who is down would undo each other's work.
// It is a voter, so of two that are cut off from each other, one takes the job with the other's
// vote.
bool MovesVotes(const Roster& roster, const Peers& peers) {
  const std::set<std::string> idle = peers.IdleFor({});
  for (const std::string& address : roster.With(Standing::kActive)) {
    if (roster.seats.at(address).votes && !idle.contains(address)) return address == peers.self();
  }
  return false;
}

// This process may be too young to know for how long an origin has been down. So an origin gains a
// vote only while it is seen at work.
std::set<std::string> UnfitToVote(const Roster& roster, const Peers& peers) {
  std::set<std::string> unfit = peers.IdleFor(kVoterAbsenceMax);
  for (const auto& [address, seat] : roster.seats) {
    if (!seat.votes && !peers.IsAtWork(address)) unfit.insert(address);
  }
  return unfit;
}

}  // namespace

net::Membership MembershipOf(const Roster& roster, const std::set<std::string>& seeds) {
  net::Membership membership{.rules = roster.rules};
  for (const auto& [address, seat] : roster.seats) {
    if (seat.standing == Standing::kForgotten) continue;
    membership.members.push_back({address, seat.standing == Standing::kRetiring, seat.labels});
  }
  if (membership.members.empty()) {
    for (const std::string& address : seeds) membership.members.push_back({address});
  }
  // 52 bits, so that it survives any JSON library.
  membership.revision = FastHash(net::Encode(membership)) >> 12U;
  return membership;
}

net::Domains DomainsOf(const Roster& roster) { return net::Domains(MembershipOf(roster).members); }

net::Labels Relabel(const net::Labels& recorded, const net::Labels& wanted) {
  const auto [less, more] = std::minmax(recorded.capacity_bytes, wanted.capacity_bytes);
  const bool wavers = more - less <= more / 100 * kCapacityWaverPercent;
  return {wanted.site.empty() ? recorded.site : wanted.site,
          wanted.rack.empty() ? recorded.rack : wanted.rack,
          wavers ? recorded.capacity_bytes : wanted.capacity_bytes};
}

Status CheckMayBeActive(const Roster& roster, const std::string& address,
                        const net::Labels& labels) {
  const net::Domains domains = DomainsOf(roster);
  if (domains.CanPlace(labels)) return {};
  return Fail(Code::kInvalid, Reason::kBadSetting,
              "the tier spreads its copies over {0}s, and {1} names none; start it with `{0}` set",
              domains.noun(), address);
}

bool PromisesMore(const Roster& roster, const Roster& before) {
  const net::Placement now(MembershipOf(roster).members);
  const net::Placement then(MembershipOf(before).members);
  return now.copies() > then.copies() || now.domains().level() > then.domains().level();
}

Result<Roster> WithNewSeat(const Roster& roster, const std::string& address,
                           const net::Labels& labels) {
  LACUNA_TRY(CheckMayBeActive(roster, address, labels));
  Roster joined = roster;
  Seat& seat = joined.seats[address] = {.labels = labels};
  seat.mere_join = roster.rules >= net::kRulesWithIds && !PromisesMore(joined, roster);
  return joined;
}

Result<Roster> FirstRoster(Peers& peers) {
  Roster first;
  for (const std::string& address : peers.seeds()) first.seats[address] = {.revision = 1};
  LACUNA_ASSIGN(const auto statuses, AskMembers(first, peers));
  first.rules = CommonRules(statuses);
  first.seats[peers.self()].labels = peers.labels();
  for (const auto& [address, status] : statuses) first.seats[address].labels = status.labels;
  return first;
}

Status CheckNoOriginIsTooOld(const Roster& roster, Peers& peers) {
  return roster.rules >= net::kOldestRules ? Status() : AskMembers(roster, peers).status();
}

Status KeepSeatCurrent(Catalog& catalog, const Ledger& ledger, Peers& peers,
                       const net::Labels& labels) {
  const Roster from = ledger.roster();
  if (!from.seats.contains(peers.self())) return CheckMayBeActive(from, peers.self(), labels);
  if (!catalog.health()) return {};
  Roster to = Relabelled(from, peers.self(), labels);
  if (to == from && MovesVotes(from, peers)) {
    to = WithNextVote(from, UnfitToVote(from, peers)).value_or(from);
  }
  if (to == from && from.rules < net::kLatestRules) {
    LACUNA_ASSIGN(to, Switched(from, peers));
  }
  if (to == from) return {};
  // As for any change of the roster, the one before it must be safe first.
  LACUNA_ASSIGN(const StoreSession session, catalog.Begin());
  LACUNA_TRY(catalog.Confirm({.roster = from}));
  LACUNA_ASSIGN(const bool swapped, catalog.Swap(session, Change().Set(from, to)));
  if (!swapped) return catalog.Refresh();
  if (to.rules > from.rules)
    spdlog::info("every origin is upgraded; the tier follows the new rules");
  LACUNA_TRY(catalog.Confirm({.roster = to}));
  return KeepSeatCurrent(catalog, ledger, peers, labels);  // A large tier has many votes to move.
}

}  // namespace lacuna::origin
