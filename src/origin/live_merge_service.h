// Looks after live tables: it has their small files merged, and expires their old versions.
// journal/days-tail.md gives the reasons.
#pragma once

#include <array>
#include <atomic>
#include <cstdint>
#include <map>
#include <memory>
#include <set>
#include <string>

#include "format/live.h"
#include "format/tree/live_plan.h"
#include "origin/commit/page_cache.h"
#include "origin/core.h"
#include "origin/merger.h"

namespace lacuna::origin {

// A table falls to the first origin that is well in the rank of its name. Nothing is stored, and
// two origins that both take a table for theirs only waste work. Not thread-safe, but for counts.
class LiveMergeService {
 public:
  // `self` is where a process on this machine reaches this origin. `start` may be empty.
  LiveMergeService(Core& core, std::string self, MergerStarter start)
      : core_(core), self_(std::move(self)), start_(std::move(start)) {}

  // Does what is due. It waits for the catalog, but for no merge.
  void Tick();

  uint64_t failed_merges() const { return failed_merges_; }

 private:
  // The merging of one table at one level.
  struct Lane {
    format::MergeLevel level;
    uint64_t since = 0;    // As in LivePlan.
    uint64_t planned = 0;  // The last version that was looked at.
    bool is_idle = false;  // Nothing was due there.
    Deadline next;
    std::unique_ptr<LiveMerger> merger;
    Deadline given_up;        // When the merger is taken to hang.
    uint64_t past_first = 0;  // A `since` that leaves out the first of the merger's merges.
    int failures = 0;         // In a row.
    Deadline starts_over = Deadline::max();  // For the merges that were left out.
  };

  struct Tended {
    format::Root head;
    format::Live live;
    Deadline next_expiry;
    std::array<Lane, 2> lanes = {{{format::MergeLevel::kFirst}, {format::MergeLevel::kSecond}}};
  };

  bool FallsToThis(const std::string& table) const;
  // Reads the table's head.
  Status Follow(const std::string& table);
  void Reap(const std::string& table, Lane& lane);
  void StartMergers();
  Status Plan(const Tended& tended, Lane& lane);
  void Expire(Tended& tended);

  Core& core_;
  const std::string self_;
  const MergerStarter start_;
  PageCache pages_{core_.fetcher()};
  uint64_t ledger_changes_ = 0;
  std::set<std::string> well_;  // The origins by which tables were last shared out.
  // Tables that have changed since Follow() last succeeded, and when to try.
  std::map<std::string, Deadline> unread_;
  std::map<std::string, Digest> not_live_;  // By table, the last such head.
  std::map<std::string, Tended> tables_;
  std::atomic<uint64_t> failed_merges_ = 0;
};

}  // namespace lacuna::origin
