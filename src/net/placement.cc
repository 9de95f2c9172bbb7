#include "net/placement.h"

#include <algorithm>
#include <cmath>
#include <numeric>
#include <set>
#include <tuple>

#include "net/shares.h"

namespace lacuna::net {

Placement::Placement(std::vector<Member> members)
    : members_(std::move(members)), domains_(members_) {
  std::vector<Disk> disks;
  for (const Member& member : members_) {
    seeds_.push_back(FastHash(member.address));
    domain_of_.push_back(domains_.Of(member.address).value_or(0));
    if (!member.retiring) disks.push_back({domain_of_.back(), member.labels.capacity_bytes});
  }
  active_ = disks.size();
  Shares shares = ShareOutCopies(disks);
  quotas_ = std::move(shares.quotas);
  if (shares.weights.empty()) return;
  auto weight = shares.weights.begin();
  for (const Member& member : members_) weights_.push_back(member.retiring ? 1 : *weight++);
}

size_t Placement::copies(BlobKind kind) const {
  if (kind == BlobKind::kFile || domains_.count() == 0) return std::min(kCopies, active_);
  // Two of a file's owners may share a site.
  const size_t at_every_site = domains_.level() == Domains::Level::kSite ? domains_.count() + 1 : 0;
  return std::min(std::max(kPageCopies, at_every_site), active_);
}

std::vector<size_t> Placement::Rank(const Digest& blob) const {
  return Rank(blob, [](size_t /*member*/) { return true; });
}

std::vector<size_t> Placement::Rank(const Digest& blob, const Usable& usable) const {
  // Each member draws a time from an exponential distribution with its weight as the rate.
  std::vector<std::tuple<bool, bool, double, uint64_t>> draws;
  draws.reserve(members_.size());
  size_t candidates = 0;
  for (size_t member = 0; member < members_.size(); ++member) {
    const uint64_t hash = FastHash(blob.view(), seeds_[member]);
    const double uniform = std::ldexp(static_cast<double>(hash >> 11U) + 1, -53);
    const double time = weights_.empty() ? 0 : -std::log(uniform) / weights_[member];
    const bool is_candidate = !members_[member].retiring && usable(member);
    draws.emplace_back(members_[member].retiring, !is_candidate, time, ~hash);
    candidates += is_candidate ? 1 : 0;
  }
  std::vector<size_t> ranking(members_.size());
  std::iota(ranking.begin(), ranking.end(), 0);
  std::ranges::sort(ranking, [&](size_t a, size_t b) { return draws[a] < draws[b]; });
  if (domains_.count() > 0) MoveOwnersFirst(std::span(ranking).first(candidates));
  return ranking;
}

// A file's copies go to the first members whose domains are within their quotas. Any other copy
// goes to the first member of a domain that has the fewest.
void Placement::MoveOwnersFirst(std::span<size_t> ranking) const {
  std::vector<size_t> taken(domains_.count());
  const size_t owners = std::min(copies(BlobKind::kPage), ranking.size());
  for (size_t rank = 0; rank < owners; ++rank) {
    const std::span<size_t> rest = ranking.subspan(rank);
    const auto next = std::ranges::min_element(rest, {}, [&](size_t member) {
      const size_t domain = domain_of_[member];
      return rank < kCopies && taken[domain] < quotas_[domain] ? 0 : taken[domain];
    });
    ++taken[domain_of_[*next]];
    std::rotate(rest.begin(), next, next + 1);
  }
}

bool Placement::Suffice(std::span<const size_t> holders) const {
  std::set<std::string> addresses;
  for (const size_t member : holders) {
    if (!members_[member].retiring) addresses.insert(members_[member].address);
  }
  return addresses.size() >= copies() && domains_.SurvivesAnyOne(addresses);
}

std::vector<size_t> Placement::Complete(std::span<const size_t> holders,
                                        std::span<const size_t> candidates) const {
  std::set<size_t> members;
  std::set<size_t> spanned;
  const auto take = [&](size_t member) {
    if (members_[member].retiring || !members.insert(member).second) return false;
    spanned.insert(domain_of_[member]);
    return true;
  };
  std::ranges::for_each(holders, take);
  std::vector<size_t> added;
  for (const size_t member : candidates) {
    if (domains_.count() == 0 || spanned.size() >= 2) break;
    if (!spanned.contains(domain_of_[member]) && take(member)) added.push_back(member);
  }
  for (const size_t member : candidates) {
    if (members.size() < copies() && take(member)) added.push_back(member);
  }
  return added;
}

}  // namespace lacuna::net
