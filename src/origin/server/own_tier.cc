#include "origin/server/own_tier.h"

#include <algorithm>
#include <ranges>
#include <string>
#include <vector>

namespace lacuna::origin {

Status CheckMeansThisTier(Core& core, std::string_view seeds) {
  const Peers& peers = core.peers();
  std::vector<std::string> others;
  for (const auto seed : std::views::split(seeds, ','))
    others.emplace_back(seed.begin(), seed.end());
  const size_t listed = others.size();
  if (std::erase(others, peers.self()) == 0) return {};
  std::erase_if(others, [&](const std::string& seed) { return peers.seeds().contains(seed); });
  if (2 * others.size() <= listed) return {};
  const Roster roster = core.ledger().roster();
  std::erase_if(others, [&](const std::string& seed) { return roster.seats.contains(seed); });
  if (2 * others.size() <= listed) return {};
  return Fail(
      Code::kUnavailable, Reason::kClusterDiffers,
      "it is not in one tier with most of the client's other origins, such as {:.100}; list "
      "only one tier's addresses in `origins`",
      others.front());
}

}  // namespace lacuna::origin
