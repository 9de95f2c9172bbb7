#include "origin/replication/duty.h"

#include <algorithm>

namespace lacuna::origin {
namespace {

// Those that would own the blob if only the usable were members.
std::vector<size_t> BestOf(const net::Placement& placement, const BlobId& blob,
                           const net::Placement::Usable& usable) {
  std::vector<size_t> best = placement.Rank(blob.digest, usable);
  best.resize(placement.copies(blob.kind));
  std::erase_if(best, [&](size_t member) { return !usable(member); });
  return best;
}

}  // namespace

// Only owners get helpers. After a loss every origin is behind, and if they covered for stand-ins
// too, each would fetch everything.
Duty DutyOf(const std::string& self, const net::Placement& placement, const BlobId& blob,
            const Ailments& ailments, std::span<const Holding> holdings) {
  const auto address = [&](size_t member) -> const std::string& {
    return placement.members()[member].address;
  };
  const auto has_self = [&](const std::vector<size_t>& members) {
    return std::ranges::count(members, self, address) > 0;
  };
  const std::vector<size_t> owners = BestOf(placement, blob, [](size_t) { return true; });
  if (has_self(owners)) return Duty::kOwner;

  const auto lacks = [&](size_t member) {
    return holdings.empty() || holdings[member] == Holding::kLacks;
  };
  const auto is_able = [&](size_t member) {
    if (address(member) == self) return true;
    return !ailments.lost.contains(address(member)) &&
           !(lacks(member) && ailments.full.contains(address(member)));
  };
  const auto is_in_time = [&](size_t member) {
    return is_able(member) && !(lacks(member) && ailments.behind.contains(address(member)) &&
                                std::ranges::count(owners, member) > 0);
  };
  if (std::ranges::all_of(owners, is_in_time)) return Duty::kNone;
  if (has_self(BestOf(placement, blob, is_able))) return Duty::kStandIn;
  return has_self(BestOf(placement, blob, is_in_time)) ? Duty::kHelper : Duty::kNone;
}

std::vector<size_t> KeepersOf(const net::Placement& placement, const BlobId& blob,
                              const Ailments& ailments) {
  return BestOf(placement, blob, [&](size_t member) {
    return !ailments.lost.contains(placement.members()[member].address);
  });
}

}  // namespace lacuna::origin
