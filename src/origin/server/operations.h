// What the `lacuna cluster` commands ask of an origin. Calls block.
#pragma once

#include "net/wire.h"
#include "origin/core.h"
#include "origin/upkeep/repair_service.h"

namespace lacuna::origin {

struct StandingRequest;

// Asks every member, and waits two seconds at most for them.
net::ClusterStatus GatherStatus(Core& core, const RepairService& repair);
// Leaves out what could name a table that the client may not read.
net::ClusterStatus AsSeenBy(const net::Identity& client, net::ClusterStatus status);

// The calls of fleet/fleet_wire.h.
Result<std::string> AnswerOfFleet(const Fleet& fleet, std::string_view path, std::string_view body);

Result<Roster> ReadRoster(Core& core);

// Refuses to forget an origin that answers and still has copies that others lack.
Result<net::Membership> ChangeStanding(Core& core, const RepairService& repair,
                                       const StandingRequest& request);

}  // namespace lacuna::origin
