// Runs a Trader in the real world: supplies orders from the origins and other hosts, and serves
// those in turn.
#pragma once

#include <cstdint>
#include <memory>

#include "base/result.h"
#include "fill/peer_options.h"
#include "fill/transfers.h"
#include "mirror/mirror.h"
#include "net/tier.h"
#include "net/tls/tls.h"

namespace lacuna::fill::peer {

// Since the mesh started. What was received counts even if it was bad or no longer wanted.
struct Traffic {
  uint64_t chunk_bytes_received = 0;
  uint64_t metadata_bytes_received = 0;
  uint64_t bytes_served = 0;
  uint64_t links = 0;  // Now.
};

// Thread-safe.
class Mesh : public Supplier {
 public:
  // A null `tls` turns peers off. Fails if an address is malformed or can't be listened on.
  // `mirror` and `tier` must outlive the mesh.
  static Result<std::unique_ptr<Mesh>> Start(mirror::Mirror& mirror, net::Tier& tier,
                                             std::shared_ptr<net::TlsContext> tls,
                                             PeerOptions options);

  virtual Traffic traffic() const = 0;
};

}  // namespace lacuna::fill::peer
