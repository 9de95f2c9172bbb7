#include "mirror/upkeep/budget.h"

#include <algorithm>
#include <cmath>
#include <limits>

#include "base/text.h"
#include "mirror/upkeep/disk_room.h"

namespace lacuna::mirror {
namespace {

// The folders themselves, the lock and the floor.
constexpr uint64_t kFixedBytes = 6 * kBlockBytes;
constexpr uint64_t kFolderEntryBytes = 192;
// This share of the disk, up to a limit, is left free for its other users.
constexpr uint64_t kDiskMarginShare = 50;
constexpr uint64_t kDiskMarginBytesMax = uint64_t{1} << 30U;
// An eviction frees this share of the budget more than it must, so that few fills wait for one.
constexpr uint64_t kSlackShare = 64;
// But no more than so many average chunks or files, or a fill would wait longer in a larger mirror.
constexpr uint64_t kSlackChunksMax = 1024;
constexpr uint64_t kSlackFilesMax = 32;
constexpr uint64_t kFileSlackShare = 1024;
// The room that is kept ready is at most this share of the budget.
constexpr uint64_t kReadyShareMax = 3;
// A scan that is larger than the budget has room made for this many of its fills at once.
constexpr uint64_t kFillsReady = 4;
// In half-lives. The chunks that one routine leaves behind are about equally warm.
constexpr float kLeadTolerance = 0.25;
// Roots and pages are small and every query needs them, so they are evicted only past this share.
constexpr uint64_t kPageShare = 8;
constexpr uint64_t kDerivedShare = 32;
// A large fill evicts this share of the budget at a time, up to a limit.
constexpr uint64_t kStepShare = 16;
constexpr uint64_t kStepBytesMin = uint64_t{1} << 20U;
constexpr uint64_t kStepBytesMax = uint64_t{256} << 20U;

}  // namespace

Budget::Budget(uint64_t bytes, Kind kind, Disk& disk, Presence& presence, const PinStore& pins,
               const PinnedCopy& pinned, DerivedFile& derived, FileSet& files, PageStore& pages,
               Recorder& recorder, Evictor& evictor, Survey& survey, const HeatClock& clock)
    : is_default_(kind == Kind::kDefault),
      bytes_(bytes),
      disk_(disk),
      presence_(presence),
      pins_(pins),
      pinned_(pinned),
      derived_(derived),
      files_(files),
      pages_(pages),
      recorder_(recorder),
      evictor_(evictor),
      survey_(survey),
      clock_(clock) {
  // Starting on a full disk is no reason to evict.
  if (is_default_) bytes_ = std::max(bytes, used_bytes() + (used_bytes() / kSlackShare));
}

uint64_t Budget::used_bytes() const {
  const Totals totals = presence_.totals();
  const auto files = static_cast<int64_t>(totals.allocated_bytes) + disk_.unrecorded_bytes;
  const int64_t reserved = std::max<int64_t>(disk_.reserved_bytes - put_off_bytes_, 0);
  return std::max<int64_t>(files, 0) + reserved + totals.database_bytes + pins_.disk_bytes() +
         pinned_.disk_bytes() + derived_.bytes() + pages_.pending_bytes() + kFixedBytes +
         (totals.files * kFolderEntryBytes);
}

int64_t Budget::DiskSpareBytes() const {
  const Result<DiskSpace> space = disk_.file_system.Space(disk_.folder.parent_path());
  if (!space.ok()) return std::numeric_limits<int64_t>::max();
  const uint64_t margin = std::min(space->total_bytes / kDiskMarginShare, kDiskMarginBytesMax);
  return static_cast<int64_t>(space->free_bytes - margin) - disk_.reserved_bytes +
         disk_.spilled_bytes;
}

int64_t Budget::SpareBytes() const { return std::min(-ExcessBytes(), DiskSpareBytes()); }

uint64_t Budget::RoomForDerived() const {
  const int64_t room = SpareBytes() + static_cast<int64_t>(derived_.bytes());
  return std::min<uint64_t>(std::max<int64_t>(room, 0), bytes_ / kDerivedShare);
}

void Budget::GrowDefault() {
  const Result<uint64_t> room =
      RoomOnDisk(disk_.file_system, disk_.folder.parent_path(), presence_.totals().allocated_bytes);
  if (!room.ok()) return;
  const uint64_t half = *room / 2;
  // It never shrinks, so that another program's use of the disk evicts nothing.
  if (half > bytes_) bytes_ = half;
}

uint64_t Budget::SlackBytes() const {
  const Totals totals = presence_.totals();
  return bytes_ / std::max({kSlackShare, totals.held.chunks / kSlackChunksMax,
                            totals.files / kSlackFilesMax});
}

Budget::Turn Budget::TakeTurn(uint64_t bytes, Dead dead) {
  const auto over = [&] { return ExcessBytes() + static_cast<int64_t>(bytes) > 0; };
  if (is_default_ && over()) GrowDefault();
  if (dead == Dead::kFindFirst && over()) survey_.Run(Survey::Reach::kNews);
  if (dead == Dead::kFindBriefly && over()) survey_.RunBriefly();
  return Turn(turn_mutex_);
}

Status Budget::TrimPages() {
  const auto page_bytes = [&] { return presence_.totals().page_bytes; };
  const auto is_pinned = [&](const Digest& id) { return pins_.Keeps(id); };
  for (uint64_t after_last_round = 0; page_bytes() > bytes_ / kPageShare;) {
    for (auto& [table, id] : disk_.claims.TakeUsedPages()) pages_.NoteUse({std::move(table), id});
    LACUNA_TRY(recorder_.Save({}, Recorder::Heat::kSave));
    LACUNA_ASSIGN(const bool round_ended, presence_.TrimPages(bytes_ / kPageShare / 2, is_pinned));
    pages_.DropCache();
    disk_.claims.NoteLossOfAll();
    // Pins may keep more than the share.
    if (round_ended && after_last_round > 0 && page_bytes() >= after_last_round) break;
    if (round_ended) after_last_round = page_bytes();
  }
  return {};
}

Status Budget::FreeUnheld() {
  LACUNA_TRY(recorder_.Reclaim(files_.Active()));
  return TrimPages();
}

Status Budget::MakeRoom(const Turn& turn, std::string_view purpose, const Evictor::Scope& scope) {
  LACUNA_CHECK(turn.owns_lock());
  if (SpareBytes() >= 0) return {};
  LACUNA_TRY(FreeUnheld());
  // Only the budget may evict. A disk that others have filled may have room again in a moment.
  const int64_t disk_spare = DiskSpareBytes();
  const int64_t freed = std::max<int64_t>(ExcessBytes() + put_off_bytes_, 0);
  if (disk_spare >= -freed) {
    // What is promised to one fill must not be evicted for another.
    LACUNA_ASSIGN(const bool has_enough,
                  put_off_bytes_ > 0 && ExcessBytes() > 0 ? CanEvictAllThatIsOwed() : true);
    return EvictWithPutOff(has_enough ? 0 : INT64_MAX, purpose, scope);
  }
  return Fail(Code::kNoSpace, Reason::kDiskFull,
              "no room for {}: the disk of {} is {} short; free some of it, run `lacuna evict`, or "
              "set a disk_budget that the disk can hold",
              purpose, disk_.folder.string(), FormatSize(-disk_spare - freed));
}

Status Budget::MakeRoomForPins(uint64_t bytes) {
  const Turn turn = TakeTurn(bytes, Dead::kAsKnown);
  disk_.reserved_bytes += static_cast<int64_t>(bytes);
  Status room = MakeRoom(turn, "the copy that lets pins outlast presence.db");
  disk_.reserved_bytes -= static_cast<int64_t>(bytes);
  return room;
}

Status Budget::EvictExcess(std::string_view purpose, const Evictor::Scope& scope) {
  if (is_default_) GrowDefault();
  // Neighbours share blocks, so an eviction may free less than it planned to.
  for (int64_t excess = ExcessBytes(); excess > 0; excess = ExcessBytes()) {
    const auto needed = static_cast<uint64_t>(excess);
    LACUNA_ASSIGN(EvictionPlan plan, evictor_.Plan(needed + SlackBytes(), scope));
    if (plan.bytes < needed) {
      // What was derived, or the log of a large transaction, may be all that is in the way.
      LACUNA_TRY(derived_.Remove());
      LACUNA_TRY(evictor_.NarrowPinnedFiles({}));
      LACUNA_TRY(presence_.Shrink());
      if (ExcessBytes() < excess) continue;
      const uint64_t at_most = plan.victims.empty() ? 0 : plan.bytes + plan.excerpt_bytes;
      if (at_most < needed) return OverBudget(purpose, needed - at_most);
    }
    been_full_ = true;
    last_lead_ = plan.victims.front().rank - RankOf(static_cast<float>(clock_.now()), false);
    EvictReport report;
    LACUNA_TRY(evictor_.Apply(std::move(plan), report));
    if (report.evicted.chunks + report.files_removed == 0) return OverBudget(purpose, needed);
  }
  return {};
}

Status Budget::Enforce() {
  TakePutOff(std::max<int64_t>(put_off_bytes_ - (disk_.reserved_bytes - disk_.spilled_bytes), 0));
  if (is_default_) GrowDefault();
  LACUNA_TRY(presence_.TrimLog());
  const uint64_t used = used_bytes();
  if (used <= bytes_ || used == stuck_at_bytes_) return {};
  const Turn turn = TakeTurn(0, Dead::kFindFirst);
  LACUNA_TRY(FreeUnheld());
  Status status = EvictExcess("what is held", {});
  if (!status.ok()) stuck_at_bytes_ = used_bytes();
  return status;
}

Status Budget::LimitFiles(uint64_t files_max) {
  const uint64_t files = presence_.totals().files;
  if (files <= files_max || files == limited_at_files_) return {};
  survey_.Run(Survey::Reach::kNews);
  const Turn turn(turn_mutex_);
  // A file may have more than one block, so one plan may be too little.
  for (uint64_t left = files; left > files_max; left = presence_.totals().files) {
    const uint64_t surplus = left - files_max + (files_max / kFileSlackShare);
    LACUNA_ASSIGN(EvictionPlan plan, evictor_.Plan(surplus * kBlockBytes, {}));
    EvictReport report;
    LACUNA_TRY(evictor_.Apply(std::move(plan), report));
    if (report.files_removed == 0) break;
  }
  limited_at_files_ = presence_.totals().files;
  return {};
}

Error Budget::OverBudget(std::string_view purpose, uint64_t short_bytes) const {
  return Fail(Code::kNoSpace, Reason::kOverBudget,
              "no room for {}: the disk budget of {} is {} short, with all evicted that is not "
              "pinned or in use; narrow the query, remove a pin or raise disk_budget",
              purpose, FormatSize(bytes_), FormatSize(short_bytes));
}

Result<EvictReport> Budget::Evict(const EvictRequest& request) {
  const bool everything = !request.dead_only && request.keep_bytes == 0 && !request.files;
  if (!everything && !request.files) {
    LACUNA_TRY(recorder_.Save(files_.Active(), Recorder::Heat::kSkip));
    survey_.Run(Survey::Reach::kAll);
  }
  const Turn turn(turn_mutex_);
  been_full_ = false;
  const uint64_t used_before = used_bytes();
  const bool outright = !request.dead_only && request.keep_bytes == 0;
  if (outright && !request.keep_derived) LACUNA_TRY(derived_.Erase());
  LACUNA_TRY(recorder_.Reclaim(files_.Active()));
  Evictor::Scope scope{.table = request.table};
  if (request.dead_only) scope.rank_below = 0;
  if (request.files) scope.files = &*request.files;
  EvictReport report;
  for (uint64_t done = 0, used = used_bytes(); used > request.keep_bytes; used = used_bytes()) {
    LACUNA_ASSIGN(EvictionPlan plan, evictor_.Plan(used - request.keep_bytes, scope));
    plan.spared = request.spared;
    LACUNA_TRY(evictor_.Apply(std::move(plan), report));
    const uint64_t done_now = report.evicted.chunks + report.files_removed;
    if (std::exchange(done, done_now) == done_now || request.keep_bytes == 0) break;
  }
  LACUNA_TRY(recorder_.Save(files_.Active(), Recorder::Heat::kSkip));
  if (everything) LACUNA_TRY(evictor_.NarrowPinnedFiles(scope));
  if (everything && (request.spared == nullptr || request.spared->empty())) {
    const auto is_pinned = [&](const Digest& id) { return pins_.Keeps(id); };
    LACUNA_TRY(presence_.RemoveUnpinnedPages(request.table, is_pinned));
    pages_.DropCache();
    disk_.claims.NoteLossOfAll();
  }
  LACUNA_TRY(presence_.Shrink());
  report.freed_bytes = used_before - std::min(used_before, used_bytes());
  return report;
}

Evictor::Scope Budget::Spare(uint64_t fill_bytes) const {
  const Rank lead = query_lead_ > 0 ? query_lead_ + RankOf(kLeadTolerance, false) : 0;
  return {.rank_below = RankOf(static_cast<float>(clock_.now()), false) + lead,
          .used_before = clock_.Ago(fill_bytes / 2)};
}

Status Budget::MakeRoomForFill(const Turn& turn, std::string_view purpose, uint64_t bytes,
                               Purpose of) {
  last_lead_.reset();
  LACUNA_TRY(MakeRoom(turn, purpose, of == Purpose::kQuery ? Evictor::Scope() : Spare(bytes)));
  if (of == Purpose::kQuery && last_lead_) query_lead_ = *last_lead_;
  NoteFill(bytes);
  return {};
}

int64_t Budget::StepBytes() const {
  return static_cast<int64_t>(std::clamp(bytes_ / kStepShare, kStepBytesMin, kStepBytesMax));
}

Result<bool> Budget::CanEvictAllThatIsOwed() {
  // With slack, since an eviction may free less than it planned to.
  const uint64_t owed = std::max<int64_t>(ExcessBytes() + put_off_bytes_, 0) + SlackBytes();
  LACUNA_ASSIGN(const EvictionPlan plan, evictor_.Plan(owed, {}));
  return plan.bytes >= owed;
}

int64_t Budget::TakePutOff(int64_t bytes_max) {
  int64_t before = put_off_bytes_;
  while (!put_off_bytes_.compare_exchange_weak(before, before - std::min(before, bytes_max))) {
  }
  return std::min(before, bytes_max);
}

Status Budget::EvictWithPutOff(int64_t bytes_max, std::string_view purpose,
                               const Evictor::Scope& scope) {
  const int64_t taken = TakePutOff(bytes_max);
  Status evicted = EvictExcess(purpose, scope);
  if (!evicted.ok()) put_off_bytes_ += taken;
  return evicted;
}

Result<bool> Budget::PutOffEviction(const Turn& turn, uint64_t bytes) {
  LACUNA_CHECK(turn.owns_lock());
  if (ExcessBytes() <= StepBytes()) return false;
  LACUNA_TRY(FreeUnheld());
  const int64_t excess = ExcessBytes();
  if (excess <= StepBytes() || DiskSpareBytes() < -(excess + put_off_bytes_)) return false;
  LACUNA_ASSIGN(const bool has_enough, CanEvictAllThatIsOwed());
  if (!has_enough) return false;
  writes_take_turns_ = true;
  put_off_bytes_ += excess;
  put_off_fill_bytes_ = bytes;
  return true;
}

Status Budget::WriteInRoom(uint64_t bytes, const std::function<Status()>& write) {
  writing_bytes_ += static_cast<int64_t>(bytes);
  Status status = recorder_.Healing([&]() -> Status {
    if (!writes_take_turns_) return {};
    const Turn turn(turn_mutex_);
    const int64_t writing = writing_bytes_;
    const int64_t due = put_off_bytes_ - std::max<int64_t>(disk_.unwritten_bytes - writing, 0);
    // Fills end in no turn, so two may have written off the same bytes.
    if (due > 0 || ExcessBytes() > 0) {
      last_lead_.reset();
      LACUNA_TRY(FreeUnheld());
      LACUNA_TRY(
          EvictWithPutOff(due > 0 ? std::max(StepBytes(), due) : 0, "the rest of a fetch", {}));
      if (last_lead_) query_lead_ = *last_lead_;
      if (put_off_bytes_ == 0) NoteFill(put_off_fill_bytes_);
    }
    writes_take_turns_ = put_off_bytes_ > 0 || ExcessBytes() > 0;
    return {};
  });
  if (status.ok()) status = write();
  writing_bytes_ -= static_cast<int64_t>(bytes);
  return status;
}

void Budget::NoteFillEnded() {
  if (put_off_bytes_ > 0) TakePutOff(std::max<int64_t>(-ExcessBytes(), 0));
}

void Budget::NoteFill(uint64_t bytes) {
  // The memory of a large fill fades by half with each budget that is fetched.
  const double fading = std::exp2(-static_cast<double>(bytes) / static_cast<double>(bytes_));
  const auto remembered = static_cast<uint64_t>(static_cast<double>(ready_bytes_) * fading);
  ready_bytes_ = std::min(std::max(bytes, remembered), bytes_ / kReadyShareMax);
}

Status Budget::KeepRoomReady() {
  const auto ready = static_cast<int64_t>(ready_bytes_);
  // Freeing would compete for the disk with a large fill that is running.
  const bool busy = disk_.reserved_bytes > ready / 4;
  if (!been_full_ || busy || -ExcessBytes() >= ready || used_bytes() == readied_at_bytes_) {
    return {};
  }
  LACUNA_TRY(EvictAhead(ready, Dead::kFindFirst, [&] { return Spare(ready); }));
  LACUNA_TRY(recorder_.Save(files_.Active(), Recorder::Heat::kSkip));
  readied_at_bytes_ = used_bytes();
  return {};
}

Status Budget::FreeBehindScan(uint64_t fill_bytes) {
  const uint64_t ready = std::min(kFillsReady * fill_bytes, bytes_ / kReadyShareMax);
  if (-ExcessBytes() >= static_cast<int64_t>(ready - (ready / kFillsReady))) return {};
  return EvictAhead(static_cast<int64_t>(ready), Dead::kAsKnown,
                    [] { return Evictor::Scope{.rank_below = RankOf(0, false) + 1}; });
}

Status Budget::EvictAhead(int64_t ready_bytes, Dead dead,
                          const std::function<Evictor::Scope()>& scope) {
  {
    const Turn turn = TakeTurn(ready_bytes, dead);
    const int64_t short_bytes = ready_bytes + ExcessBytes();
    if (short_bytes <= 0) return {};
    LACUNA_ASSIGN(EvictionPlan plan, evictor_.Plan(short_bytes + SlackBytes(), scope()));
    EvictReport report;
    LACUNA_TRY(evictor_.Apply(std::move(plan), report, Evictor::Punch::kLater));
  }
  // The slow part, for which no fill has to wait.
  return recorder_.Reclaim(files_.Active(), Deadline());
}

}  // namespace lacuna::mirror
