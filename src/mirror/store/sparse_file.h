// One source file's local copy, and the state of each of its chunks.
#pragma once

#include <atomic>
#include <cstdint>
#include <map>
#include <memory>
#include <optional>
#include <shared_mutex>
#include <span>
#include <vector>

#include "base/clock.h"
#include "base/file.h"
#include "base/mutex.h"
#include "base/result.h"
#include "format/footer.h"
#include "mirror/store/ask_log.h"
#include "mirror/store/descriptor_cache.h"
#include "mirror/store/file_bytes.h"
#include "mirror/store/heat.h"
#include "mirror/store/presence.h"
#include "mirror/store/standing_claims.h"

namespace lacuna::mirror {

// What all sparse files share.
struct Disk {
  FileSystem& file_system;
  Path folder;
  DescriptorCache descriptors;
  // Allocated bytes beyond those that the presence database records. It can be negative.
  std::atomic<int64_t> unrecorded_bytes = 0;
  // Promised to fills and spill, and perhaps not allocated yet.
  std::atomic<int64_t> reserved_bytes = 0;
  // Of those, what spills have been granted. They ask just before they write, so the disk's free
  // space is taken to show it.
  std::atomic<int64_t> spilled_bytes = 0;
  // Of those too, the chunks that have yet to be written.
  std::atomic<int64_t> unwritten_bytes = 0;
  // What the SparseFiles take together.
  std::atomic<int64_t> memory_bytes = 0;
  std::atomic<uint64_t> failed_syncs = 0;
  std::atomic<uint64_t> damaged_chunks = 0;
  std::atomic<uint64_t> damaged_files = 0;
  AskLog asks{};
  StandingClaims claims{};  // They must hear of whatever stops being held.
};

// A change to one file's presence map.
struct MapChange {
  std::vector<uint32_t> hold;     // written already; the footer goes with them
  std::vector<uint32_t> evict;    // skipped if a query uses them
  std::vector<uint32_t> release;  // even if a query uses them; they stay readable until it ends
  bool hold_footer = false;
  const AskLog::Since* spared = nullptr;  // Nothing is evicted from a file that this has.
};

struct HeldSlot {
  uint32_t index = 0;
  Rank rank = 0;
  uint64_t length = 0;
  bool in_use = false;
  float used_at = 0;     // by the heat clock; 0 if not since the file was loaded
  bool visitor = false;  // `rank` goes by its heat all the same.
};

// What a file ends in if it lacks its footer.
std::string MarkOf(const Digest& id);

// A slot is a chunk, or the footer, which comes after the last chunk. Thread-safe.
//
// Its bytes lie at their source offsets, in a file of its own or in a window of a segment. Below,
// "the file" means either.
//
// Its memory follows the columns that are used. It has an excerpt of the footer, which only grows
// while anyone has the file, and covers every chunk that is claimed or readable. It keeps the whole
// footer until that is held.
//
// A file that is made without the whole footer ends in a *mark* with its id instead, which takes
// the footer's slot. Its excerpt is then all that the host knows of it. The mark needs no file
// until there is a chunk, so the first chunk makes that, and one sync serves both.
class SparseFile {
 public:
  // With no `row`, nothing of it is on disk yet. `excerpt` covers the chunks that the row holds.
  // `found` spares it a look at the file.
  SparseFile(Disk& disk, std::unique_ptr<FileBytes> bytes, FileName name, int64_t key,
             format::FooterPtr excerpt, const FileRow* row, std::optional<FileInfo> found = {});
  SparseFile(const SparseFile&) = delete;
  SparseFile& operator=(const SparseFile&) = delete;
  ~SparseFile();

  const FileName& name() const { return name_; }
  int64_t key() const { return key_; }
  // Where the source file's first byte lies.
  Location location() const { return file_->location(); }
  bool in_segment() const { return file_->window().has_value(); }
  // The excerpt.
  format::FooterPtr footer() const;
  uint32_t footer_slot() const { return footer_slot_; }
  size_t memory_bytes() const;

  // Adds another excerpt's columns to its own.
  void Widen(const format::FooterPtr& excerpt);
  // Drops the columns that have no chunk here, unless they `stay`. See FileSet::Narrow.
  void Narrow(const std::function<bool(const std::string& column)>& stays);
  // Lets it write its whole footer, if it must, for as long as anyone keeps `whole`.
  void Offer(const format::FooterPtr& whole);
  // Null unless it has the whole footer in memory.
  format::FooterPtr WholeFooter() const;
  bool marked() const;
  // Whether the excerpt in the database has these columns.
  bool HasRecorded(std::span<const std::string> columns) const;

  // Readable: held, or written and not yet held. A chunk of no bytes always is.
  bool Readable(uint32_t index) const;
  bool Held(uint32_t index) const;
  // Those of `indexes` that are not readable, and those that are not held.
  std::vector<uint32_t> Holes(std::span<const uint32_t> indexes) const;
  std::vector<uint32_t> Unheld(std::span<const uint32_t> indexes) const;
  // The footer, if it is held, is last.
  std::vector<HeldSlot> HeldSlots() const;
  // Every chunk that has bytes, held or not. It waits for the writes that are running.
  std::vector<uint32_t> ReadableChunks();
  uint64_t allocated_bytes() const;

