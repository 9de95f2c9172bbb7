// The rules that a tier switches to after kRules, which are 0.4.0's, and in the same way.
#pragma once

#include <cstdint>

namespace lacuna::net {

// Those of 0.5.0, in which a version may list its corrected rows' places.
inline constexpr uint64_t kRulesWithMoves = 2;
inline constexpr uint64_t kLatestRules = kRulesWithMoves;

}  // namespace lacuna::net
