// What `lacuna cluster status`, `retire`, `forget` and `recover` ask of an origin. Calls block.
#pragma once

#include "net/wire.h"
#include "origin/core.h"
#include "origin/upkeep/steward.h"

namespace lacuna::origin {

struct StandingRequest;

// Asks every member, and waits two seconds at most for them.
net::ClusterStatus GatherStatus(Core& core, const Steward& steward);

// Refuses to forget an origin that answers and still has copies that others lack.
Result<net::Membership> ChangeStanding(Core& core, const Steward& steward,
                                       const StandingRequest& request);

}  // namespace lacuna::origin
