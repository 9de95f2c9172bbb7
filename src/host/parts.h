// What the calls of a running host work with.
#pragma once

#include <cstddef>
#include <cstdint>

#include "fill/filler.h"
#include "host/heads.h"
#include "mirror/mirror.h"
#include "query/engine.h"

namespace lacuna::host {

class HostMetrics;
class SpillAccount;

struct Parts {
  mirror::Mirror& mirror;
  fill::Filler& filler;
  query::Engine& engine;
  Heads& heads;
  HostMetrics& metrics;
  SpillAccount& spill;
  uint64_t fetch_limit_bytes = 0;
  size_t threads = 1;
  uint64_t request_bytes_max = 0;  // Of a request with the user's own tables.
};

}  // namespace lacuna::host
