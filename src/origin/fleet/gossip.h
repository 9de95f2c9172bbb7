// One origin collects what hosts and publishers have told each of the others, and they ask it, so
// that any one can answer for the whole fleet. One that restarts gets everything back.
#pragma once

#include <map>
#include <set>
#include <string>

#include "origin/catalog/peers.h"
#include "origin/fleet/fleet.h"

namespace lacuna::origin {

// For one thread. The arguments must outlive it.
class Gossip {
 public:
  Gossip(Peers& peers, Fleet& fleet) : peers_(peers), fleet_(fleet) {}

  // The collector, which is the first member that is well, asks all that are up. Any other asks it
  // and one more. Blocks.
  void Round();

 private:
  // Returns those that have more.
  std::set<std::string> Ask(const std::set<std::string>& addresses);

  Peers& peers_;
  Fleet& fleet_;
  std::string collector_;
  size_t turn_ = 0;
  std::map<std::string, FleetCursor> cursors_;  // By address.
};

}  // namespace lacuna::origin
