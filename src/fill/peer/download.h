// Gets one run of an order's pieces: announces it at the rendezvous, fetches what it is leased
// from the origins, and leaves the rest to the exchange with its neighbours.
//
// A host that seems to be alone goes *solo*: it reads the whole run from the origins without
// waiting for a lease, as it would with peers off. If company turns up, it stops and takes its
// share.
#pragma once

#include <cstdint>
#include <functional>
#include <memory>
#include <optional>
#include <set>
#include <span>
#include <stop_token>

#include "fill/peer/exchange.h"
#include "fill/peer/link_pool.h"
#include "fill/peer/loop.h"
#include "fill/peer/shelf.h"
#include "fill/peer/trail.h"
#include "fill/peer/uploader.h"
#include "fill/transfers.h"
#include "net/rendezvous_wire.h"
#include "net/tier.h"

namespace lacuna::fill::peer {

// What the downloads of a host share.
struct Surroundings {
  Loop& loop;
  net::Tier& tier;
  Shelf& shelf;
  LinkPool& links;
  Uploader& uploader;
  net::Announcement self;  // With only the host, its address and its site.
  std::stop_token closing;
};

// It lives on the loop.
class Download : public std::enable_shared_from_this<Download> {
 public:
  // Covers as many of the order's pieces, from `first`, as one swarm may have.
  Download(const Surroundings& around, uint32_t stream, std::shared_ptr<Order> order,
           uint32_t first, Trail before);

  // `on_end` is called once: when every piece is stored, or the order has failed or stopped.
  void Start(std::function<void()> on_end);
  void Tick(Deadline now);
  void End();
  // The host at `link` wants a list that overlaps this one.
  void OnInterest(const LinkPtr& link, const Listing& wanted);
  // Announces a download that was following its neighbours, once they prove to be no help.
  void WatchFollowing(Deadline now);
  // For the next step. Complete once the download has ended.
  const Trail& trail() const { return trail_; }

  Exchange& exchange() { return exchange_; }
  const Listing& listing() const { return *listing_; }
  uint64_t bytes() const;

 private:
  // A time over which the host watches whether its neighbours get more of what it lacks.
  struct Spell {
    Deadline since;
    size_t unsourced = 0;
    bool hungry = false;
  };

  std::span<const Piece> pieces() const;
  bool FollowNeighbours();
  void GoSolo();
  void LeaveSolo();
  void ReportSolo();
  net::Announcement Describe(net::PieceSet unsourced, bool starved) const;
  void Announce(bool starved);
  void OnIntroduction(const net::Introduction& introduction);
  void OnNoRendezvous(const Error& error, bool starved);
  void Meet(const net::Contact& contact);
  void Fetch(const net::PieceSet& lease);
  void OnFetchFailed(const Error& error, const std::set<uint32_t>& undelivered);
  void AskForMore();
  void Check(const LinkPtr& link, uint32_t piece, std::string bytes);
  void Stored(uint32_t piece);
  void WatchLease(Deadline now);
  void WatchSupply(Deadline now);
  bool LooksAhead() const;
  bool SupplyFailed(const Spell& last, const Spell& next) const;
  void BePatientFor(Duration wait);
  void Starve();

  const Surroundings& around_;
  const std::shared_ptr<Order> order_;
  const uint32_t first_;
  const ListingPtr listing_;
  const Trail before_;
  Trail trail_{.alone = true};
  Exchange exchange_;
  std::function<void()> on_end_;
  std::stop_source ended_;
  const Deadline started_at_ = Clock::now();

  std::optional<Deadline> following_until_;  // It has not announced yet.
  bool solo_ = false;
  net::PieceSet lease_after_solo_;
  bool announcing_ = false;
  uint32_t round_ = 0;
  bool more_to_lease_ = false;
  bool starved_ = false;  // And nothing has come from a peer since.
  size_t dialling_ = 0;
  size_t leased_ = 0;  // Pieces still to come from the origins.
  size_t last_lease_ = 0;
  Deadline leased_at_;
  std::stop_source leases_dropped_;
  std::optional<Error> origin_error_;

  std::optional<Spell> spell_;
  Duration patience_;
};

}  // namespace lacuna::fill::peer
