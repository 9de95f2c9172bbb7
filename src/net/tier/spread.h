// Requests that must reach particular origins: uploads and claims.
#pragma once

#include <functional>
#include <span>
#include <vector>

#include "net/tier/origins.h"
#include "net/tier/roster.h"

namespace lacuna::net {

// Sends one origin the blobs with these indexes. The flag is for Origins::SendWatched().
using Courier =
    std::function<Task<Outcome>(Address origin, std::vector<size_t> indexes, bool has_stand_in)>;

// Gets each blob to `copies` origins, in WritingOrder(), and to `wanted` if so many are well.
// An overloaded origin is waited for, so that its copies don't end up in the wrong place.
Task<Status> Spread(Origins& origins, const Roster& roster, std::span<const Digest> blobs,
                    size_t copies, size_t wanted, Courier courier, Limit limit);

// The steps that Spread() shares with a file's chain.

Status CheckSomeActive(const Roster& roster);
// The active members: those that are `fit` as if they were the whole tier, so that a stand-in is in
// the domain that needs it, and then the others, with those that are down last.
std::vector<size_t> WritingOrder(const Origins& origins, const Roster& roster, const Digest& blob,
                                 const Placement::Usable& fit);
// Repeats `attempt` while the origin is overloaded, and once after a lost connection if no other
// origin could stand in.
Task<Outcome> Insist(Origins& origins, Address origin, std::function<Task<Outcome>()> attempt,
                     bool has_stand_in, Limit limit);
// The error of a write that has run out of origins, from the failure of each.
Error TooFew(const Roster& roster, size_t copies, const std::vector<Error>& failures);

}  // namespace lacuna::net
