// Whether one version of a table comes from another. Numbers can't tell, since origins that go back
// give them out again.
#pragma once

#include <set>
#include <stop_token>
#include <utility>

#include "base/mutex.h"
#include "base/result.h"
#include "host/freshness/brief_asks.h"
#include "host/freshness/pinned.h"
#include "host/freshness/resolver.h"
#include "mirror/mirror.h"
#include "net/tier.h"

namespace lacuna::host {

// Thread-safe. Its arguments must outlive it.
class Lineage {
 public:
  Lineage(mirror::Mirror& mirror, net::Tier& tier, BriefAsks& brief_asks, Resolver& resolver)
      : mirror_(mirror), tier_(tier), brief_asks_(brief_asks), resolver_(resolver) {}

  // Refuses as stale (history_diverged) unless `later` is `earlier` or descends from it, and as
  // missing if neither this host nor an origin can tell.
  Status CheckDescends(const Pinned& later, const Pinned& earlier, const std::stop_token& stop);
  // An origin has found both in its history.
  void NoteProven(const format::Token& later, const format::Token& earlier);

 private:
  bool IsProven(const format::Token& later, const format::Token& earlier) const;
  bool HasItsNumber(const Pinned& version) const;

  mirror::Mirror& mirror_;
  net::Tier& tier_;
  BriefAsks& brief_asks_;
  Resolver& resolver_;
  mutable Mutex mutex_;
  std::set<std::pair<Digest, Digest>> proven_ LACUNA_GUARDED_BY(mutex_);
};

}  // namespace lacuna::host
