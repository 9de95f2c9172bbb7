#include "origin/catalog/rule.h"

namespace lacuna::origin {
namespace {

// Those that were heard, follow this etcd and have a whole ledger: one address of each process.
template <typename Filter>
std::set<std::string> Heard(const Evidence& evidence, const Quorum& quorum, const Filter& counts) {
  std::set<std::string> instances;
  std::set<std::string> addresses;
  for (const auto& [address, testimony] : evidence.heard) {
    if (!quorum.active().contains(address) || !testimony.whole || testimony.elsewhere) continue;
    if (counts(testimony) && instances.insert(testimony.instance).second) addresses.insert(address);
  }
  return addresses;
}

}  // namespace

std::set<std::string> Members(const Roster& roster, const std::set<std::string>& seeds) {
  std::set<std::string> members = seeds;
  for (const auto& [address, seat] : roster.seats) {
    members.insert(address);
    if (seat.standing == Standing::kForgotten) members.erase(address);
  }
  return members;
}

bool MostHaveVouched(const Evidence& evidence) {
  const Quorum quorum(evidence.roster);
  const auto is_warm = [&](const Testimony& each) { return each.vouched == evidence.roster; };
  return quorum.HasMostVotes(Heard(evidence, quorum, is_warm));
}

bool AllHaveVouched(const Evidence& evidence) {
  const auto is_warm = [&](const std::string& member) {
    const auto heard = evidence.heard.find(member);
    return heard != evidence.heard.end() && heard->second.whole && !heard->second.elsewhere &&
           heard->second.vouched == evidence.roster;
  };
  return MostHaveVouched(evidence) && std::ranges::all_of(Members(evidence.roster, {}), is_warm);
}

std::vector<std::string> Awaited(const Evidence& evidence) {
  std::vector<std::string> silent;
  for (const std::string& member : Members(evidence.roster, evidence.seeds)) {
    const auto heard = evidence.heard.find(member);
    if (heard == evidence.heard.end() || heard->second.elsewhere) silent.push_back(member);
  }
  // Once the catalog is known to have lost something, any one disk may be the last to have more.
  const Quorum quorum(evidence.roster);
  if (evidence.catalog_behind || quorum.active().empty()) return silent;

  if (MostHaveVouched(evidence)) return {};
  if (!evidence.catalog_unbroken || evidence.has_moved) return silent;
  // A restore has to restart etcd. But the others may have gone on with another etcd.
  std::set<std::string> others = quorum.active();
  for (const std::string& address : Heard(evidence, quorum, [](auto&) { return true; })) {
    others.erase(address);
  }
  return quorum.Confirms(others, Quorum::Of::kTable) ? silent : std::vector<std::string>();
}

}  // namespace lacuna::origin
