#include "origin/server/word.h"

#include <string>

#include "net/seeds_wire.h"
#include "net/wellness_wire.h"

namespace lacuna::origin {

net::Headers WithWord(Core& core, net::Headers headers) {
  const Peers& peers = core.peers();
  auto [down, slow] = peers.unwell();
  // If most seem unwell from here, the trouble is probably here.
  const bool is_outnumbered = 2 * (down.size() + slow.size()) > peers.placement()->members().size();
  if (slow.erase(peers.self()) > 0 || is_outnumbered || peers.IsLateItself()) {
    slow.emplace(net::kSelf);
  }
  headers.Add(std::string(net::kDownHeader), net::JoinAddresses({down.begin(), down.end()}));
  headers.Add(std::string(net::kSlowHeader), net::JoinAddresses({slow.begin(), slow.end()}));
  return headers;
}

}  // namespace lacuna::origin
