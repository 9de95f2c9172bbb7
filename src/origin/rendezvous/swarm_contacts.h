// Chooses the hosts that an announcing host should connect to.
#pragma once

#include <random>
#include <vector>

#include "net/rendezvous_wire.h"
#include "origin/rendezvous/swarm_directory.h"

namespace lacuna::origin {

struct ContactChoice {
  std::vector<net::Contact> contacts;
  // For each unsourced piece of the announcement, whether one of the contacts wanted it too. As
  // links work both ways, the hosts that want a piece then form a connected graph.
  std::vector<bool> covered;
};

ContactChoice ChooseContacts(Swarm& swarm, const net::Announcement& announcement,
                             std::mt19937_64& random);

}  // namespace lacuna::origin
