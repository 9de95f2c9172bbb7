#pragma once

#include <cstdint>
#include <functional>
#include <span>

#include "base/result.h"
#include "fill/transfers.h"
#include "net/tier.h"

namespace lacuna::fill {

// Fetches some of an order's pieces, and blocks until they are delivered or `limit` stops it. It
// tells `delivered` the place of each, from any thread. Many bytes go in a few batches at once.
Status FetchFromOrigins(net::Tier& tier, Order& order, std::span<const uint32_t> places,
                        const net::Limit& limit, const std::function<void(uint32_t)>& delivered);

}  // namespace lacuna::fill
