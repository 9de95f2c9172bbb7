// Where hosts that want the same pieces meet. Any origin can be the rendezvous of any table, and
// one that restarts or takes over relearns all that it needs from the next announcements.
#pragma once

#include <atomic>
#include <cstdint>
#include <deque>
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
  // kInvalid if the announcement contradicts itself. One that is sent again gets the same lease.
  Result<net::Introduction> Announce(const std::string& table,
                                     const net::Announcement& announcement, Deadline now);

  uint64_t pieces_leased() const { return pieces_leased_; }
  uint64_t pieces_relieved() const { return pieces_relieved_; }  // Leased to starved hosts.

 private:
  struct Grant {
    std::string table;
    net::Announcement announcement;
    net::Introduction introduction;
    Deadline at;
  };

  Result<net::Introduction> IntroduceLocked(const std::string& table,
                                            const net::Announcement& announcement, Deadline now);

  std::mutex mutex_;
  SwarmDirectory directory_;
  std::deque<Grant> recent_grants_;  // Oldest first.
  std::atomic<uint64_t> pieces_leased_ = 0;
  std::atomic<uint64_t> pieces_relieved_ = 0;
};

}  // namespace lacuna::origin
