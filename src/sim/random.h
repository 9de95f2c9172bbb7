#pragma once

#include <cstdint>
#include <random>

namespace lacuna::sim {

// Gives the same numbers for a seed with every standard library, which distributions do not.
class Random {
 public:
  explicit Random(uint64_t seed) : engine_(seed) {}

  uint64_t Below(uint64_t bound) { return engine_() % bound; }
  bool Percent(uint64_t chance) { return Below(100) < chance; }

 private:
  std::mt19937_64 engine_;
};

}  // namespace lacuna::sim
