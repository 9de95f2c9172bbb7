// A batched read from the copies of its blobs, going round origins that fail, stall or crawl.
#pragma once

#include <string>
#include <vector>

#include "net/tier/batch.h"
#include "net/tier/origins.h"
#include "net/tier/roster.h"

namespace lacuna::net {

struct ReadJob {
  std::string table;
  const Batch& batch;
  const ItemSink& sink;
  Limit limit;
  std::vector<bool> accepted;  // By index. A second attempt skips these.
  bool sink_failed = false;
};

// Ends when every item has been accepted, or as soon as one can't be had.
Task<Status> ReadBatch(Origins& origins, const Roster& roster, ReadJob& job);

}  // namespace lacuna::net
