// An origin's side of the exchange between hosts: it introduces them to each other. It has
// no clock or socket of its own, and one that restarts relearns all that it needs.
//
// Each origin introduces its own askers, so the work grows with the tier. The first few for any
// pieces are also introduced at the table's *common* origin, which joins the origins' herds into
// one.
#pragma once

#include <cstdint>
#include <string>

#include "base/clock.h"
#include "base/mutex.h"
#include "net/rendezvous_wire.h"
#include "origin/rendezvous/directory.h"

namespace lacuna::origin {

// Thread-safe. The caller has checked that the host may read the table, and has filled in its
// announcement's address and client.
class Rendezvous {
 public:
  explicit Rendezvous(uint64_t seed) : own_(seed), common_(seed + 1) {}

  net::Introduction Announce(const std::string& table, const net::Announcement& announcement,
                             Deadline now);
  // Whether the host that got this should be announced at the common origin too.
  static bool NeedsCommon(const net::Introduction& own);
  net::Introduction AnnounceInCommon(const std::string& table,
                                     const net::Announcement& announcement, Deadline now);
  static net::Introduction Mix(const net::Introduction& own, net::Introduction common);

 private:
  Mutex mutex_;
  Directory own_ LACUNA_GUARDED_BY(mutex_);
  Directory common_ LACUNA_GUARDED_BY(mutex_);
};

}  // namespace lacuna::origin
