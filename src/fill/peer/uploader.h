// The serving side: tells neighbours which of the pieces that they want are here, and sends them.
#pragma once

#include <atomic>
#include <cstdint>
#include <deque>
#include <functional>
#include <list>
#include <map>
#include <memory>
#include <optional>
#include <utility>

#include "fill/peer/link.h"
#include "fill/peer/listing.h"
#include "fill/peer/loop.h"
#include "fill/peer/shelf.h"
#include "fill/peer/upload_gate.h"
#include "fill/peer_options.h"

namespace lacuna::fill::peer {

// It lives on the loop, except for bytes_served().
class Uploader {
 public:
  // Told what a neighbour wants, since it may have what this host wants.
  using InterestHandler = std::function<void(const LinkPtr&, const Listing&)>;

  Uploader(Loop& loop, Shelf& shelf, const PeerOptions& options, InterestHandler on_interest);

  // For a list that this host is about to fetch, and so has none of.
  ListingPtr Expect(std::string table, PieceKind kind, std::vector<Digest> hashes);
  // Offers a piece that has been verified and stored to everyone who wants it.
  void Arrived(const Listing& listing, uint32_t piece);
  UploadGate& gate() { return gate_; }

  Status On(const LinkPtr& link, const Want& want);
  Status On(const LinkPtr& link, const List& list);
  Status On(const LinkPtr& link, const Request& request);
  Status On(const LinkPtr& link, const Done& done);
  void OnWriting(Link& link);
  void OnSent(Link& link, uint32_t stream, uint32_t piece);
  void OnClosed(Link& link);
  // Returns whether it needs another tick soon.
  bool Tick(Deadline now);

  bool Serves(const Link& link) const;
  uint64_t bytes_served() const { return bytes_served_; }

 private:
  using Key = std::pair<const Link*, uint32_t>;
  struct Stream {
    LinkPtr link;
    Want want;
    Deadline opened_at;
    ListingPtr listing;  // Null until the list has come.
    net::PieceSet unoffered;
    Deadline offer_at;
    bool turned_away = false;
  };

  Stream* Find(const Link& link, uint32_t stream);
  auto StreamsOf(const Link& link);
  ListingPtr FindListing(const Digest& id);
  // Returns whether all that is remembered is within the limits.
  bool Remember(const ListingPtr& listing);
  void Attach(Stream& stream, ListingPtr listing);
  void MarkHad(Listing& listing, uint32_t piece);
  static void Offer(Stream& stream);
  void Upload(Stream& stream, uint32_t piece);
  void Send(Stream& stream, uint32_t piece, const std::optional<SharedBytes>& loaded);
  // Returns whether the host has passed on its share of chunks, and so has closed the stream.
  bool CloseIfSpent(Stream& stream);
  void TurnAway(Stream& stream, uint32_t piece);
  void InviteTurnedAway(Deadline now);
  void Drop(Link& link, uint32_t stream);

  Loop& loop_;
  Shelf& shelf_;
  const bool serve_;
  const InterestHandler on_interest_;
  UploadGate gate_;
  std::map<Key, Stream> streams_;
  std::list<ListingPtr> listings_;  // Least recently used first.
  std::deque<Key> turned_away_;
  std::atomic<uint64_t> bytes_served_ = 0;
};

}  // namespace lacuna::fill::peer
