// The eviction policy: a chunk's heat is the count of its uses, each decayed by age.
#pragma once

#include <algorithm>
#include <atomic>
#include <cmath>
#include <cstdint>

namespace lacuna::mirror {

// The order of eviction, lowest first. Every dead chunk is below zero, and every other is not.
using Rank = int64_t;

inline Rank RankOf(float heat, bool dead) {
  constexpr double kStepsPerHalfLife = 1 << 17;
  constexpr Rank kDeadOffset = Rank{1} << 60U;
  return static_cast<Rank>(heat * kStepsPerHalfLife) - (dead ? kDeadOffset : 0);
}

// A chunk that is fetched again after an eviction is a *visitor* if, before this use, it was colder
// than everything that stayed. Otherwise a loop that is a little larger than the budget would evict
// each chunk just before its next use. A visitor gains heat as others do, so one that comes back
// sooner than the coldest resident is used is not a visitor the next time.
//
// A visitor is evicted before every resident, once a 32nd of the budget has been fetched since its
// last use. If it is still held and used again after that long, it becomes a resident.
inline constexpr Rank kVisitorRank = 1;
inline constexpr uint64_t kVisitShare = 32;

// Heat is kept as log2 of the sum of 2^(time of each use), with time in half-lives. All heats then
// decay alike, so a stored one never needs updating and the lowest is always the coldest. Time is
// measured in bytes admitted, so an idle host forgets nothing. Thread-safe.
class HeatClock {
 public:
  // Far enough from 0 that a chunk which was never used adds nothing to its first use.
  static constexpr double kStart = 64;

  HeatClock(double now, double half_life_budgets, uint64_t budget_bytes)
      : now_(std::max(now, kStart)),
        half_life_bytes_(std::max(half_life_budgets * static_cast<double>(budget_bytes), 1.0)),
        visit_bytes_(budget_bytes / kVisitShare) {}

  double now() const { return now_; }

  // Each fill moves time a little, so that recency still counts when nothing is admitted.
  void Advance(uint64_t bytes_admitted) {
    now_ += kTick + (static_cast<double>(bytes_admitted) / half_life_bytes_);
  }

  // About the time at which so many fewer bytes had been admitted.
  double Ago(uint64_t bytes) const {
    return now_ - (static_cast<double>(bytes) / half_life_bytes_);
  }

  // A visitor that was last used before this time has outstayed its visit.
  double visits_began() const { return Ago(visit_bytes_); }

  // One query's use of its chunks.
  class Use {
   public:
    // The queries of a sweep share a few columns and all footers, so for a while those seem to be
    // much in use. So the larger a query's share of the budget, the fewer uses it can add up to:
    // from 16 for a 32nd down to 2 for a quarter. A small query that recurs then outranks them.
    Use(double now, double budget_share)
        : now_(now), lead_max_(std::clamp(-std::log2(budget_share) - 1, kLeadMin, kLeadMax)) {}

    double now() const { return now_; }
    float After(float heat) const {
      const double lead = std::min(lead_max_, std::log2(1 + std::exp2(heat - now_)));
      return std::max(heat, static_cast<float>(now_ + lead));
    }

   private:
    double now_;
    double lead_max_;
  };

 private:
  static constexpr double kTick = 1e-5;
  // No chunk counts for more than 2^kLeadMax uses, so a new hot set soon displaces an old one.
  static constexpr double kLeadMax = 4;
  static constexpr double kLeadMin = 1;

  std::atomic<double> now_;
  const double half_life_bytes_;
  const uint64_t visit_bytes_;
};

}  // namespace lacuna::mirror
