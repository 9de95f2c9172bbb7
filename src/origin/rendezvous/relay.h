// Gives an origin's Rendezvous the clock, and the way to each table's common origin.
#pragma once

#include <atomic>
#include <cstdint>
#include <random>
#include <string>
#include <vector>

#include "net/transport/task.h"
#include "origin/catalog/peers.h"
#include "origin/rendezvous/rendezvous.h"

namespace lacuna::origin {

// Thread-safe.
class Relay {
 public:
  explicit Relay(Peers& peers) : peers_(peers) {}

  // For a host's announcement. If the common origin is slow or fails, the next takes over.
  net::Task<net::Introduction> Introduce(std::string table, net::Announcement announcement);
  // For an announcement that another origin has forwarded.
  net::Introduction IntroduceInCommon(const std::string& table,
                                      const net::Announcement& announcement);

  uint64_t announcements() const { return announcements_; }
  uint64_t forwarded() const { return forwarded_; }

 private:
  // Those that answer pings and come before this one in the table's ranking.
  std::vector<std::string> OriginsAhead(const std::string& table) const;

  Peers& peers_;
  Rendezvous rendezvous_{std::random_device()()};
  std::atomic<uint64_t> announcements_ = 0;
  std::atomic<uint64_t> forwarded_ = 0;
  std::atomic<uint32_t> forwarding_ = 0;
};

}  // namespace lacuna::origin
