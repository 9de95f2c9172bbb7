// Chooses the coldest chunks and footers, and evicts them.
#pragma once

#include <cstdint>
#include <limits>
#include <set>
#include <span>
#include <string>
#include <unordered_map>
#include <vector>

#include "base/mutex.h"
#include "base/result.h"
#include "mirror/store/file_set.h"
#include "mirror/store/heat.h"
#include "mirror/store/pin_store.h"
#include "mirror/store/presence.h"
#include "mirror/store/recorder.h"
#include "mirror/types.h"

namespace lacuna::mirror {

struct EvictionPlan {
  struct Victim {
    Rank rank = 0;
    uint32_t file = 0;  // in `files`
    uint32_t index = 0;
    uint64_t bytes = 0;  // its share of the file's allocated bytes

    auto operator<=>(const Victim&) const = default;
  };

  std::vector<FileName> files;
  std::vector<Victim> victims;
  uint64_t bytes = 0;
  // The excerpts of the files that could go whole. They are freed only when the database shrinks.
  uint64_t excerpt_bytes = 0;
  const AskLog::Since* spared = nullptr;  // as in MapChange
};

// Thread-safe. Between Plan and Apply nothing may be pinned, which the caller sees to.
class Evictor {
 public:
  struct Scope {
    std::string table;  // empty for all
    Rank rank_below = std::numeric_limits<Rank>::max();
    double used_before = std::numeric_limits<double>::max();  // Dead chunks are exempt.
    const std::set<Digest>* files = nullptr;                  // null for all
  };

  // kLater leaves the evicted bytes for a Recorder::Reclaim.
  enum class Punch : uint8_t { kNow, kLater };

  Evictor(Presence& presence, const PinStore& pins, FileSet& files, Recorder& recorder,
          const HeatClock& clock)
      : presence_(presence), pins_(pins), files_(files), recorder_(recorder), clock_(clock) {}

  // The coldest slots that are neither pinned nor in use, up to about `bytes`.
  Result<EvictionPlan> Plan(uint64_t bytes, const Scope& scope);
  // Passes over what a query has claimed since. Adds to `report`.
  Status Apply(EvictionPlan plan, EvictReport& report, Punch punch = Punch::kNow);

  ChunkCount evicted() const;
  // The rank of about the coldest live chunk that is no visitor, or else 0. It looks at a few
  // files.
  Result<Rank> ColdestResident();

  // Other queries widen the excerpt of a pinned file, which never goes whole. This cuts each back
  // to the columns that are pinned or held.
  Status NarrowPinnedFiles(const Scope& scope);

 private:
  // The copy that a plan spares of each pinned chunk of each table.
  struct Keeper {
    EvictionPlan::Victim copy;
    bool read_by_pin = false;
  };
  struct Keepers {
    std::unordered_map<uint64_t, Keeper> by_chunk;
    std::vector<EvictionPlan::Victim> relieved;  // by a copy that a pin has read
  };

  // Whether a slot of the plan's last file must stay for a pin.
  Result<bool> Stays(const SparseFile& file, const HeldSlot& slot, const PinSet& pins,
                     const EvictionPlan& plan, Keepers& keepers);
  std::vector<HeldSlot> Candidates(SparseFile& file, std::span<const HeldSlot> held,
                                   const std::vector<bool>& pinned, double used_before);
  Status EvictBatch(const Batch& batch, EvictReport& report, Punch punch);

  Presence& presence_;
  const PinStore& pins_;
  FileSet& files_;
  Recorder& recorder_;
  const HeatClock& clock_;
  mutable Mutex mutex_;
  ChunkCount evicted_ LACUNA_GUARDED_BY(mutex_);
};

}  // namespace lacuna::mirror
