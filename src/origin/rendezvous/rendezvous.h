// Where hosts that want the same pieces meet. Any origin can be the rendezvous of any table, and
// one that restarts or takes over relearns all that it needs from the next announcements.
#pragma once

#include <cstdint>
#include <mutex>
#include <string>

#include "base/clock.h"
#include "base/result.h"
#include "net/rendezvous_wire.h"
#include "origin/rendezvous/swarm_directory.h"

namespace lacuna::origin {

// Thread-safe. It waits for neither disk nor network.
class Rendezvous {
 public:
  explicit Rendezvous(DirectoryLimits limits = {}, uint64_t seed = std::random_device()())
      : directory_(limits, seed) {}

  // The caller has checked that the host may read the table, and filled in its address. Fails with
  // kInvalid if the announcement contradicts itself.
  Result<net::Introduction> Announce(const std::string& table,
                                     const net::Announcement& announcement, Deadline now);

 private:
  std::mutex mutex_;
  SwarmDirectory directory_;
};

}  // namespace lacuna::origin
