// What the calls of a running host work with.
#pragma once

#include <cstddef>
#include <cstdint>

#include "base/thread_pool.h"
#include "fill/filler.h"
#include "host/freshness/heads.h"
#include "mirror/mirror.h"
#include "query/engine.h"

namespace lacuna::host {

class HostMetrics;
class MemoryTrimmer;
class RequestMemory;
class SpillAccount;

struct Parts {
  mirror::Mirror& mirror;
  fill::Filler& filler;
  query::Engine& engine;
  Heads& heads;
  ThreadPool& head_checks;  // A thread for each query that may run.
  HostMetrics& metrics;
  SpillAccount& spill;
  RequestMemory& request_memory;
  MemoryTrimmer& trimmer;
  uint64_t fetch_limit_bytes = 0;
  size_t threads = 1;
};

}  // namespace lacuna::host
