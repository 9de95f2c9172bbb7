// Keeps this origin's disk as the catalog and the placement say it should be: it sweeps, fetches
// the copies that it lacks, and drops those that belong elsewhere. Repair after a loss, refilling
// an empty disk, rebalancing and retirement are all that one job, for staged blobs too.
// This decides what is to be done, and a Copier does the fetching meanwhile. Its work follows what
// has changed. journal/upkeep-by-differences.md gives the reasons.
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
#include "origin/repair/copier.h"
#include "origin/store/pulse.h"
#include "origin/upkeep/chores.h"
#include "origin/upkeep/protection.h"
#include "origin/upkeep/scrubber.h"
#include "origin/upkeep/survey.h"

namespace lacuna::origin {

// Tick() is for one thread; the rest is thread-safe.
class RepairService {
 public:
  RepairService(Core& core, Scrubber& scrubber, const Options& options, std::stop_token stop);

  // Does what is due, which may take a minute or more. Copies go on arriving between two calls.
  void Tick();
  // See Reaper::Wanted. It waits for Tick().
  Result<std::vector<bool>> AreWanted(const std::string& table, const std::vector<Digest>& files);
  // Measures the disk's free space, for status().
  void CheckDisk();
  Pulse& pulse() { return pulse_; }
  const Pulse& pulse() const { return pulse_; }

  // Never waits for the disk or the network.
  net::OriginStatus status() const;
  // As this origin sees it, if it also takes those to be down and adrift. `repairing` has
  // Backlog::idle of each other origin whose figures are to be added, and which lacks copies.
  Exposure exposure(std::set<std::string> down = {}, std::set<std::string> adrift = {},
                    std::vector<std::set<std::string>> repairing = {}) const;
  // Whether it lacks room for an upload or to stand in for others, or could not store the last copy
  // that it fetched.
  bool full() const;
  Backlog backlog() const;
  uint64_t freed_bytes() const { return survey_.freed_bytes(); }
  uint64_t repaired_bytes() const { return copier_.received_bytes(); }

 private:
  // What every blob's duty and protection depend on.
  struct Circumstances {
    uint64_t membership = 0;
    std::set<std::string> down;
    Ailments ailments;
    std::set<std::string> adrift;
    bool crowded = false;

    bool operator==(const Circumstances&) const = default;
  };

  // All that it reacts to at once.
  struct Moment {
    uint64_t ledger_changes = 0;
    uint64_t damage_count = 0;
    Circumstances circumstances;

    bool operator==(const Moment&) const = default;
  };

  struct Report {
    Moment moment;
    Deadline began;
    bool complete = false;
    bool neglects = false;
    Chores::Totals totals;
    bool needs_blobs = false;
    std::string problem;

    int64_t AgeMs(const Moment& now) const;  // See net::OriginStatus.
    std::optional<uint64_t> FewestCopies(size_t wanted) const;
    std::set<std::string> Idle() const;  // See Backlog.
  };

  using Visits = std::map<std::string, DiskSurvey::Depth>;  // By table.

  Moment Now() const;
  // As DiskSurvey's, but timed for CheckProgress().
  void Visit(const std::string& table, DiskSurvey::Depth depth);
  Result<std::set<std::string>> AllTables();
  // Fails while one of those two has been running for so long that it counts as hung.
  Status CheckProgress() const;
  std::vector<net::CatalogMemberStatus> CatalogMembers() const;
  bool IsDue(const Moment& now);
  bool HasWorkLeft() const;
  void Round();
  // These three add the tables to visit. The last two return how many blobs they dealt with.
  Status PlanForNewDuties(const Circumstances& circumstances, Visits& visits);
  size_t PlanRetries(const Ailments& ailments, Visits& visits);
  size_t AskForStages(const std::set<std::string>& origins, const Ailments& ailments,
                      Visits& visits);
  // `rest` is absent unless this round has tried all that was left.
  void ScheduleRetries(std::optional<Duration> rest);
  void Recount();
  // Gives the copier the news of the last reviews.
  void TellCopier();
  void ReviewNewCopies();
  std::string Problem() const;
  void NoteTotalsLocked() LACUNA_REQUIRES(mutex_);
  void PublishSurvey(const Moment& moment);
  void PublishOutcome();

  Core& core_;
  const Scrubber& scrubber_;
  const std::map<std::string, net::Labels> catalog_labels_;  // By address.
  const Duration repair_after_;
  const Duration recount_interval_max_;
  const std::stop_token stop_;
  Copier copier_;
  Pulse pulse_;
  std::atomic<Deadline> look_began_ = Deadline::max();  // Of a running Visit() or AllTables().

  // Only Tick() and AreWanted() use these, under this lock.
  Mutex working_;
  Chores chores_{core_};
  DiskSurvey survey_{core_, chores_};
  std::optional<Moment> seen_;  // By the last round.
  uint64_t changes_at_tick_ = 0;
  Deadline busy_since_;  // The ledger has changed at every tick since.
  Deadline last_round_;
  Deadline last_change_;
  Deadline retry_due_;
  Deadline retries_rest_until_;
  Deadline stages_shared_;
  Deadline recount_began_ = Clock::now();
  Deadline resting_until_;  // After work that grows with the tables.
  std::set<std::string> to_recount_;
  std::set<std::string> lapsed_;  // Tables of which a stage has.
  std::set<std::string>
      unheard_;          // Origins that are up, and have yet to say what they have staged.
  std::string failure_;  // Since the last retry.
  std::string logged_;   // The last problem.

  mutable Mutex mutex_;
  Report last_ LACUNA_GUARDED_BY(mutex_);
  uint64_t disk_free_bytes_ LACUNA_GUARDED_BY(mutex_) = 0;
  bool crowded_ LACUNA_GUARDED_BY(mutex_) = false;
  Status disk_ LACUNA_GUARDED_BY(mutex_);
};

}  // namespace lacuna::origin
