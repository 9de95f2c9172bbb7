// Whether a client that has reached this origin means this origin's tier.
#pragma once

#include <string>

#include "base/result.h"
#include "net/http/http.h"
#include "origin/core.h"

namespace lacuna::origin {

// A machine may leave one tier for another while the first one's clients still have its address.
// Fails with kUnavailable (other_tier) if the client names a tier whose id this one lacks, unless
// this one has no tables yet and stands on exactly that one's addresses. Fails with kUnavailable
// (cluster_differs) if net::kTierHeader has an address that was never in this tier, or if a client
// that does not know this tier's id lists this origin among others that mostly never were.
Status CheckMeansThisTier(Core& core, const net::Headers& headers);

// Whether the client names an id that this origin does not know. The catalog may have it, or have
// tables, so it must be read before CheckMeansThisTier().
bool NamesUnknownTier(Core& core, const net::Headers& headers);

// Whether NameTier() has anything to do.
bool AwaitsId(Core& core);
// Gives a tier without an id the one that the client names, which CheckMeansThisTier() has allowed,
// or else a new one. Call it before a change that may make the first table. It blocks, and fails if
// another client has named the tier otherwise meanwhile.
Status NameTier(Core& core, const net::Headers& request);
// The same for a tier that has tables, as one does that an earlier release began.
Status NameTierIfInUse(Core& core);
// For `cluster accept-history --of-tier`: the clients of that tier take this one for theirs.
Status ReplaceTier(Core& core, const std::string& id);

// Adds the tier's name to the headers of a reply, if it has one and the client would remember it.
net::Headers WithTierName(Core& core, const net::Headers& request, net::Headers reply);

// The value of net::kKnownHeader.
std::string KnownAddresses(Core& core);

// An origin whose `advertise` has changed may still be reached at its old address. It answers for
// no other seat than its own, or its one disk would count as two. Nor does it answer an origin of
// another tier that had a member at this address, or the two tiers would merge their ledgers.
Status CheckMeansThisSeat(Core& core, const net::Headers& headers);

}  // namespace lacuna::origin
