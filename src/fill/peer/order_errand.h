// Part of a real order, as an errand.
#pragma once

#include <cstdint>
#include <functional>
#include <memory>

#include "fill/peer/shelf.h"
#include "fill/peer/world.h"
#include "fill/transfers.h"
#include "net/peer/loop.h"
#include "net/tier.h"

namespace lacuna::fill::peer {

struct ErrandMeans {
  net::PeerLoop& loop;
  net::Tier& tier;
  Shelf& shelf;
};

// For as many pieces from `first` as one list may have. Once they are stored it calls `then`, and
// if they can't be it fails the order.
std::shared_ptr<Errand> MakeErrand(ErrandMeans means, std::shared_ptr<Order> order, uint32_t first,
                                   std::function<void()> then);

}  // namespace lacuna::fill::peer
