// Where a host is.
#pragma once

#include "fill/peer/world.h"

namespace lacuna::fill::peer {

struct Place {
  Duration distance{};    // The round trip to the origins if they are far, and otherwise zero.
  bool labelled = false;  // It has a `site`.

  static Place Of(const World& world, bool labelled);
  bool far() const { return distance > Duration(); }
  // Whether the host at `link` is far nearer than the origins.
  bool IsNear(const Link& link, const Tuning& tuning) const;
  // Whether it is behind the same uplink. It must have spoken.
  bool Shares(const Link& link, const Tuning& tuning) const;
};

}  // namespace lacuna::fill::peer
