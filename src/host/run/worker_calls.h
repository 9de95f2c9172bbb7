// A query's source and its fills, as a worker calls them.
#pragma once

#include <cstdint>
#include <map>
#include <memory>
#include <set>
#include <stop_token>
#include <string>
#include <string_view>
#include <vector>

#include "base/bytes.h"
#include "base/lru_map.h"
#include "base/mutex.h"
#include "base/result.h"
#include "host/pool/pool.h"
#include "host/run/query_claims.h"
#include "host/run/shelf_calls.h"
#include "host/run/timeline.h"
#include "query/source.h"

namespace lacuna::host {

// The body of a reply: `head`, and then bytes that `owners` keep alive.
struct CallReply {
  ByteWriter head;
  std::vector<std::string_view> tail;
  std::vector<std::shared_ptr<const void>> owners;
};

// For a message that no sound worker sends.
[[nodiscard]] Error Garbled();

// Thread-safe, but for kResolve, kPages, kFooters and kRepeat. `stop` ends its waits for chunks.
class WorkerCalls {
 public:
  WorkerCalls(query::Source& source, Timeline& timeline, Worker& worker, uint64_t footer_bytes_max,
              std::stop_token stop, ShelfCalls shelf, QueryClaims& claims);

  // Whether the call may wait for something that a later one brings about, or for long while the
  // engine's other threads have calls to make.
  bool MayWait(Kind kind) const;
  Status Answer(Kind kind, std::string_view body, CallReply& reply);

 private:
  struct OpenFill {
    std::unique_ptr<fill::Fill> fill;
    std::vector<format::FooterPtr> footers;  // by file
  };

  Status Resolve(ByteReader& in, CallReply& reply);
  Status Pages(ByteReader& in, CallReply& reply);
  // With no `reply`, it only loads them, or for kAnnounceFooters begins to.
  Status Footers(Kind kind, ByteReader& in, CallReply* reply);
  // The reply is empty if it stops short, since the query should run instead.
  Status Repeat(ByteReader& in, CallReply& reply);
  Status RepeatFill(std::vector<format::FileChunks> needs);
  Result<query::LoadedFooters> LoadFooters(const query::FooterRequest& request);
  Result<std::vector<format::FileChunks>> Needs(ByteReader& in);
  Status AboutNeeds(Kind kind, ByteReader& in, CallReply& reply);
  Status AboutFill(Kind kind, ByteReader& in, CallReply& reply);
  Status Read(OpenFill& open, ByteReader& in, CallReply& reply);

  query::Source& source_;
  Timeline& timeline_;
  Worker& worker_;
  const std::stop_token stop_;
  const ShelfCalls shelf_;
  QueryClaims& claims_;

  mutable Mutex mutex_;
  // That the worker may name in its next fill.
  LruMap<Digest, format::FooterPtr> footers_ LACUNA_GUARDED_BY(mutex_);
  // By table, all that it has asked for.
  std::map<std::string, std::set<std::string>> columns_ LACUNA_GUARDED_BY(mutex_);
  uint64_t last_fill_ LACUNA_GUARDED_BY(mutex_) = 0;
  std::map<uint64_t, std::shared_ptr<OpenFill>> fills_ LACUNA_GUARDED_BY(mutex_);
};

}  // namespace lacuna::host
