// The members of the tier at one moment.
#pragma once

#include <memory>
#include <set>
#include <string>
#include <vector>

#include "net/address.h"
#include "net/placement.h"
#include "net/wire.h"

namespace lacuna::net {

struct Roster {
  uint64_t revision = 0;
  Placement placement;
  std::vector<Address> addresses;  // Of placement.members(), in the same order. Never empty.
  // The members that the origin which gave it could not reach. Only advice, for new copies.
  std::set<std::string> silent;

  bool IsSilent(size_t member) const {
    return silent.contains(placement.members()[member].address);
  }
};

using RosterPtr = std::shared_ptr<const Roster>;

}  // namespace lacuna::net
