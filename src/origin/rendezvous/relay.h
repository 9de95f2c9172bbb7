// Takes an announcement from the origin that a host chose to the table's rendezvous.
//
// Hosts can't agree on a rendezvous by themselves. A busy host takes a slow answer for a dead
// origin, and each further origin that acts as rendezvous leases every piece again. Origins are
// few, and ping each other. They also spare the rendezvous a handshake with every host.
#pragma once

#include <atomic>
#include <cstdint>
#include <string>

#include "net/transport/task.h"
#include "origin/catalog/peers.h"
#include "origin/rendezvous/rendezvous.h"

namespace lacuna::origin {

// Thread-safe. Both calls return the encoded introduction.
class Relay {
 public:
  explicit Relay(Peers& peers) : peers_(peers) {}

  // Asks the first origin in the table's ranking that answers pings, which may be this one.
  net::Task<Result<std::string>> Forward(std::string table, net::Announcement announcement);
  // For an announcement that another origin has forwarded, and that must go no further.
  Result<std::string> AnswerHere(const std::string& table, const net::Announcement& announcement);

  uint64_t forwarded() const { return forwarded_; }
  const Rendezvous& rendezvous() const { return rendezvous_; }

 private:
  Peers& peers_;
  Rendezvous rendezvous_;
  std::atomic<uint64_t> forwarded_ = 0;
};

}  // namespace lacuna::origin
