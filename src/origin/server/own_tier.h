// Whether a client that has reached this origin means this origin's tier.
#pragma once

#include <string_view>

#include "base/result.h"
#include "origin/core.h"

namespace lacuna::origin {

// `seeds` is as in net::kSeedsHeader. Fails with kUnavailable (cluster_differs) if they list this
// origin among others that were mostly never in its tier, as when a machine has left one tier for
// another and the first one's clients still have its address. Seeds that are spelt otherwise than
// the tier spells its members tell nothing.
Status CheckMeansThisTier(Core& core, std::string_view seeds);

}  // namespace lacuna::origin
