// How hosts that are far from the origins divide a list, so that each piece crosses their site's
// uplink once.
//
// A host claims each batch that it reads, and its neighbours pass the claim on. Others leave those
// pieces alone, and start no batch while enough are under way to fill the uplink. Nobody leads, and
// a claim promises nothing: it lapses if its pieces stop coming, and anyone then reads its pieces.
#pragma once

#include <cstdint>
#include <list>
#include <optional>
#include <vector>

#include "fill/peer/world.h"

namespace lacuna::fill::peer {

// Where a host is.
struct Place {
  Duration distance{};    // The round trip to the origins if they are far, and otherwise zero.
  bool labelled = false;  // It has a `site`.

  static Place Of(const World& world, bool labelled);
  bool far() const { return distance > Duration(); }
  // Whether the host is far, and the one at `link` is behind the same uplink.
  bool Shares(const Link& link, const Tuning& tuning) const;
};

// What one download knows of its site's reads.
class Division {
 public:
  Division(const World& world, Place place, uint32_t pieces);

  // By this host or another. Returns the part that its neighbours may not have heard of.
  SiteClaim Claimed(SiteClaim claim);
  // How long a host waits for claims that cross its own, before it reads what it has Won().
  Duration SettlingTime() const;
  PieceSet Won(const SiteClaim& claim) const;
  // The piece is stored, or a neighbour at the site offers it.
  void Arrived(uint32_t piece);
  void Tick();

  // Whether no claim on it stands, and no neighbour has lately offered it.
  bool IsOpen(uint32_t piece) const;
  // Whether a claim on the piece will soon lapse, and other hosts would accept a new one.
  bool IsFading(uint32_t piece) const;
  // Whether the hosts of lower rank have had time to claim, since there has been room or at all.
  bool IsTurnToJoin(uint32_t rank, bool since_start) const;
  // Whether nothing has come for so long that claims should be ignored.
  bool Stalled(uint32_t rank) const;
  size_t batches() const { return under_way_.size(); }
  // For a new neighbour.
  std::vector<SiteClaim> UnderWay() const;

 private:
  struct Batch {
    Deadline claimed_at;
    Deadline moved_at;  // When one of its pieces last arrived.
    SiteClaim claim;
    size_t owed = 0;
  };
  struct Piece {
    Batch* batch = nullptr;  // While a claim on it stands.
    std::optional<Deadline> arrived_at;
    uint8_t claims = 0;
  };

  Duration LeastPatience() const;
  Duration Patience() const;
  Duration Stagger(uint32_t rank) const;

  const World& world_;
  const Tuning& tuning_;
  const Place place_;
  std::vector<Piece> pieces_;
  std::list<Batch> under_way_;
  const Deadline started_at_;
  size_t arrivals_ = 0;
  Deadline full_at_;  // When there was last no room to join.
  Deadline arrived_at_;
};

}  // namespace lacuna::fill::peer
