// Every change to what is held, in the order that makes it safe against a crash.
#pragma once

#include <atomic>
#include <cstddef>
#include <cstdint>
#include <map>
#include <shared_mutex>
#include <span>

#include "base/clock.h"
#include "base/mutex.h"
#include "base/result.h"
#include "mirror/store/file_set.h"
#include "mirror/store/heat.h"
#include "mirror/store/page_store.h"
#include "mirror/store/presence.h"
#include "mirror/store/sparse_file.h"

namespace lacuna::mirror {

// The changes of one transaction.
class Batch {
 public:
  struct Item {
    SparseFilePtr file;
    MapChange change;
  };

  // With no change made to the result, the file's row is only brought up to date.
  MapChange& operator[](const SparseFilePtr& file) {
    return items_.try_emplace(file->key(), Item{file, {}}).first->second.change;
  }
  bool empty() const { return items_.empty(); }
  const std::map<int64_t, Item>& items() const { return items_; }

  bool save_page_use = false;

 private:
  std::map<int64_t, Item> items_;
};

// Thread-safe.
class Recorder {
 public:
  enum class Heat : uint8_t { kSkip, kSave };

  Recorder(Disk& disk, Presence& presence, PinnedCopy& pinned, FileSet& files, PageStore& pages,
           const HeatClock& clock, size_t threads_max)
      : disk_(disk),
        presence_(presence),
        pinned_(pinned),
        files_(files),
        pages_(pages),
        clock_(clock),
        threads_max_(threads_max) {}

  // Applies the batch, and holds all pending pages, durably and in one step, or does neither.
  Status Commit(const Batch& batch);
  // While the result lives, no chunk moves from one file to another. Without it, a search could
  // find the old place in the index, and then find that place empty. Do not commit meanwhile.
  [[nodiscard]] std::shared_lock<std::shared_mutex> HoldOffMoves() {
    return std::shared_lock(moves_mutex_);
  }
  // Holds the files' pending footers and brings their rows up to date.
  Status Save(std::span<const SparseFilePtr> files, Heat heat);
  // Frees the unheld bytes that no fill has wanted since `idle_since`, and any that are useless.
  Status Reclaim(std::span<const SparseFilePtr> files, Deadline idle_since = Deadline::max());
  // Turns the file's unheld, unclaimed chunks into holes, for a later Reclaim to punch.
  void DropUnheld(SparseFile& file);
  // Brings the files in memory back within their bound.
  void TrimCache() { Unload(files_.Surplus()); }
  // Saves the files, and takes out of memory those that nobody else refers to.
  void Unload(std::vector<SparseFilePtr> files);

  // Writes a claimed chunk. If the file has been deleted, starts it again from all holes.
  Status Write(const SparseFilePtr& file, const format::VerifiedChunk& chunk);
  // Reads a claimed chunk and checks it. If it is damaged, stops holding it, or the whole file if
  // the footer is damaged too.
  Status ReadChecked(const SparseFilePtr& file, uint32_t index, std::span<char> buffer);
  // Drops the file if it was deleted or cut short, and those of these claimed
  // chunks that are damaged.
  Status Recheck(const SparseFilePtr& file, std::span<const uint32_t> indexes);
  // Stops holding whatever of these claimed chunks fails its SHA-256, or the whole file.
  Status Repair(const SparseFilePtr& file, std::span<const uint32_t> suspects);

  // Null if the mirror lacks the whole footer. If that is damaged, it stops holding the file.
  Result<format::FooterPtr> WholeFooter(const SparseFilePtr& file);
  // The file's excerpt, widened from its whole footer if it lacks these columns. Null if that can't
  // be done.
  Result<format::FooterPtr> Excerpt(const SparseFilePtr& file,
                                    std::span<const std::string> columns);

  // Calls `action`. If that meets a damaged database, replaces the database and calls it again.
  template <typename Action>
  auto Healing(const Action& action) -> decltype(action()) {
    const uint64_t rebuilds = presence_.rebuilds();
    auto outcome = action();
    if (outcome.ok() || (!presence_.damaged() && presence_.rebuilds() == rebuilds)) return outcome;
    LACUNA_TRY(Heal());
    return action();
  }

 private:
  Status SyncAndRecord(const Batch& batch);
  Status SyncData(const Batch& batch);
  Status RecordLocked(const Batch& batch);
  Status Heal();

  Disk& disk_;
  Presence& presence_;
  PinnedCopy& pinned_;
  FileSet& files_;
  PageStore& pages_;
  const HeatClock& clock_;
  const size_t threads_max_;
  Mutex transaction_mutex_;
  std::shared_mutex moves_mutex_;  // A move takes it only once it is durable, to change memory.
  Mutex reclaim_mutex_;
  Mutex repair_mutex_;
};

// Whether a claimed chunk reads back with the footer's SHA-256. Fails only if it can't be opened.
Result<bool> ChunkIntact(SparseFile& file, uint32_t index, std::string& buffer);

}  // namespace lacuna::mirror
