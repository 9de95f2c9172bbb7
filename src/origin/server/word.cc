#include "origin/server/word.h"

#include <set>
#include <string>

#include "net/seeds_wire.h"
#include "net/wellness_wire.h"

namespace lacuna::origin {
namespace {

// The trouble is then probably here. Each failure domain counts once, since one of them may have
// most of the origins.
bool MostSeemUnwell(const net::Placement& placement, const std::set<std::string>& down,
                    const std::set<std::string>& slow) {
  std::set<std::string> well;
  for (const net::Member& member : placement.members()) {
    if (!down.contains(member.address) && !slow.contains(member.address))
      well.insert(member.address);
  }
  const net::Domains& domains = placement.domains();
  return domains.count() == 0 ? 2 * well.size() < placement.members().size()
                              : 2 * domains.Spanned(well) < domains.count();
}

}  // namespace

net::Headers WithWord(Core& core, net::Headers headers) {
  const Peers& peers = core.peers();
  auto [down, slow] = peers.unwell();
  const bool is_outnumbered = MostSeemUnwell(*peers.placement(), down, slow);
  if (slow.erase(peers.self()) > 0 || is_outnumbered || peers.IsLateItself()) {
    slow.emplace(net::kSelf);
  }
  headers.Add(std::string(net::kDownHeader), net::JoinAddresses({down.begin(), down.end()}));
  headers.Add(std::string(net::kSlowHeader), net::JoinAddresses({slow.begin(), slow.end()}));
  return headers;
}

}  // namespace lacuna::origin
