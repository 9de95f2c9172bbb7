#include "origin/catalog/rule.h"

#include <algorithm>

#include "net/placement.h"

namespace lacuna::origin {

size_t WitnessesNeeded(size_t origins) {
  return std::max(std::min(net::kCopies, origins), Majority(origins));
}

std::set<std::string> Members(const Roster& roster, const std::set<std::string>& seeds) {
  std::set<std::string> members = seeds;
  for (const auto& [address, seat] : roster.seats) {
    members.insert(address);
    if (seat.standing == Standing::kForgotten) members.erase(address);
  }
  return members;
}

bool AllHaveVouched(const Evidence& evidence) {
  const std::set<std::string> members = Members(evidence.roster, {});
  return !members.empty() && std::ranges::all_of(members, [&](const std::string& member) {
    const auto heard = evidence.heard.find(member);
    return heard != evidence.heard.end() && !heard->second.elsewhere &&
           heard->second.vouched == evidence.roster;
  });
}

bool MostHaveVouched(const Evidence& evidence) {
  const std::set<std::string> voters = evidence.roster.With(Standing::kActive);
  std::set<std::string> warm;
  for (const auto& [address, testimony] : evidence.heard) {
    if (!voters.contains(address) || !testimony.whole || testimony.elsewhere) continue;
    if (testimony.vouched == evidence.roster) warm.insert(testimony.instance);
  }
  return warm.size() >= Majority(voters.size());
}

std::vector<std::string> Awaited(const Evidence& evidence) {
  std::vector<std::string> silent;
  for (const std::string& member : Members(evidence.roster, evidence.seeds)) {
    const auto heard = evidence.heard.find(member);
    if (heard == evidence.heard.end() || heard->second.elsewhere) silent.push_back(member);
  }
  // Once the catalog is known to have lost something, any one disk may be the last to have more.
  const std::set<std::string> voters = evidence.roster.With(Standing::kActive);
  if (evidence.catalog_behind || voters.empty()) return silent;

  if (MostHaveVouched(evidence)) return {};
  std::set<std::string> whole;
  for (const auto& [address, testimony] : evidence.heard) {
    if (!voters.contains(address) || !testimony.whole || testimony.elsewhere) continue;
    whole.insert(testimony.instance);
  }
  // A restore has to restart etcd. The count is for members that went back while this one ran on.
  const bool meets_every_witnessing = voters.size() - whole.size() < WitnessesNeeded(voters.size());
  if (evidence.catalog_unbroken && !evidence.has_moved && meets_every_witnessing) return {};
  return silent;
}

}  // namespace lacuna::origin
