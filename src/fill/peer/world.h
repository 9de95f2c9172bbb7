// All that the exchange between hosts sees of the world outside it: the clock, links, the origins
// and the disk. mesh.cc gives it real ones, and sim/herd simulated ones.
//
// Everything here is called on one thread, and calls back on that thread.
#pragma once

#include <cstdint>
#include <functional>
#include <memory>
#include <optional>
#include <stop_token>
#include <string>
#include <vector>

#include "base/clock.h"
#include "fill/peer/listing.h"
#include "fill/peer/message.h"
#include "net/rendezvous_wire.h"
#include "net/schedule/carrier.h"
#include "net/site_wire.h"

namespace lacuna::fill::peer {

using net::PieceBits;
using net::Tuning;
using net::Wants;

// A piece in the form in which it travels. A simulated one has only a size.
struct Parcel {
  uint64_t size = 0;
  std::shared_ptr<const std::string> bytes;
};

// A connection to another host. Messages overtake parcels, which are sent one after another.
class Link {
 public:
  virtual ~Link() = default;

  virtual void Send(Message message) = 0;
  // Trader::OnSent() follows once the parcel has left.
  virtual void SendParcel(uint32_t stream, uint32_t piece, Parcel parcel) = 0;
  // Drops what is queued on the stream, with no OnSent().
  virtual void DropParcels(uint32_t stream) = 0;
  // Trader::OnClosed() follows, but never during this call.
  virtual void Close() = 0;
  // Closes it, and takes no other link from that host for a while.
  virtual void Shun(const Error& why) = 0;

  virtual bool closed() const = 0;
  virtual bool MayRead(const std::string& table) const = 0;
  virtual net::HostId host() const = 0;
  virtual bool same_site() const = 0;
  // The shortest that has lately been seen.
  virtual Duration round_trip() const = 0;
  // When bytes last arrived.
  virtual Deadline heard_at() const = 0;
};

using LinkPtr = std::shared_ptr<Link>;

// Up to kListPiecesMax pieces that this host must get. No callback comes during the call.
class Errand {
 public:
  virtual ~Errand() = default;

  virtual const ListingPtr& listing() const = 0;
  // Zero if it is known only on arrival.
  virtual uint64_t length(uint32_t piece) const = 0;
  // Whether it is a chunk of the same row group as the piece before.
  virtual bool joined(uint32_t /*piece*/) const { return false; }
  // Whether no query waits for it. That may end at any time.
  virtual bool ahead() const = 0;
  virtual bool abandoned() const = 0;

  virtual net::Carrier& carrier() = 0;
  // Checks and stores a piece as it travels. It fails only if the bytes are not the piece.
  virtual void Store(uint32_t piece, std::string bytes, Source source,
                     std::function<void(const Status&)> then) = 0;
  // Pieces that another errand has had stored since the last call.
  virtual PieceSet TakeSettled() { return {}; }
  // Every piece is stored, or else this is why not.
  virtual void End(const Status& status) = 0;
};

class World {
 public:
  virtual ~World() = default;

  virtual Deadline now() const = 0;

  virtual const Tuning& tuning() const { return net::kTuning; }

  // As in net::Tier.
  virtual uint32_t Crowd() const = 0;
  virtual Duration RoundTrip() const = 0;
  // Tells an origin that this host wants the pieces with these keys. `distance` is as in
  // net::Announcement.
  virtual void Announce(const std::string& table, std::vector<uint64_t> keys, Duration distance,
                        std::function<void(const Result<net::Introduction>&)> then) = 0;
  // Asks an origin who keeps the site's index. The world fills in what the call says of this host.
  virtual void CallSite(net::SiteCall call,
                        std::function<void(const Result<net::Seating>&)> then) = 0;
  // Calls `then`, perhaps at once, with an open link, or with null if there can't be one.
  virtual void Connect(const net::Contact& contact, std::function<void(const LinkPtr&)> then) = 0;

  // Which of the pieces this host has.
  virtual void Look(const ListingPtr& listing,
                    std::function<void(const std::vector<bool>&)> then) = 0;
  // Gives the site::Key of each piece that this host has in a range of keys, some at a time.
  virtual void ListHeld(uint64_t first, uint64_t last,
                        std::function<void(std::vector<uint64_t>)> take,
                        std::function<void()> then) = 0;
  // Gives an empty parcel if the piece is gone, and none if there is no memory for it now.
  virtual void Load(const ListingPtr& listing, uint32_t piece, uint64_t size_guess,
                    std::function<void(const std::optional<Parcel>&)> then) = 0;
};

}  // namespace lacuna::fill::peer
