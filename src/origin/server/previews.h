// What an origin adds to a head reply for a host that is behind: see net/preview.h.
#pragma once

#include <cstdint>
#include <memory>
#include <string>
#include <vector>

#include "base/lru_map.h"
#include "base/mutex.h"
#include "base/thread_pool.h"
#include "net/moment_wire.h"
#include "net/transport/task.h"
#include "origin/replication/fetcher.h"
#include "origin/store/proof_cache.h"

namespace lacuna::origin {

// Thread-safe. A head's preview is gathered once, from this disk and other origins, when a host
// first wants it. Only the head checks of the next tenth of a second wait for that.
class Previews {
 public:
  Previews(Fetcher& fetcher, ProofCache& proofs);

  // What to put after the JSON of `reply`. It is empty if no table of the request wants a preview.
  net::Task<std::string> For(const net::HeadsRequest& request, const net::HeadsReply& reply,
                             uint64_t bytes_max);

 private:
  struct Blob {
    std::string item;  // As net::AppendMetadataItem() writes it.
    uint64_t written_at = 0;
    bool for_newcomers = true;  // Also for a host that has no version of the table.
    bool outlined = false;      // It is a footer whose columns can go alone.
  };
  // The root, then the newest pages from the top down, then the newest footers.
  using Blobs = std::vector<Blob>;
  struct Preview;

  // These two return whether they could get all that they wanted.
  static bool Gather(Fetcher& fetcher, Preview& preview);
  bool TakeFootersApart(const Preview& preview);
  net::Task<std::string> ItemsOf(const Preview& preview, const net::HeadsRequest::Wanted& wanted,
                                 uint64_t bytes_max);
  std::shared_ptr<const Preview> Begin(const format::Token& head);

  Fetcher& fetcher_;
  ProofCache& proofs_;
  Mutex mutex_;
  LruMap<std::string, std::shared_ptr<Preview>> by_table_ LACUNA_GUARDED_BY(mutex_);
  ThreadPool gatherers_;
};

}  // namespace lacuna::origin
