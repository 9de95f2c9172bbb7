#include "origin/rendezvous/swarm_leases.h"

#include <algorithm>
#include <bit>
#include <cmath>

namespace lacuna::origin {
namespace {

// The first host of a herd looks like a host that is alone. So a first lease is a small part of
// the swarm, and a second at most a quarter. That cap is for lists that others may yet want too.
constexpr size_t kFirstLeaseParts = 32;
constexpr size_t kSecondLeaseParts = 4;
// For a little metadata those round trips would cost more than they could save.
constexpr size_t kWholeMetadataPiecesMax = 32;

// A popular piece is leased again, so that one dead host does not hold up everyone.
constexpr uint32_t kAskersPerChunkCopy = 8;
constexpr uint32_t kChunkCopiesMax = 2;
// Metadata is small and all else waits for it, so it has more copies to spread from.
constexpr uint32_t kAskersPerMetadataCopy = 4;
constexpr size_t kMetadataSeeds = 40;
constexpr size_t kMetadataCopiesMax = 6;

// The origins count as idle until this many hosts have wanted a list in one such period.
constexpr uint32_t kIdleAskersMax = 4;
constexpr Duration kIdlePeriod = std::chrono::seconds(1);

size_t DivideUp(size_t total, size_t parts) { return (total + parts - 1) / parts; }

uint32_t CopiesAllowed(const SwarmPiece& piece, const Swarm& swarm, bool metadata) {
  if (!metadata) return std::min(kChunkCopiesMax, 1 + (piece.askers / kAskersPerChunkCopy));
  const size_t most =
      std::clamp<size_t>(kMetadataSeeds / swarm.pieces.size(), kChunkCopiesMax, kMetadataCopiesMax);
  return std::min(static_cast<uint32_t>(most), 1 + (piece.askers / kAskersPerMetadataCopy));
}

// Taken from all along the list, so that the leases of many hosts together arrive in its order.
net::PieceSet Spread(const net::PieceSet& pieces, size_t count) {
  net::PieceSet taken;
  for (size_t i = 0; i < count; ++i) taken.push_back(pieces[i * pieces.size() / count]);
  return taken;
}

net::PieceSet TakeShare(const Swarm& swarm, const net::Announcement& announcement,
                        const net::PieceSet& due, bool own_list) {
  const size_t least = DivideUp(swarm.pieces.size(), kFirstLeaseParts);
  if (announcement.round == 0) {
    const bool whole =
        announcement.metadata && swarm.pieces.size() <= kWholeMetadataPiecesMax &&
        std::ranges::all_of(due, [&](uint32_t p) { return swarm.pieces[p]->askers <= 1; });
    return whole ? due : Spread(due, std::min(least, due.size()));
  }

  // Twice the host's fair share, or the last few pieces would take many rounds. With a list of its
  // own it shares few pieces with any one host, so twice that again. If many rounds pass anyway,
  // the other askers are gone.
  const double usual = own_list ? 4 : 2;
  const double eagerness = announcement.starved ? std::pow(4.0, announcement.round) : usual;
  double share = 0;
  for (const uint32_t place : due) {
    share += std::min(1.0, eagerness / std::max(swarm.pieces[place]->askers, 1U));
  }
  const auto fair = static_cast<size_t>(std::ceil(share));
  const size_t most = announcement.round == 1 && !own_list
                          ? DivideUp(swarm.pieces.size(), kSecondLeaseParts)
                          : due.size();
  const size_t count = std::min({std::max(fair, least), most, due.size()});
  if (fair < due.size()) return Spread(due, count);
  return {due.begin(), due.begin() + static_cast<ptrdiff_t>(count)};
}

}  // namespace

Lease GrantLease(Swarm& swarm, const net::Announcement& announcement,
                 const std::vector<bool>& covered, Deadline now) {
  const bool serves = announcement.address.port != 0;
  if (now - swarm.period_start > kIdlePeriod) {
    swarm.period_start = now;
    swarm.period_askers = 0;
  }
  if (announcement.round == 0) ++swarm.period_askers;
  const bool idle = swarm.period_askers <= kIdleAskersMax;
  net::PieceSet due;
  net::PieceSet spare;
  for (size_t at = 0; at < announcement.unsourced.size(); ++at) {
    const uint32_t place = announcement.unsourced[at];
    const SwarmPiece& piece = *swarm.pieces[place];
    if (piece.leases == 0 || !covered[at] || idle || announcement.starved) {
      due.push_back(place);
    } else if (serves && announcement.round == 0 &&
               piece.leases < CopiesAllowed(piece, swarm, announcement.metadata)) {
      spare.push_back(place);
    }
  }
  // Others want parts of this list, and nobody the same: interests are uneven.
  const bool own_list = swarm.members.size() <= 1 && std::ranges::count(covered, true) > 0;
  Lease lease{
      .pieces = idle ? due : TakeShare(swarm, announcement, due.empty() ? spare : due, own_list)};
  lease.more = lease.pieces.size() < due.size();

  for (const uint32_t place : lease.pieces) {
    SwarmPiece& piece = *swarm.pieces[place];
    // A copy that nobody else can have does not count.
    if (!serves) continue;
    ++piece.leases;
    auto* listed = std::ranges::find(piece.swarms, &swarm);
    if (listed != piece.swarms.end()) *listed = piece.swarms[0];
    piece.swarms[0] = &swarm;
  }
  return lease;
}

}  // namespace lacuna::origin