  // Charges the budget for the holes among these claimed slots.
  void Reserve(std::span<const uint32_t> indexes);
  // Makes its footer readable. For a whole one, that makes the file.
  Status WriteFooter();
  // Does nothing if the chunk is readable or nobody claims it.
  Status Write(const format::VerifiedChunk& chunk);
  // Unchecked. The caller must claim the slot.
  Status Read(uint32_t index, std::span<char> buffer, uint64_t skipped_bytes = 0);
  // Makes all that is written durable. A failure turns what was not yet durable into holes.
  Status Sync();
  void StartSync() { file_->StartSync(); }
  // Turns into holes now what a failed sync of its segment has lost, so that a fill fetches it.
  void DropLostWrites() {
    if (file_->SyncWillFail()) std::ignore = Sync();
  }

  // The two halves of a transaction, which the caller runs one at a time. Stage adds to `update`,
  // and fails if something to hold is not durable. Finish must follow it either way.
  Status Stage(const MapChange& change, Update& update);
  void Finish(bool committed);
  // After the database was replaced by an empty one.
  void Unrecord();
  // Turns damaged slots into holes, whatever the database says. No transaction may be running.
  void Discard(std::span<const uint32_t> indexes);

  // The two halves of freeing space. Between them the caller settles the database.
  void DropUnclaimed();
  Status PunchHoles();
  // It must follow PunchHoles for a file in a segment. Call that for many files first.
  Status FinishPunching();
  // Has the next PunchHoles free whatever a crash may have left in its holes.
  void DoubtHoles();

  // Whether the file at its path has this footer, or its mark. Fails only if that can't be told.
  Result<bool> FooterIntact();
  // A cheaper test, which finds deletion and truncation.
  bool SizeIntact() const;

  void Use(std::span<const uint32_t> indexes, const HeatClock::Use& use);
  // Gives them the heat of one use, which their first real use does not add to.
  void Expect(std::span<const uint32_t> indexes, double now);
  // Adds the uses that it has had through standing claims. Call it before going by its heat.
  void SettleUses();
  // Call it for chunks that are about to be fetched. Those that have been used before, and are
  // colder than `coldest_resident`, will be visitors.
  void ChooseVisitors(std::span<const uint32_t> indexes, Rank coldest_resident);
  // Call it before Use. Held visitors that were last used before that time become residents.
  void SettleVisitors(std::span<const uint32_t> indexes, double used_before);
  void ForgetUses(std::span<const uint32_t> indexes);
  // As FileUses::chunks.
  std::vector<std::pair<uint32_t, double>> Uses(double now) const;
  // Raises a slot's heat to at least `heat`.
  void Warm(uint32_t index, float heat);
  float heat(uint32_t index) const;
  // As FileRow::heat, to outlast a file that has no row.
  std::string SaveHeat() const;
  void RestoreHeat(std::string_view saved);
  // Marks it as in no current version, with those of its chunks that are in none either.
  void Retire(std::span<const uint32_t> dead);
  void Revive();
  // Notes that a fill asked for this file by name, and returns when one last did.
  uint64_t Ask(uint64_t fill_number) {
    disk_.asks.Note(name_.id);
    return asked_.exchange(fill_number);
  }
  uint64_t asked() const { return asked_; }

  // What is left to do before the file can leave memory.
  struct Chores {
    bool hold_footer = false;
    bool save_row = false;
    bool save_excerpt = false;  // It has columns that could not be cut again.
    bool save_heat = false;
    bool punch = false;
    // Since when it has had unheld bytes. Those that no retry can use date from the epoch.
    std::optional<Deadline> leftovers_since;

    bool operator==(const Chores&) const = default;
  };
  Chores chores() const;

 private:
  friend class Claim;

  enum class State : uint8_t {
    kHole,
    kWritten,
    kSyncing,
    kDurable,
    kEntering,  // in a transaction that sets its bit
    kHeld,
    kLeaving,  // in a transaction that evicts it
    // In a transaction that releases it. Queries need not wait for that, which ignores their
    // claims.
    kMoving,
  };
  static bool IsHeld(State state) { return state == State::kHeld || state == State::kMoving; }
  struct Slot {
    float heat = 0;
    float used_at = 0;
    uint32_t claims = 0;
    State state = State::kHole;
    bool reserved = false;
    bool dead = false;
    bool only_expected = false;
    bool visitor = false;

    bool recorded() const { return state == State::kHeld || state == State::kEntering; }
  };

