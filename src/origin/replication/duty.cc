#include "origin/replication/duty.h"

#include <algorithm>
#include <set>
#include <utility>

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

// It takes one near helper for each of the `keepers` that can get the blob only from another site.
std::vector<size_t> NearHelpersAtWork(const net::Placement& placement, std::vector<size_t> helpers,
                                      const std::vector<size_t>& keepers,
                                      std::span<const Holding> holdings) {
  std::set<size_t> supplied;  // The sites that have a holder.
  for (size_t member = 0; member < holdings.size(); ++member) {
    if (holdings[member] == Holding::kHolds) supplied.insert(placement.DomainOf(member));
  }
  const auto is_far = [&](size_t member) { return !supplied.contains(placement.DomainOf(member)); };
  const size_t wanted = std::ranges::count_if(keepers, [&](size_t member) {
    return holdings[member] == Holding::kLacks && is_far(member);
  });
  std::erase_if(helpers, is_far);
  helpers.resize(std::min(helpers.size(), wanted));
  return helpers;
}

}  // namespace

std::vector<size_t> NearHelpersOf(const net::Placement& placement, const BlobId& blob,
                                  const Ailments& ailments) {
  std::vector<size_t> helpers;
  if (blob.kind != BlobKind::kFile || placement.domains().level() != net::Domains::Level::kSite)
    return helpers;
  const std::vector<size_t> ranking = placement.Rank(blob.digest);
  std::set<size_t> sites;  // That have an owner, and no helper yet.
  for (size_t rank = 0; rank < placement.active(); ++rank) {
    const size_t member = ranking[rank];
    const std::string& address = placement.members()[member].address;
    if (ailments.lost.contains(address)) continue;
    if (rank < placement.copies()) {
      sites.insert(placement.DomainOf(member));
    } else if (!ailments.full.contains(address) && !ailments.behind.contains(address) &&
               sites.erase(placement.DomainOf(member)) > 0) {
      helpers.push_back(member);
    }
  }
  return helpers;
}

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
  const std::vector<size_t> keepers = BestOf(placement, blob, is_able);
  if (has_self(keepers)) return Duty::kStandIn;
  if (has_self(BestOf(placement, blob, is_in_time))) return Duty::kHelper;
  std::vector<size_t> near = NearHelpersOf(placement, blob, ailments);
  if (!holdings.empty()) near = NearHelpersAtWork(placement, std::move(near), keepers, holdings);
  return has_self(near) ? Duty::kNearHelper : Duty::kNone;
}

bool IsDue(Duty duty, const net::Placement& placement, size_t copies, bool spread, bool crowded) {
  const bool has_too_few = copies < placement.copies();
  if (duty == Duty::kStandIn) return has_too_few || !spread || !crowded;
  if (duty == Duty::kHelper) return (has_too_few || !spread) && copies > 0;
  if (duty == Duty::kNearHelper) return has_too_few && !crowded;
  return duty == Duty::kOwner;
}

std::vector<size_t> KeepersOf(const net::Placement& placement, const BlobId& blob,
                              const Ailments& ailments) {
  return BestOf(placement, blob, [&](size_t member) {
    return !ailments.lost.contains(placement.members()[member].address);
  });
}

}  // namespace lacuna::origin
