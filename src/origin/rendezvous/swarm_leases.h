// Decides, for the whole fleet, which host fetches which piece from the origins.
#pragma once

#include <vector>

#include "base/clock.h"
#include "net/rendezvous_wire.h"
#include "origin/rendezvous/swarm_directory.h"

namespace lacuna::origin {

struct Lease {
  net::PieceSet pieces;
  bool more = false;
};

// Leases some of the announcement's unsourced pieces, and records that. `covered` is as in
// ContactChoice.
Lease GrantLease(Swarm& swarm, const net::Announcement& announcement,
                 const std::vector<bool>& covered, Deadline now);

}  // namespace lacuna::origin
