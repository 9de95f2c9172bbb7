// Each origin asks every other for what hosts and publishers have told it, so that any one can
// answer for the whole fleet. One that restarts gets everything back.
#pragma once

#include <map>
#include <string>

#include "origin/catalog/peers.h"
#include "origin/fleet/fleet.h"

namespace lacuna::origin {

// For one thread. The arguments must outlive it.
class Gossip {
 public:
  Gossip(Peers& peers, Fleet& fleet) : peers_(peers), fleet_(fleet) {}

  // Asks each member that is up, once. Blocks.
  void Round();

 private:
  Peers& peers_;
  Fleet& fleet_;
  std::map<std::string, FleetCursor> cursors_;  // By address.
};

}  // namespace lacuna::origin
