// The host daemon: answers SQL on a Unix socket from this machine's mirror.
#pragma once

#include <cstddef>
#include <cstdint>
#include <memory>
#include <optional>

#include "base/file.h"
#include "base/result.h"
#include "fill/filler.h"
#include "net/address.h"
#include "net/tier.h"

namespace lacuna::host {

inline constexpr uint64_t kMemoryBytesMin = 128'000'000;
// The program and one spilling sort need this much. A lower limit only makes the caches smaller.
inline constexpr uint64_t kMemoryCapBytesMin = 320'000'000;

struct HostOptions {
  Path data;
  Path socket;
  bool socket_for_group = false;  // Otherwise only its owner can open it.
  std::optional<net::Address> metrics_listen;
  net::TierOptions tier;
  fill::FillerOptions filler;  // Its `tls` is taken from `tier`.

  std::optional<uint64_t> disk_budget_bytes;  // See mirror::Options for the default.
  // Divided between the engine, the footers of running scans and the metadata cache. The default
  // is a quarter of the machine's.
  std::optional<uint64_t> memory_bytes;
  size_t threads = 0;  // For the engine. 0 means one for each core.
  uint64_t fetch_limit_bytes = 100'000'000'000;
};

class Host {
 public:
  // Serves from the moment that this returns, and needs no origin to start. Fails with kConflict if
  // another host has the data folder or the socket.
  static Result<std::unique_ptr<Host>> Start(FileSystem& file_system, HostOptions options);

  // Cancels the running queries and waits for them.
  virtual ~Host() = default;
};

}  // namespace lacuna::host
