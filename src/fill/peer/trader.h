// A host's part in the exchange: all of its downloads, and its uploads. It is a state machine with
// no thread, clock, socket or randomness of its own, so a seed replays a simulated run.
#pragma once

#include <cstdint>
#include <map>
#include <memory>
#include <random>
#include <string>

#include "fill/peer/download.h"
#include "fill/peer/uploader.h"
#include "fill/peer/world.h"
#include "fill/peer_options.h"

namespace lacuna::fill::peer {

class Trader {
 public:
  static constexpr Duration kTick = net::kTick;

  Trader(World& world, const PeerOptions& options, uint32_t seed);

  // It calls Errand::End() once, perhaps before this returns.
  void Start(std::shared_ptr<Errand> errand);
  // Call it every kTick while it is busy, and otherwise every second.
  void Tick();
  bool busy() const { return !downloads_.empty() || uploader_.busy() || site_.busy(); }
  // For metadata that the host has got without a download.
  void OnHeld(const Listing& listing);
  // Ends every download.
  void Stop();

  // Any message but Hello and Data. An error means that the other host broke the protocol.
  Status OnMessage(const LinkPtr& link, const Message& message);
  // For a parcel that has begun to arrive. Zero if nobody wants it any more.
  Result<uint64_t> ParcelBytesMax(const Link& link, uint32_t stream, uint32_t piece) const;
  void OnParcel(const LinkPtr& link, uint32_t stream, uint32_t piece, std::string bytes);
  void OnSent(const Link& link, uint32_t stream, uint32_t piece);
  // The last call about a link.
  void OnClosed(Link& link);

  // So that bytes which come after their download's end can be counted too.
  static bool CarriesChunks(uint32_t stream) { return stream % 2 == 1; }
  // Whether the link has a stream open either way, or serves the site's index.
  bool Uses(const Link& link) const;
  // How long events may be left waiting without slowing a download.
  Duration slack() const;
  uint64_t bytes_served() const { return uploader_.bytes_served(); }  // Thread-safe.
  const site::Site& site() const { return site_; }

 private:
  struct Step {
    Trail trail;
    Deadline ended_at;
    std::weak_ptr<Download> download;
  };

  void OnInterest(const LinkPtr& link, const Listing& wanted);
  void OnAnswer(const site::Answer& answer);
  void Sweep();
  bool Yields(const Download& download) const;

  World& world_;
  const Tuning& tuning_;
  const bool sociable_;
  const bool labelled_;
  std::minstd_rand random_;
  Uploader uploader_;
  site::Site site_;
  std::map<uint32_t, std::shared_ptr<Download>> downloads_;  // By stream.
  std::map<std::string, Step> last_steps_;                   // By table.
  uint32_t streams_opened_ = 0;
};

}  // namespace lacuna::fill::peer
