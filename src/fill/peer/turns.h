// How much of one download the origins are asked for, and when.
//
// A host that is alone asks for everything at once. In company it reads short batches, from
// anywhere in the list, of what no neighbour offers, so that each has something new to give. The
// first few hosts at each origin never stop reading. The rest take turns, and rest between them
// only as far as their neighbours deliver.
//
// One connection can't fill a far host's link, so that keeps several lanes. A host at a site reads
// only what it has claimed there, unless its neighbours prove far slower than the origins.
#pragma once

#include <cstdint>
#include <optional>
#include <random>

#include "base/clock.h"
#include "fill/peer/exchange.h"
#include "fill/peer/site/search.h"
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

  // `search` is null unless the host is at a site.
  Turns(const World& world, const Wants& wants, net::Lanes& lanes, Exchange& exchange,
        site::Search* search, Place place, std::minstd_rand& random);

  // The read to start now, if any.
  std::optional<Batch> Next(const Company& company);
  void Tick(const Company& company);

 private:
  static bool IsAlone(const Company& company);
  bool Divides(const Company& company) const;
  // Whether neighbours have had time to deliver, and are far slower than the origins.
  bool IsUnhelped() const;
  std::optional<Batch> NextShare(const Company& company);
  // This host's part of the lanes that would fill a link.
  size_t Width(const Company& company) const;
  uint64_t ShareBytes(size_t open_pieces, const Company& company) const;
  // What it has claimed, and has yet to ask anyone for.
  PieceSet UnreadClaims();
  // What to read though neighbours have it.
  PieceSet Outrun();
  site::Search::Appetite Appetite(size_t lanes) const;
  bool IsRefused() const;
  Duration TrialTime() const;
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
  site::Search* const search_;
  const Place place_;
  std::minstd_rand& random_;
  const Deadline started_at_;
  uint64_t share_bytes_ = 0;  // The size of batch for which it last claimed.
  Deadline served_at_;        // When local neighbours were last not refusing what they offer.
};

}  // namespace lacuna::fill::peer
