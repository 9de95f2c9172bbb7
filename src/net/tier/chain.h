// Uploading a file once: the first origin gets it from this node, and each other from the one
// before, as it arrives. See journal/chain.md.
#pragma once

#include "net/tier/file_link.h"
#include "net/tier/paces.h"
#include "net/tier/roster.h"

namespace lacuna::net {

// Returns once each of Placement::copies() origins has itself said that its copy is checked and
// durable. Another stands in for one that fails or is slow, in the same domain if it can.
Task<Status> SendAlongChain(Origins& origins, Paces& paces, const Roster& roster,
                            const Parcel& parcel, Limit limit);

}  // namespace lacuna::net
