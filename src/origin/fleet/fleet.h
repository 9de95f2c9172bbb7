// What an origin knows of every host, and of recent publishes. All is in memory and decides
// nothing. Hosts tell whichever origin has their heartbeat, and origins tell each other (gossip.h).
#pragma once

#include <cstdint>
#include <functional>
#include <map>
#include <optional>
#include <string>
#include <string_view>
#include <unordered_map>
#include <vector>

#include "base/mutex.h"
#include "net/tls/identity.h"
#include "origin/fleet/fleet_wire.h"

namespace lacuna::origin {

// Hosts choose their sites' names, so only the largest sites are told apart.
class SiteNames {
 public:
  static constexpr size_t kSitesMax = 32;

  // `hosts` may have nulls.
  explicit SiteNames(const std::vector<SightingPtr>& hosts);
  // Lasts as long as the hosts do.
  std::string_view Of(const Sighting& host) const;

 private:
  std::map<std::string_view, size_t> hosts_by_site_;
};

// Thread-safe. No call touches the disk or the network.
class Fleet {
 public:
  static constexpr size_t kHostsMax = 100'000;  // Further ones are not listed.
  static constexpr size_t kPublishesMax = 64;
  static constexpr size_t kNewsHostsMax = 8'192;  // In one reply.
  static constexpr std::chrono::days kRemembrance{7};

  // `self` is this origin's address.
  explicit Fleet(std::string self, std::function<Deadline()> now = Clock::now);

  // A sign of life from `client`, if that is a host. `summary` is in base64, or empty. One that is
  // malformed counts as none.
  void Hear(const net::Identity& client, std::string_view summary = {});
  void NotePublish(PublishNote note);
  void Merge(const FleetNews& news);
  // Drops the hosts that have been silent for kRemembrance, and transient ones that are absent.
  void Forget();

  FleetNews NewsAfter(FleetCursor cursor) const;
  std::vector<SightingPtr> Hosts() const;
  PublishList Publishes() const;
  // Whether a publish in the last minutes, since this origin started, found it slow.
  bool WasGoneRound() const;

 private:
  // Orders this origin's news.
  struct Stamp {
    uint64_t sequence = 0;
    bool first_hand = false;

    bool IsNewsAt(const FleetCursor& cursor) const {
      return sequence > cursor.after && (first_hand || !cursor.caught_up);
    }
  };
  struct Slot {
    SightingPtr host;  // Null while it is free.
    Stamp stamp;
  };
  struct Publish {
    PublishNote note;
    Stamp stamp;
    std::vector<uint32_t> waits_ms;  // By slot, and maybe fewer. Zero for none.
  };

  void TakeLocked(SightingPtr host, bool first_hand) LACUNA_REQUIRES(mutex_);
  void FreeLocked(size_t slot) LACUNA_REQUIRES(mutex_);
  void TakeLocked(PublishNote note, bool first_hand) LACUNA_REQUIRES(mutex_);
  Publish* FindLocked(const std::string& table, uint64_t number) LACUNA_REQUIRES(mutex_);

  const std::string self_;
  const std::string instance_;
  const std::function<Deadline()> now_;
  const int64_t started_ms_ = WallMicros() / 1000;

  mutable Mutex mutex_;
  uint64_t sequence_ LACUNA_GUARDED_BY(mutex_) = 0;
  std::vector<Slot> slots_ LACUNA_GUARDED_BY(mutex_);
  std::vector<size_t> free_slots_ LACUNA_GUARDED_BY(mutex_);
  std::unordered_map<std::string, size_t> slot_by_name_ LACUNA_GUARDED_BY(mutex_);
  // When a transient host last used each certificate.
  std::map<std::string, Deadline> shared_names_ LACUNA_GUARDED_BY(mutex_);
  std::vector<Publish> publishes_ LACUNA_GUARDED_BY(mutex_);  // Oldest first.
  Deadline gone_round_until_ LACUNA_GUARDED_BY(mutex_) = Deadline::min();
};

}  // namespace lacuna::origin
