// The calls that bring a file in: from its publisher, or from the origin before this one in a
// chain (net/chain_wire.h). The caller has admitted the client.
#pragma once

#include <atomic>
#include <cstdint>
#include <functional>
#include <string>

#include "net/http/async_exchange.h"
#include "origin/core.h"
#include "origin/store/arrivals.h"
#include "origin/store/fronts.h"

namespace lacuna::net {
struct CopyRequest;
}  // namespace lacuna::net

namespace lacuna::origin {

// Thread-safe, with the contract of Downloads. However a file came, it is checked and made durable
// in the same way, under its publisher's stage and grant.
class Uploads {
 public:
  Uploads(Core& core, Arrivals& arrivals) : core_(core), arrivals_(arrivals) {}

  // The caller has checked the grant.
  net::Task<Status> Put(net::AsyncExchange& exchange, const net::Route& route);
  net::Task<Status> Copy(net::AsyncExchange& exchange);
  Result<std::string> Progress(const net::Identity& client, std::string_view body);

  Fronts& fronts() { return fronts_; }
  uint64_t bytes_received() const { return bytes_received_; }

 private:
  using Append = std::function<Status(std::string_view)>;  // It blocks.
  using Supply = std::function<net::Task<Status>(const Append&)>;

  net::Task<Status> Take(net::AsyncExchange& exchange, const net::CopyRequest& file, Supply supply,
                         const std::vector<uint32_t>& front_leaves = {});
  Status KeepFront(const net::CopyRequest& file, const BlobStore::Upload& upload,
                   const std::vector<uint32_t>& leaves);
  Status Download(const net::CopyRequest& request, const Append& append,
                  const std::stop_token& stop);

  Core& core_;
  Arrivals& arrivals_;
  Fronts fronts_;
  std::atomic<uint64_t> bytes_received_ = 0;
};

}  // namespace lacuna::origin
