// Keeps this origin's disk as the catalog and the placement say it should be: it sweeps, fetches
// the copies that it lacks, and drops those that belong elsewhere. Repair after a loss, refilling
// an empty disk, rebalancing and retirement are all that one job, for staged blobs too.
#pragma once

#include <atomic>
#include <cstdint>
#include <map>
#include <optional>
#include <set>
#include <stop_token>
#include <string>
#include <vector>

#include "base/mutex.h"
#include "net/wire.h"
#include "origin/core.h"
#include "origin/store/pulse.h"
#include "origin/store/throttle.h"
#include "origin/upkeep/chores.h"
#include "origin/upkeep/protection.h"
#include "origin/upkeep/scrubber.h"

namespace lacuna::origin {

// Tick() is for one thread; the rest is thread-safe.
class Steward {
 public:
  Steward(Core& core, const Scrubber& scrubber, const Options& options, std::stop_token stop);

  // Surveys the disk, and acts on what it finds, if that is due. May take a minute or more.
  void Tick();
  // Measures the disk's free space, for status().
  void CheckDisk();
  Pulse& pulse() { return pulse_; }
  const Pulse& pulse() const { return pulse_; }

  // Never waits for the disk or the network.
  net::OriginStatus status() const;
  // As this origin sees it, if it also takes `down` to be down.
  Exposure exposure(std::set<std::string> down = {}) const;
  // Whether it lacks room for an upload or to stand in for others, or could not store the last copy
  // that it fetched.
  bool full() const;
  uint64_t freed_bytes() const { return freed_bytes_; }
  uint64_t repaired_bytes() const { return throttle_.spent_bytes(); }

 private:
  // What a survey's findings depend on.
  struct Circumstances {
    uint64_t ledger_changes = 0;
    uint64_t membership = 0;
    uint64_t damage_count = 0;
    std::set<std::string> down;
    Ailments ailments;

    bool operator==(const Circumstances&) const = default;
  };

  struct Survey {
    Circumstances circumstances;
    bool complete = true;
    uint64_t needed = 0;  // Across the tier.
    uint64_t blobs = 0;
    uint64_t bytes = 0;
    uint64_t missing = 0;
    uint64_t surplus = 0;
    std::optional<uint64_t> fewest_copies;
    uint64_t exposed_blobs = 0;
    bool has_garbage = false;
    std::string problem;
    Deadline grace_ends = Deadline::max();  // The first of any dropped table.
  };

  Circumstances Now() const;
  std::vector<net::CatalogMemberStatus> CatalogMembers() const;
  Result<Chores> SurveyDisk(Survey& survey);
  // Returns what is left.
  Result<Inventory> SweepTable(const std::string& table, Survey& survey);
  Status DropSurplus(const Chores& chores);
  // Returns how many no other origin could supply.
  Result<uint64_t> FetchMissing(const Chores& chores, Survey& survey);
  // Whether so little room is left that it is kept for publishes and for last copies.
  bool IsCrowded(uint64_t stored_bytes) const;

  Core& core_;
  const Scrubber& scrubber_;
  const std::map<std::string, net::Labels> catalog_labels_;  // By address.
  const uint64_t capacity_bytes_;                            // Or 0, if it is not known.
  const Duration repair_after_;
  const Duration survey_interval_;
  const std::stop_token stop_;
  Throttle throttle_;
  Pulse pulse_;
  std::atomic<uint64_t> freed_bytes_ = 0;
  Deadline not_before_;
  Deadline due_;
  Deadline last_change_;

  mutable Mutex mutex_;
  Survey last_ LACUNA_GUARDED_BY(mutex_){.complete = false};
  uint64_t unreadable_ LACUNA_GUARDED_BY(mutex_) = 0;
  uint64_t disk_free_bytes_ LACUNA_GUARDED_BY(mutex_) = 0;
  bool crowded_ LACUNA_GUARDED_BY(mutex_) = false;
  bool cannot_store_ LACUNA_GUARDED_BY(mutex_) = false;
  Status disk_ LACUNA_GUARDED_BY(mutex_);
};

}  // namespace lacuna::origin
