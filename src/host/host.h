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
  Path definitions;               // The team's, or empty.
  bool socket_for_group = false;  // Otherwise only its owner can open it.
  std::optional<net::Address> metrics_listen;
  net::TierOptions tier;
  fill::FillerOptions filler;  // Its `tls` is taken from `tier`.

  std::optional<uint64_t> disk_budget_bytes;  // See mirror::Options for the default.
  // For the daemon and its workers together. The default is a quarter of the machine's, and at
  // most three quarters of the control group's limit.
  std::optional<uint64_t> memory_bytes;
  size_t threads = 0;        // For each query. 0 means one for each core that the host may use.
  Duration query_timeout{};  // For queries that name none. Zero means none.
  bool follow = true;
  bool reuse = true;  // Otherwise every answer is computed afresh.
  uint64_t fetch_limit_bytes = 100'000'000'000;
};

// Fails if no machine could start a host with them. It opens no file.
Status CheckOptions(const HostOptions& options);

class Host {
 public:
  // Serves from the moment that this returns, and needs no origin to start. Fails with kConflict if
  // another host has the data folder or the socket.
  static Result<std::unique_ptr<Host>> Start(FileSystem& file_system, const HostOptions& options);

  // Cancels the running queries and waits for them.
  virtual ~Host() = default;
};

}  // namespace lacuna::host
