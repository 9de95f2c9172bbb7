// Whether a client that has reached this origin means this origin's tier.
#pragma once

#include <string>

#include "base/result.h"
#include "net/http/http.h"
#include "origin/core.h"

namespace lacuna::origin {

// A machine may leave one tier for another while the first one's clients still have its address.
// Fails with kUnavailable (cluster_differs) if net::kSeedsHeader lists this origin among others
// that were mostly never in its tier, or if net::kTierHeader has any such address.
Status CheckMeansThisTier(Core& core, const net::Headers& headers);

// The value of net::kKnownHeader.
std::string KnownAddresses(Core& core);

// An origin whose `advertise` has changed may still be reached at its old address. It answers for
// no other seat than its own, or its one disk would count as two.
Status CheckMeansThisSeat(Core& core, const net::Headers& headers);

}  // namespace lacuna::origin
