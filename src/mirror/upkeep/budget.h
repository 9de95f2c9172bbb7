// Keeps the mirror within its disk budget.
#pragma once

#include <atomic>
#include <cstdint>
#include <functional>
#include <mutex>
#include <optional>

#include "base/mutex.h"
#include "base/result.h"
#include "mirror/store/derived_file.h"
#include "mirror/store/file_set.h"
#include "mirror/store/page_store.h"
#include "mirror/store/pin_store.h"
#include "mirror/store/presence.h"
#include "mirror/store/recorder.h"
#include "mirror/store/sparse_file.h"
#include "mirror/types.h"
#include "mirror/upkeep/evictor.h"
#include "mirror/upkeep/survey.h"

namespace lacuna::mirror {

// Thread-safe.
class Budget {
 public:
  // Whether making room may run a survey. One that is made for a survey's own fetches must not,
  // and one that a query waits for must be brief.
  enum class Dead : uint8_t { kFindFirst, kFindBriefly, kAsKnown };
  // Held while reserving, so that two fills never both count on the same room, or both give up.
  using Turn = std::unique_lock<Mutex>;

  // A default budget grows when the disk has more room than it had at startup.
  enum class Kind : uint8_t { kGiven, kDefault };

  Budget(uint64_t bytes, Kind kind, Disk& disk, Presence& presence, const PinStore& pins,
         const PinnedCopy& pinned, DerivedFile& derived, FileSet& files, PageStore& pages,
         Recorder& recorder, Evictor& evictor, Survey& survey, const HeatClock& clock);

  uint64_t bytes() const { return bytes_; }
  // Allocated and reserved, less what is yet to be evicted for that.
  uint64_t used_bytes() const;
  // How much more fits in both the budget and the disk. Negative if too much is promised.
  int64_t SpareBytes() const;
  uint64_t RoomForDerived() const;
  // Whether it has had to evict, since the start or the user's last eviction.
  bool been_full() const { return been_full_; }

  // `bytes` is about what the caller will reserve.
  Turn TakeTurn(uint64_t bytes, Dead dead);
  // Evicts until what is reserved fits the budget, unless it would still not fit the disk.
  // `purpose` completes "no room for".
  Status MakeRoom(const Turn& turn, std::string_view purpose, const Evictor::Scope& scope = {});
  // The same for so many more bytes of the PinnedCopy.
  Status MakeRoomForPins(uint64_t bytes);
  Result<EvictReport> Evict(const EvictRequest& request);
  // Evicts if the mirror is over its budget with no fill to blame, as when the budget was lowered.
  Status Enforce();
  // Past this many files, evicts about a block for each, whatever room the budget has.
  Status LimitFiles(uint64_t files_max);

  // Makes room for a fill that fetches `bytes`. Unless a query waits for it, it takes only what is
  // spare: chunks that have not been used lately, and are no warmer than one use or than what the
  // last query to evict had to take.
  Status MakeRoomForFill(const Turn& turn, std::string_view purpose, uint64_t bytes, Purpose of);
  // In its place, for a query that may be refused before its bytes come. If much must be evicted
  // and can be, it only promises the room, and returns true.
  Result<bool> PutOffEviction(const Turn& turn, uint64_t bytes);
  // Calls `write` for a chunk of that size, after evicting the next part of what was put off if it
  // must. Fails with kOverBudget if other queries have claimed that part meanwhile.
  Status WriteInRoom(uint64_t bytes, const std::function<Status()>& write);
  // A fill has given up its reservation, so less may have to be evicted.
  void NoteFillEnded();
  // Once the mirror has been full, evicts what is spare ahead of need, so that a fill as large as
  // the recent ones does not wait for that.
  Status KeepRoomReady();
  // The same for the next fills of a passing scan. It takes only what is dead or was never used.
  Status FreeBehindScan(uint64_t fill_bytes);

 private:
  int64_t DiskSpareBytes() const;
  Status FreeUnheld();
  int64_t ExcessBytes() const { return static_cast<int64_t>(used_bytes() - bytes_); }
  void GrowDefault();
  uint64_t SlackBytes() const;
  Evictor::Scope Spare(uint64_t fill_bytes) const;
  // `scope` is called in a turn.
  Status EvictAhead(int64_t ready_bytes, Dead dead, const std::function<Evictor::Scope()>& scope);
  Status EvictExcess(std::string_view purpose, const Evictor::Scope& scope);
  int64_t StepBytes() const;
  Result<bool> CanEvictAllThatIsOwed();
  // Returns by how much it has lowered `put_off_bytes_`.
  int64_t TakePutOff(int64_t bytes_max);
  Status EvictWithPutOff(int64_t bytes_max, std::string_view purpose, const Evictor::Scope& scope);
  void NoteFill(uint64_t bytes);
  Status TrimPages();
  Error OverBudget(std::string_view purpose, uint64_t short_bytes) const;

  const bool is_default_;
  std::atomic<uint64_t> bytes_;
  Disk& disk_;
  Presence& presence_;
  const PinStore& pins_;
  const PinnedCopy& pinned_;
  DerivedFile& derived_;
  FileSet& files_;
  PageStore& pages_;
  Recorder& recorder_;
  Evictor& evictor_;
  Survey& survey_;
  const HeatClock& clock_;
  Mutex turn_mutex_;
  std::atomic<uint64_t> stuck_at_bytes_ = 0;    // what was used when Enforce last gave up
  std::atomic<uint64_t> limited_at_files_ = 0;  // what LimitFiles last left
  // How far the warmest victim was above one use: of the last eviction, and of the last query's.
  // They are used only in a turn.
  std::optional<Rank> last_lead_;
  Rank query_lead_ = 0;
  // What fills have reserved and no eviction has freed yet. It rises only in a turn. While
  // it is no more than what they have yet to write, the disk keeps to the budget.
  std::atomic<int64_t> put_off_bytes_ = 0;
  std::atomic<int64_t> writing_bytes_ = 0;
  // From when something is put off until a write, in its turn, finds that all has been evicted.
  std::atomic<bool> writes_take_turns_ = false;
  uint64_t put_off_fill_bytes_ = 0;  // of the last such fill; used only in a turn
  std::atomic<bool> been_full_ = false;
  std::atomic<uint64_t> ready_bytes_ = 0;
  std::atomic<uint64_t> readied_at_bytes_ = 0;  // what was used when KeepRoomReady last ended
};

}  // namespace lacuna::mirror
