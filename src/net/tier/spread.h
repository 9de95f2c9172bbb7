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

// Gets each blob to `copies` origins, in rank order, the next in rank standing in for one that
// fails. An overloaded origin is waited for, so that its copies don't end up in the wrong place.
Task<Status> Spread(Origins& origins, const Roster& roster, std::span<const Digest> blobs,
                    size_t copies, Courier courier, Limit limit);

}  // namespace lacuna::net
