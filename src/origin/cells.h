// Cells: a fixed plan of who fetches which stripe of a swarm's chunks from whom.
//
// A host takes each stripe from its latest owner among the 15 hosts before it, so a cell need not
// be full. It takes its own stripe from the owner in the parent cell; the first cell's owners take
// theirs from the origins. A host that starves falls back on the mesh.
#pragma once

#include "net/rendezvous_wire.h"
#include "origin/swarm_directory.h"

namespace lacuna::origin {

// For the swarm's newest member. Records the lease.
net::Introduction PlaceInCell(Swarm& swarm, Deadline now);

}  // namespace lacuna::origin
