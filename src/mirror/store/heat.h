// The eviction policy: a chunk's heat is the count of its uses, each decayed by age.
#pragma once

#include <algorithm>
#include <atomic>
#include <cmath>
#include <cstdint>

namespace lacuna::mirror {

// Heat is kept as log2 of the sum of 2^(time of each use), with time in half-lives. All heats then
// decay alike, so a stored one never needs updating and the lowest is always the coldest. Time is
// measured in bytes admitted, so an idle host forgets nothing. Thread-safe.
class HeatClock {
 public:
  // Far enough from 0 that a chunk which was never used adds nothing to its first use.
  static constexpr double kStart = 64;

  HeatClock(double now, double half_life_bytes)
      : now_(std::max(now, kStart)), half_life_bytes_(std::max(half_life_bytes, 1.0)) {}

  double now() const { return now_; }

  // Each fill moves time a little, so that recency still counts when nothing is admitted.
  void Advance(uint64_t bytes_admitted) {
    now_ += kTick + (static_cast<double>(bytes_admitted) / half_life_bytes_);
  }

  static float AfterUse(float heat, double now) {
    return static_cast<float>(now + std::min(kLeadMax, std::log2(1 + std::exp2(heat - now))));
  }

 private:
  static constexpr double kTick = 1e-5;
  // No chunk counts for more than 2^kLeadMax uses, so a new hot set soon displaces an old one.
  static constexpr double kLeadMax = 4;

  std::atomic<double> now_;
  const double half_life_bytes_;
};

// The order of eviction, lowest first. Every dead chunk is below zero, and every other is not.
using Rank = int64_t;

inline Rank RankOf(float heat, bool dead) {
  constexpr double kStepsPerHalfLife = 1 << 17;
  constexpr Rank kDeadOffset = Rank{1} << 60U;
  return static_cast<Rank>(heat * kStepsPerHalfLife) - (dead ? kDeadOffset : 0);
}

}  // namespace lacuna::mirror
