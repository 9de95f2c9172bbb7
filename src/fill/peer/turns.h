// How much of one download the origins are asked for, and when.
//
// A host that is alone asks for everything at once. In company it reads short batches, from
// anywhere in the list, of what no neighbour offers, so that each has something new to give. The
// first few hosts at each origin never stop reading. The rest take turns, and rest between them
// only as far as their neighbours deliver.
//
// One connection can't fill a far host's link, so that keeps several lanes. Hosts that share an
// uplink divide the list, unless they measure the origins to be far quicker than their neighbours.
#pragma once

#include <cstdint>
#include <deque>
#include <optional>
#include <random>
#include <utility>

#include "base/clock.h"
#include "fill/peer/exchange.h"
#include "fill/peer/world.h"
#include "net/schedule/lanes.h"

namespace lacuna::fill::peer {

class Turns {
 public:
  // What the download knows of the other hosts.
  struct Company {
    uint32_t rank = 0;     // As in net::Introduction.
    bool hopeful = false;  // Some may be about to help.
    bool proven = false;   // One has delivered, or is fetching the same pieces now.
    bool local = false;    // Some are behind the same uplink.
    size_t alike = 0;      // So many want most of the same, or have yet to say.
  };
  struct Batch {
    PieceSet pieces;
    net::Lanes::Manner manner;
  };

  Turns(const World& world, const Wants& wants, net::Lanes& lanes, Exchange& exchange,
        Division& division, Place place, std::minstd_rand& random);

  // The read to start now, if any.
  std::optional<Batch> Next(const Company& company);
  void Tick(const Company& company);

 private:
  static bool IsAlone(const Company& company);
  bool Divides(const Company& company) const;
  // Whether neighbours have had time to deliver, and are far slower than the origins.
  bool IsUnhelped() const;
  PieceSet ChooseShare(const Company& company);
  // This host's part of the lanes that would fill a link.
  size_t Width(const Company& company) const;
  uint64_t ShareBytes(size_t open_pieces, const Company& company) const;
  void ClaimShares(const Company& company);
  SiteClaim ClaimPieces(PieceSet pieces);
  PieceSet BatchOf(PieceSet pieces, uint64_t bytes_max);
  bool IsTurn(const Company& company) const;
  // The neighbours' speed over that of the last read, up to 1.
  double NeighboursWorth() const;
  PieceSet Choose(const Company& company);
  PieceSet Whole() const;
  PieceSet FirstOf(PieceSet pieces, uint64_t bytes_max) const;
  bool IsWhole() const;
  PieceSet Unread(const PieceBits& except) const;
  double LastSeconds() const;

  const World& world_;
  const Tuning& tuning_;
  const Wants& wants_;
  net::Lanes& lanes_;
  Exchange& exchange_;
  Division& division_;
  const Place place_;
  std::minstd_rand& random_;
  std::deque<std::pair<Deadline, SiteClaim>> settling_;  // Its own, and when each may be read.
  Deadline served_at_;  // When local neighbours were last not refusing what they offer.
};

}  // namespace lacuna::fill::peer
