// The peer side of one download: which neighbour is asked for which piece, and when.
#pragma once

#include <cstdint>
#include <functional>
#include <list>
#include <optional>
#include <random>
#include <string>
#include <vector>

#include "base/clock.h"
#include "fill/peer/link.h"
#include "fill/peer/listing.h"
#include "fill/peer/picker.h"

namespace lacuna::fill::peer {

// It lives on the loop. It keeps a window of requests open, spread over as many neighbours as it
// can. Equal windows give hosts equal speeds, and a slow neighbour is simply asked less often.
class Exchange {
 public:
  // Takes a whole piece that nobody has checked yet. Follow it with Settle().
  using PieceHandler = std::function<void(const LinkPtr&, uint32_t piece, std::string bytes)>;

  // `lengths` has zeros where they are not known.
  Exchange(uint32_t stream, ListingPtr listing, std::vector<uint64_t> lengths, std::string site,
           PieceHandler on_piece);

  // Does nothing if the host is a neighbour already, or may not read the table.
  void Add(const LinkPtr& link);
  void Remove(const Link& link);
  std::vector<LinkPtr> RemoveAll();

  Status On(const LinkPtr& link, const AskList& ask);
  Status On(const LinkPtr& link, const Offer& offer);
  Status On(const LinkPtr& link, const Data& data);
  Status On(const LinkPtr& link, const Decline& decline);
  Status On(const LinkPtr& link, const Ready& ready);
  Status On(const LinkPtr& link, const Closed& closed);
  void Tick(Deadline now);

  // Keeps neighbours from being asked for a piece that is coming from the origins. Returns false
  // if it is not wanted.
  bool Claim(uint32_t piece);
  // Lets neighbours be asked for the claimed pieces after all. Settle() may still follow.
  void ReleaseClaims();
  // Ends the claims on these pieces. Neighbours are asked for them from the next message or tick.
  void Unclaim(const net::PieceSet& pieces);
  // Ends a claim, or the check of a piece that has arrived. Unless stored, it is wanted again.
  void Settle(uint32_t piece, bool stored);

  bool Has(const Link& link) const;
  size_t neighbours() const { return neighbours_.size(); }
  bool alone() const { return neighbours_.empty(); }
  // False once every neighbour has had to ask for the list, so none was fetching it.
  bool list_known() const;
  // Whether it would ask for much more if only its neighbours had it.
  bool hungry() const;
  // How long a piece has lately taken.
  Duration piece_time() const;
  // How long the loop may leave events waiting without slowing this exchange.
  Duration slack() const;
  uint32_t missing() const { return missing_; }
  net::PieceSet Unsourced() const;
  // For the log.
  std::string Describe() const;

 private:
  enum class State : uint8_t { kMissing, kClaimed, kChecking, kStored };
  struct Asked {
    uint32_t piece = 0;
    Deadline at;
    std::string bytes;
    uint64_t bytes_after = 0;
    bool late = false;  // Others may be asked too, and it has left the window.
  };
  struct Neighbour {
    LinkPtr link;
    PieceBits offered;
    size_t offered_count = 0;
    std::optional<double> first_lead;  // At its first offer.
    std::vector<Asked> asked;
    std::optional<Deadline> busy_since;
    bool asked_for_list = false;
    double seconds = 0;  // What a piece has lately taken.
  };

  Neighbour* Find(const Link& link);
  static Result<std::vector<Asked>::iterator> FindAsked(Neighbour& neighbour, uint32_t piece);
  uint64_t Cost(uint32_t piece) const;
  uint64_t WindowBytes() const;
  double Lag() const;
  double Lead(const Neighbour& neighbour) const;
  bool HasRoom(const Neighbour& neighbour) const;
  double Load(const Neighbour& neighbour) const;
  void Ask();
  void AskBatch(Neighbour& neighbour);
  void Receive(Neighbour& neighbour, Asked asked);
  // Takes a request out of the window, and lets others be asked for its piece.
  void Release(Asked& asked);
  bool IsLate(const Asked& asked, Deadline now) const;

  const uint32_t stream_;
  const ListingPtr listing_;
  const std::vector<uint64_t> lengths_;
  const std::string site_;
  const PieceHandler on_piece_;
  std::minstd_rand random_;
  Picker picker_;
  std::vector<State> states_;
  uint32_t missing_;
  uint64_t mean_cost_ = 0;
  std::list<Neighbour> neighbours_;
  uint32_t second_copies_ = 0;
  uint32_t turned_away_ = 0;
  uint64_t open_bytes_ = 0;  // Asked for or being checked.

  std::optional<double> piece_seconds_;  // Moving averages.
  double bytes_per_second_ = 0;
  double lag_pieces_ = 0;
  uint64_t recent_bytes_ = 0;
  Deadline recent_since_ = Clock::now();
};

}  // namespace lacuna::fill::peer
