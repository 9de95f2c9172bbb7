// Gets a host whatever its mirror lacks, from other hosts or from the origins.
#pragma once

#include <cstdint>
#include <memory>
#include <span>
#include <stop_token>
#include <string>
#include <vector>

#include "base/hash.h"
#include "base/result.h"
#include "fill/fill.h"
#include "fill/peer_options.h"
#include "format/file_entry.h"
#include "format/footer.h"
#include "format/root.h"
#include "format/token.h"
#include "format/tree/page.h"
#include "mirror/types.h"

namespace lacuna::mirror {
class Mirror;
}
namespace lacuna::net {
class Tier;
class TlsContext;
}  // namespace lacuna::net

namespace lacuna::fill {

struct FillerOptions {
  // The host's certificate, for links to other hosts. Without it there are none.
  std::shared_ptr<net::TlsContext> tls;
  PeerOptions peers;
};

// Since the host started. Bytes count all that arrived, discarded ones too.
struct FillCounters {
  uint64_t chunk_bytes_from_origins = 0;
  uint64_t chunk_bytes_from_peers = 0;
  uint64_t chunk_bytes_carried = 0;
  uint64_t metadata_bytes_fetched = 0;  // Roots, pages and footers, as compressed in transit.
  uint64_t bytes_served_to_peers = 0;
  uint64_t bad_transfers = 0;                 // Arrivals that did not match their hash.
  uint64_t chunks_refetched = 0;              // Because the local copy was damaged.
  uint64_t fills_active = 0;                  // Now.
  uint64_t peers_connected = 0;               // Now.
  Deadline last_from_peer = Deadline::min();  // When one last delivered a piece.
};

// Thread-safe; every call but Start() blocks. Calls that want the same bytes at the same time
// share one transfer. Whatever is returned has been checked against the hash that named it.
//
// Errors: kMissing when bytes can't be had or kept (origins unreachable or overloaded, over the
// budget, disk full or failing), kDenied without a grant for the table, kCancelled after `stop`.
class Filler {
 public:
  // `mirror` and `tier` must outlive the filler, and the filler its fills.
  static Result<std::unique_ptr<Filler>> Create(mirror::Mirror& mirror, net::Tier& tier,
                                                const FillerOptions& options);
  virtual ~Filler() = default;

  // Metadata comes from the mirror if it is there, with no network. Otherwise it is fetched and
  // stored. Results are in the order asked.
  virtual Result<format::Root> Root(const format::Token& token, std::stop_token stop) = 0;
  virtual Result<std::vector<format::PagePtr>> Pages(const std::string& table,
                                                     std::span<const Digest> ids,
                                                     std::stop_token stop) = 0;
  // Excerpts that cover the columns. Of a file with an outline it fetches only those that it lacks.
  // A footer that came whole and that the mirror has no room for is given whole, so that a fill can
  // store it.
  virtual Result<std::vector<format::FooterPtr>> Footers(const std::string& table,
                                                         std::span<const format::FileEntry> files,
                                                         std::span<const std::string> columns,
                                                         std::stop_token stop) = 0;

  // Pins what is held, reserves room for the rest and returns while it is being fetched. With
  // nothing missing it uses no network. List files in the order in which they will be read. A fill
  // whose purpose is not a query is fetched ahead.
  virtual Result<std::unique_ptr<Fill>> Start(std::vector<format::FileChunks> needs,
                                              std::stop_token stop, mirror::Tenant tenant = {}) = 0;

  // The same filler, for metadata that is fetched ahead. Such a transfer gives way to queries, here
  // and at the origins, and a query that needs some of its pieces takes them over.
  virtual Filler& Ahead() = 0;

  virtual FillCounters counters() const = 0;
};

}  // namespace lacuna::fill
