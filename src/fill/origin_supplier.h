#pragma once

#include <cstddef>
#include <cstdint>
#include <functional>
#include <memory>
#include <span>

#include "base/result.h"
#include "base/thread_pool.h"
#include "fill/transfers.h"
#include "net/tier.h"

namespace lacuna::fill {

// Fetches some of an order's pieces, and blocks until they are delivered or `limit` stops it. It
// tells `delivered` the place of each, from any thread. A crowded `limit` keeps
// the pieces in one batch; otherwise many bytes go in a few batches at once.
Status FetchFromOrigins(net::Tier& tier, Order& order, std::span<const uint32_t> places,
                        const net::Limit& limit,
                        const std::function<void(uint32_t)>& delivered = {});

// Supplies each order whole from the origins.
class OriginSupplier final : public Supplier {
 public:
  explicit OriginSupplier(net::Tier& tier) : tier_(tier) {}

  void Supply(std::shared_ptr<Order> order) override;

 private:
  // Further orders wait their turn.
  static constexpr size_t kOrdersMax = 64;

  net::Tier& tier_;
  ThreadPool workers_{kOrdersMax};
};

}  // namespace lacuna::fill
