// How a command learns which certificates are revoked, since nobody renews its bundle's list.
#pragma once

#include <thread>

#include "net/tier.h"

namespace lacuna::net {

// A revoked origin may not know that it is, or may not say. So this compares lists with most of the
// origins that are well before it returns, and then listens to a few for as long as it lives. If
// they don't answer it returns all the same, and keeps trying. `tier` must outlive it.
[[nodiscard]] std::jthread WatchRevocations(Tier& tier);

}  // namespace lacuna::net
