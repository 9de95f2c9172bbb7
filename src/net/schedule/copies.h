// What one download has learnt about which origins can still give each of its pieces.
#pragma once

#include <cstdint>
#include <map>
#include <optional>
#include <span>
#include <vector>

#include "net/schedule/carrier.h"

namespace lacuna::net {

class Copies {
 public:
  // An origin at one moment.
  struct Standing {
    bool silent = false;  // It was asked, and has said nothing for long.
    bool redial = false;  // It is silent, but may be asked again on a new connection.
    bool suspect = false;
    bool down = false;  // As in Repute.
    bool far = false;   // As in Layout.
    bool free = false;  // It may be asked now.
  };

  Copies(const Carrier& carrier, Layout layout);

  const Layout& layout() const { return layout_; }
  // The caller adds what it knows of the requests in flight.
  std::vector<Standing> Standings() const;
  // Who to ask for a piece next: a healthy origin that should have it at this site, else its
  // healthy owners, else its suspect ones, else the next in rank, else silent ones again.
  std::vector<size_t> Candidates(uint32_t piece, const std::vector<Standing>& standings) const;
  // False if it lacks the piece, or has failed too often since any origin last delivered. Nor
  // does a search for a piece that some lack go to origins that are down and don't own it.
  bool MayGive(size_t origin, uint32_t piece) const;
  // If so, a piece that has no candidate must wait: an origin is silent, perhaps on another lane.
  bool AnyMayGive(uint32_t piece) const;

  void NoteAbsent(size_t origin, uint32_t piece, bool damaged);
  void NoteDelivery();
  // Of a request that has ended, other than with kFinal.
  void NoteOutcome(size_t origin, Outcome outcome);

  // Why no origin may give a piece.
  Error Unobtainable(uint32_t piece) const;
  // An origin's word that it is overloaded, if that was its last.
  std::optional<Error> Overload() const;

 private:
  struct Lack {
    std::vector<size_t> origins;
    bool damaged = false;
  };
  struct Member {
    Deadline rest_until;
    int failures = 0;
    std::optional<Error> error;
  };

  std::span<const size_t> OwnersOf(uint32_t piece) const;
  bool Lacks(size_t origin, uint32_t piece) const;

  const Carrier& carrier_;
  const Tuning& tuning_;
  const Layout layout_;
  std::map<uint32_t, Lack> lacks_;  // By piece.
  std::vector<Member> members_;
  Deadline served_at_;
};

}  // namespace lacuna::net
