// Which origins are worth waiting for, from their answers to pings. See journal/wellness.md.
#pragma once

#include <map>
#include <optional>
#include <set>
#include <span>
#include <string>
#include <utility>
#include <vector>

#include "base/clock.h"
#include "net/domains.h"
#include "net/wire.h"
#include "origin/catalog/punctuality.h"

namespace lacuna::origin {

// An origin is unwell from the moment that it keeps a ping waiting, until it has answered a few in
// time, and for as long as its disk is slow. Each is compared with the others, so nobody is blamed
// for a stall of the one who asks, or of a disk that all share. One that refuses connections costs
// nobody a wait, and is no concern here. If several at one site or rack keep pings waiting, the way
// there is taken to be the cause, and all of them are unwell. Not thread-safe.
class Wellness {
 public:
  explicit Wellness(std::string self) : self_(std::move(self)) {}

  void SetMembers(std::span<const net::Member> members);
  void NoteAsked(const std::string& origin, Deadline now);
  // Its ping was answered, or has timed out, after this long. Absent: it was refused.
  void NoteEnded(const std::string& origin, std::optional<Duration> took);
  // All the pings that were sent together have ended.
  void NoteRound(const Punctuality::Round& round);
  // As in Pulse::sync_time(). The one who asks gives its own too.
  void NoteSyncTime(const std::string& origin, Duration time);

  // The one who asks is among them while most of its pings wait, or those to most other places.
  const std::set<std::string>& Unwell(Deadline now);
  // The two causes that last long enough to tell an operator.
  bool KeepsAnsweringLate(const std::string& origin) const { return punctuality_.IsSlow(origin); }
  bool HasSlowDisk(const std::string& origin) const;

 private:
  struct Pings {
    std::optional<Deadline> asked;  // Set while one is out.
    Duration quickest = Duration::max();
    Duration last{};
    bool kept_waiting = false;
  };

  using Place = std::vector<std::string>;  // Its members.

  void Review(Deadline now);
  Duration UsualWait(const std::map<std::string, Duration>& waits) const;
  void ReviewPlaces(const std::map<std::string, Duration>& waits);

  const std::string self_;
  net::Domains domains_{{}};
  std::vector<Place> sites_;  // Both leave out this origin's own.
  std::vector<Place> racks_;
  Punctuality punctuality_;
  std::map<std::string, Pings> pings_;
  std::map<std::string, Duration> sync_times_;
  std::set<std::string> unwell_;
  Deadline next_review_;
};

}  // namespace lacuna::origin