  format::ByteRange RangeLocked(uint32_t index) const LACUNA_REQUIRES(mutex_);
  bool MarkedLocked() const LACUNA_REQUIRES(mutex_);
  std::string Mark() const;
  bool HasChunksLocked() const LACUNA_REQUIRES(mutex_);
  Status WriteEnd(std::string_view end);
  Status WriteMark();
  State StateLocked(uint32_t index) const LACUNA_REQUIRES(mutex_);
  void Load(const FileRow& row, std::optional<FileInfo> found);
  void AddClaims(std::span<const uint32_t> indexes);
  void RemoveClaims(std::span<const uint32_t> indexes);
  void SetLocked(uint32_t index, State state) LACUNA_REQUIRES(mutex_);
  void ReplaceLocked(State from, State to) LACUNA_REQUIRES(mutex_);
  void MoveLocked(uint32_t index, State to, Update& update) LACUNA_REQUIRES(mutex_);
  void EvictLocked(std::span<const uint32_t> indexes, Update& update) LACUNA_REQUIRES(mutex_);
  FileRow RowLocked() const LACUNA_REQUIRES(mutex_);
  std::string HeatLocked() const LACUNA_REQUIRES(mutex_);
  void MeasureLocked() LACUNA_REQUIRES(mutex_);
  void ChargeLocked() LACUNA_REQUIRES(mutex_);
  void ChargeMemoryLocked() LACUNA_REQUIRES(mutex_);

  Disk& disk_;
  const FileName name_;
  const int64_t key_;
  const uint32_t footer_slot_;
  const format::ByteRange footer_range_;
  const std::unique_ptr<FileBytes> file_;
  std::atomic<uint64_t> asked_ = 0;

  Mutex sync_mutex_;
  // Shared by writes, and exclusive for whatever frees bytes, so that no punch hits a new write.
  std::shared_mutex layout_mutex_;

  mutable Mutex mutex_;  // guards the rest, and is never held across a read, write or sync
  format::FooterPtr excerpt_ LACUNA_GUARDED_BY(mutex_);
  std::weak_ptr<const format::Footer> whole_ LACUNA_GUARDED_BY(mutex_);
  format::FooterPtr unheld_whole_ LACUNA_GUARDED_BY(mutex_);  // keeps whole_ alive
  // By index. A slot that is absent is a hole that has never been used. None is ever removed.
  std::map<uint32_t, Slot> slots_ LACUNA_GUARDED_BY(mutex_);
  Slot& footer_ LACUNA_GUARDED_BY(mutex_) = slots_[footer_slot_];
  uint32_t unheld_chunks_ LACUNA_GUARDED_BY(mutex_) = 0;  // neither holes nor held
  uint64_t discards_ LACUNA_GUARDED_BY(mutex_) = 0;  // a write that overlaps one can't be trusted
  Deadline leftovers_since_ LACUNA_GUARDED_BY(mutex_);
  bool dirty_holes_ LACUNA_GUARDED_BY(mutex_) = false;  // holes may have allocated blocks
  bool marked_ LACUNA_GUARDED_BY(mutex_) = false;       // if the footer is no hole
  bool ended_ LACUNA_GUARDED_BY(mutex_) = false;     // The file is there, with its footer or mark.
  bool new_name_ LACUNA_GUARDED_BY(mutex_) = false;  // No transaction has synced the folder for it.
  bool staged_name_ LACUNA_GUARDED_BY(mutex_) = false;
  bool has_row_ LACUNA_GUARDED_BY(mutex_) = false;
  bool footer_evicted_ LACUNA_GUARDED_BY(mutex_) = false;
  // To a failed sync, after a query may have used it.
  bool footer_lost_ LACUNA_GUARDED_BY(mutex_) = false;
  bool retired_ LACUNA_GUARDED_BY(mutex_) = false;
  bool row_stale_ LACUNA_GUARDED_BY(mutex_) = false;
  bool heat_stale_ LACUNA_GUARDED_BY(mutex_) = false;
  bool excerpt_stale_ LACUNA_GUARDED_BY(mutex_) = true;
  format::FooterPtr staged_excerpt_ LACUNA_GUARDED_BY(mutex_);
  format::FooterPtr recorded_excerpt_ LACUNA_GUARDED_BY(mutex_);
  std::optional<uint64_t> staged_bytes_ LACUNA_GUARDED_BY(mutex_);
  uint64_t recorded_bytes_ LACUNA_GUARDED_BY(mutex_) = 0;
  uint64_t allocated_bytes_ LACUNA_GUARDED_BY(mutex_) = 0;
  int64_t charged_unrecorded_ LACUNA_GUARDED_BY(mutex_) = 0;
  int64_t charged_reserved_ LACUNA_GUARDED_BY(mutex_) = 0;
  int64_t charged_unwritten_ LACUNA_GUARDED_BY(mutex_) = 0;
  int64_t charged_memory_ LACUNA_GUARDED_BY(mutex_) = 0;
};

using SparseFilePtr = std::shared_ptr<SparseFile>;

// Keeps some slots of a file, and its footer, from being evicted or punched.
class Claim {
 public:
  Claim(SparseFilePtr file, std::vector<uint32_t> indexes);
  Claim(Claim&&) noexcept = default;
  Claim& operator=(Claim&& other) noexcept;
  ~Claim();

  const SparseFilePtr& file() const { return file_; }
  const std::vector<uint32_t>& indexes() const { return indexes_; }

 private:
  SparseFilePtr file_;
  std::vector<uint32_t> indexes_;
};

}  // namespace lacuna::mirror
