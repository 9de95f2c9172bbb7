#include "net/placement.h"

#include <algorithm>
#include <numeric>
#include <tuple>

namespace lacuna::net {

Placement::Placement(std::vector<Member> members) : members_(std::move(members)) {
  for (const Member& member : members_) {
    seeds_.push_back(FastHash(member.address));
    if (!member.retiring) ++active_;
  }
}

size_t Placement::copies() const { return std::min(kCopies, active_); }

std::vector<size_t> Placement::Rank(const Digest& blob) const {
  std::vector<uint64_t> scores;
  scores.reserve(seeds_.size());
  for (const uint64_t seed : seeds_) scores.push_back(FastHash(blob.view(), seed));
  std::vector<size_t> ranking(members_.size());
  std::iota(ranking.begin(), ranking.end(), 0);
  std::ranges::sort(ranking, {}, [&](size_t member) {
    return std::tuple(members_[member].retiring, ~scores[member]);
  });
  return ranking;
}

}  // namespace lacuna::net
