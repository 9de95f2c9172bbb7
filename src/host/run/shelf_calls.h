// The daemon's side of a worker's query::ReuseStore, for one job.
#pragma once

#include <sys/types.h>

#include "base/bytes.h"
#include "base/result.h"
#include "host/reuse/shelf.h"
#include "host/reuse/tally.h"
#include "host/worker/protocol.h"

namespace lacuna::host {

// Thread-safe. Its arguments must outlive it.
class ShelfCalls {
 public:
  // Clears the tally, since only a query's last run counts. `epoch` is for Shelf::Keep.
  ShelfCalls(Shelf& shelf, uid_t user, uint64_t epoch, ReuseTally& tally);

  // For kRecall, kKeep and kReused. Returns false if the call is malformed.
  bool Answer(Kind kind, ByteReader& in, ByteWriter& reply) const;

 private:
  Shelf& shelf_;
  uid_t user_;
  uint64_t epoch_;
  ReuseTally& tally_;
};

}  // namespace lacuna::host
