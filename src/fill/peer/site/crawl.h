// Finds whether a download's neighbours at the site send far more slowly than the origins would.
// The host then reads from both, though that costs the uplink a second copy.
#pragma once

#include <cstdint>
#include <map>
#include <optional>

#include "fill/peer/exchange.h"
#include "net/schedule/lanes.h"

namespace lacuna::fill::peer::site {

// What a host remembers from one download to the next.
struct Speeds {
  std::optional<double> read_bytes_per_second;  // Of its last read from an origin.
  std::optional<double> fill_bytes_per_second;  // Of all such reads together, while any ran.
  std::map<net::HostId, Deadline> slow_until;
};

class CrawlWatch {
 public:
  struct Moment {
    Duration trial{};      // How long neighbours are watched before they are judged.
    bool crowded = false;  // Then they are slow for having many to serve, and so would origins be.
    bool refused = false;  // They have long been turning this host away.
    net::Lanes::Sample read;
  };

  CrawlWatch(const World& world, Speeds& speeds, const Exchange& exchange)
      : world_(world), speeds_(speeds), exchange_(exchange), since_(world.now()) {}

  void Tick(const Moment& moment);
  void NoteRead(const net::Lanes::Sample& read);
  bool crawling() const { return crawling_; }
  // Otherwise a short read should show what the origins can do.
  bool knows_origins() const { return speeds_.read_bytes_per_second.has_value(); }

 private:
  double LeastRate(const Moment& moment) const;

  const World& world_;
  Speeds& speeds_;
  const Exchange& exchange_;
  // Since when neighbours have had more to send, and how much they had sent by then.
  Deadline since_;
  uint64_t bytes_ = 0;
  bool judged_ = false;
  bool crawling_ = false;
};

}  // namespace lacuna::fill::peer::site
