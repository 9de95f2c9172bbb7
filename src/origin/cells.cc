#include "origin/cells.h"

#include <algorithm>

namespace lacuna::origin {
namespace {

constexpr size_t kChildCells = 2;

}  // namespace

net::Introduction PlaceInCell(Swarm& swarm, Deadline now) {
  net::Introduction introduction;
  const auto add = [&](size_t place) {
    introduction.contacts.push_back(swarm.members[place].contact);
    introduction.contacts.back().stripe = place % net::kCellHosts;
  };
  const size_t place = swarm.members.size() - 1;
  const size_t cell = place / net::kCellHosts;
  for (size_t back = 1; back < net::kCellHosts && back <= place; ++back) add(place - back);
  if (cell > 0) add(((cell - 1) / kChildCells * net::kCellHosts) + (place % net::kCellHosts));

  for (uint32_t at = 0; at < swarm.pieces.size(); ++at) {
    SwarmPiece& piece = *swarm.pieces[at];
    if (piece.leases > 0) continue;
    if (at % net::kCellHosts == place) {
      introduction.lease.push_back(at);
      piece.leases = 1;
      piece.leased_at = now;
    } else {
      introduction.more = true;
    }
  }
  return introduction;
}

}  // namespace lacuna::origin
