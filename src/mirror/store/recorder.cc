#include "mirror/store/recorder.h"

#include <spdlog/spdlog.h>

#include <algorithm>
#include <functional>
#include <numeric>
#include <set>
#include <utility>
#include <vector>

#include "base/hash.h"
#include "base/parallel.h"
#include "format/excerpt.h"

namespace lacuna::mirror {
namespace {

constexpr int kFooterRewritesMax = 4;
// Many threads may each be checking a chunk of any size.
constexpr uint64_t kCheckPieceBytes = uint64_t{1} << 20U;

bool ReadsBack(SparseFile& file, uint32_t index, std::span<char> buffer) {
  return file.Read(index, buffer).ok() &&
         FastHash({buffer.data(), buffer.size()}) == file.footer()->chunk(index).xxh3;
}

bool ReadsBackInPieces(SparseFile& file, uint32_t index, std::string& buffer) {
  const format::Chunk chunk = file.footer()->chunk(index);
  FastHashStream hash;
  for (uint64_t done = 0; done < chunk.length; done += buffer.size()) {
    buffer.resize(std::min(chunk.length - done, kCheckPieceBytes));
    if (!file.Read(index, buffer, done).ok()) return false;
    hash.Update(buffer);
  }
  return hash.Finish() == chunk.xxh3;
}

}  // namespace

Status Recorder::Commit(const Batch& batch) {
  const auto commit = [&] { return Healing([&] { return SyncAndRecord(batch); }); };
  const auto holds_chunks = [](const auto& entry) { return !entry.second.change.hold.empty(); };
  Status status = commit();
  if (std::ranges::any_of(batch.items(), holds_chunks)) return status;
  // A file may be dropped as damaged between the two steps. Unlike a chunk, its footer or its mark
  // can be written again.
  for (int rewrites = 0; rewrites < kFooterRewritesMax; ++rewrites) {
    if (status.ok() || status.error().reason != Reason::kFillIncomplete) break;
    status = commit();
  }
  return status;
}

Status Recorder::SyncAndRecord(const Batch& batch) {
  // The bytes were verified and written already. A crash here leaves some of them, unheld.
  LACUNA_TRY(SyncData(batch));
  size_t places = 0;
  for (const auto& [key, item] : batch.items()) {
    places += item.change.hold.size() + item.change.evict.size() + item.change.release.size();
  }
  presence_.MakeRoomForPlaces(places);
  const MutexLock lock(transaction_mutex_);
  return RecordLocked(batch);
}

Status Recorder::SyncData(const Batch& batch) {
  std::vector<SparseFile*> written;
  for (const auto& [key, item] : batch.items()) {
    if (item.change.hold_footer || !item.change.hold.empty()) written.push_back(item.file.get());
  }
  for (SparseFile* file : written) file->StartSync();
  // All are synced even after a failure, so that one retry learns of everything that was lost.
  std::vector<Status> outcomes(written.size());
  // A segment's first file syncs it for all, so each gets its footer before that.
  std::set<std::string> on_disk;
  for (size_t i = 0; i < written.size(); ++i) {
    on_disk.insert(written[i]->location().file_name);
    if (written[i]->in_segment()) outcomes[i] = written[i]->WriteFooter();
  }
  LACUNA_TRY(ParallelFor(written.size(), std::clamp<size_t>(on_disk.size(), 1, threads_max_),
                         [&](size_t i) {
                           if (outcomes[i].ok()) outcomes[i] = written[i]->WriteFooter();
                           if (outcomes[i].ok()) outcomes[i] = written[i]->Sync();
                           return Status();
                         }));
  // The disk's own error comes before the losses that it caused in the same segment.
  for (const Status& outcome : outcomes) {
    if (!outcome.ok() && outcome.error().reason != Reason::kFillIncomplete) return outcome;
  }
  for (const Status& outcome : outcomes) LACUNA_TRY(outcome);
  return {};
}

Status Recorder::RecordLocked(const Batch& batch) {
  Update update;
  update.clock = clock_.now();
  pages_.Stage(update, batch.save_page_use);
  Status status;
  for (const auto& [key, item] : batch.items()) {
    if (status.ok()) status = item.file->Stage(item.change, update);
  }
  // A crash here may lose new files, which have no rows yet.
  if (status.ok() && update.new_names) status = disk_.file_system.SyncDirectory(disk_.folder);
  // A crash here leaves all of the bits or none, and every one has its bytes behind it.
  if (status.ok() && !update.empty()) status = presence_.Write(update);
  const auto moves = [](const auto& entry) { return !entry.second.change.release.empty(); };
  std::unique_lock no_searches(moves_mutex_, std::defer_lock);
  if (std::ranges::any_of(batch.items(), moves)) no_searches.lock();
  // Only now may what left the map be punched.
  for (const auto& [key, item] : batch.items()) item.file->Finish(status.ok());
  LACUNA_TRY(status);
  presence_.ShowPlaces(update);
  pinned_.NoteChanges(update.places);
  pages_.Committed(update);
  return {};
}

Status Recorder::Save(std::span<const SparseFilePtr> files, Heat heat) {
  Batch batch;
  batch.save_page_use = heat == Heat::kSave;
  std::vector<Claim> footers;
  for (const SparseFilePtr& file : files) {
    const SparseFile::Chores chores = file->chores();
    if (chores.hold_footer) footers.emplace_back(file, std::vector<uint32_t>());
    if (chores.hold_footer || chores.save_row || (chores.save_heat && heat == Heat::kSave)) {
      batch[file].hold_footer = chores.hold_footer;
    }
  }
  return Commit(batch);
}

Status Recorder::Reclaim(std::span<const SparseFilePtr> files, Deadline idle_since) {
  const MutexLock lock(reclaim_mutex_);
  std::vector<SparseFile*> loose;
  for (const SparseFilePtr& file : files) {
    const SparseFile::Chores chores = file->chores();
    const bool due = chores.leftovers_since && *chores.leftovers_since <= idle_since;
    if (due) file->DropUnclaimed();
    if (due || chores.punch) loose.push_back(file.get());
  }
  if (loose.empty()) return {};
  // A commit that reported failure could still set these chunks' bits after a crash.
  LACUNA_TRY(presence_.Settle());
  // A segment takes one punch at a time, so threads would only wait for each other.
  const auto in_segments =
      std::ranges::stable_partition(loose, std::not_fn(&SparseFile::in_segment));
  Status status;
  for (const auto step : {&SparseFile::PunchHoles, &SparseFile::FinishPunching}) {
    for (SparseFile* file : in_segments) {
      if (Status done = (file->*step)(); status.ok()) status = std::move(done);
    }
  }
  LACUNA_TRY(ParallelFor(loose.size() - in_segments.size(), threads_max_,
                         [&](size_t i) { return loose[i]->PunchHoles(); }));
  return status;
}

void Recorder::DropUnheld(SparseFile& file) {
  // A Reclaim that has already settled the database must not punch these.
  const MutexLock lock(reclaim_mutex_);
  file.DropUnclaimed();
}

void Recorder::Unload(std::vector<SparseFilePtr> files) {
  if (files.empty()) return;
  Status status = Reclaim(files);
  if (status.ok()) status = Save(files, Heat::kSave);
  if (!status.ok()) spdlog::warn("{}", status.error().message);
  files_.Unload(std::move(files));
}

Status Recorder::Write(const SparseFilePtr& file, const format::VerifiedChunk& chunk) {
  Status written = file->Write(chunk);
  if (written.ok() || written.error().code != Code::kNotFound) return written;
  LACUNA_TRY(Repair(file, {}));
  return file->Write(chunk);
}

Status Recorder::ReadChecked(const SparseFilePtr& file, uint32_t index, std::span<char> buffer) {
  LACUNA_CHECK(buffer.size() == file->footer()->chunk_range(index).length);
  if (!file->Readable(index)) {
    return Fail(Code::kMissing, Reason::kChunkAbsent, "chunk {} of {} is not in the mirror", index,
                file->name().ToString());
  }
  if (ReadsBack(*file, index, buffer)) return {};
  LACUNA_TRY(Repair(file, {&index, 1}));
  // Another reader may have found the damage first, and mended it since.
  if (file->Readable(index) && ReadsBack(*file, index, buffer)) return {};
  return Fail(Code::kCorrupt, Reason::kChunkDamaged, "chunk {} of {} was damaged on disk", index,
              file->name().ToString());
}

Status Recorder::Recheck(const SparseFilePtr& file, std::span<const uint32_t> indexes) {
  if (!file->SizeIntact()) return Repair(file, indexes);
  std::vector<uint32_t> suspects;
  std::string buffer;
  for (const uint32_t index : indexes) {
    if (!file->Readable(index)) continue;
    if (!ReadsBackInPieces(*file, index, buffer)) suspects.push_back(index);
  }
  return suspects.empty() ? Status() : Repair(file, suspects);
}

Result<bool> ChunkIntact(SparseFile& file, uint32_t index, std::string& buffer) {
  const format::Chunk chunk = file.footer()->chunk(index);
  Sha256Stream hash;
  for (uint64_t done = 0; done < chunk.length; done += buffer.size()) {
    buffer.resize(std::min(chunk.length - done, kCheckPieceBytes));
    if (!file.Read(index, buffer, done).ok()) {
      // A bad sector is damage, and a lack of descriptors is not: it fails this read too.
      LACUNA_TRY(file.FooterIntact());
      return false;
    }
    hash.Update(buffer);
  }
  return hash.Finish() == chunk.sha256;
}

Status Recorder::Repair(const SparseFilePtr& file, std::span<const uint32_t> suspects) {
  const MutexLock one_repair(repair_mutex_);
  if (!file->Readable(file->footer_slot())) return {};
  LACUNA_ASSIGN(const bool footer_intact, file->FooterIntact());
  Batch batch;
  std::vector<uint32_t>& damaged = batch[file].release;
  if (footer_intact) {
    std::string buffer;
    for (const uint32_t index : suspects) {
      if (!file->Readable(index)) continue;
      LACUNA_ASSIGN(const bool intact, ChunkIntact(*file, index, buffer));
      if (!intact) damaged.push_back(index);
    }
    if (damaged.empty()) return {};
    disk_.damaged_chunks += damaged.size();
    spdlog::warn("dropping {} damaged chunks of {}", damaged.size(), file->name().ToString());
  } else {
    damaged.resize(file->footer_slot() + 1);
    std::iota(damaged.begin(), damaged.end(), 0);
    disk_.damaged_chunks += std::max<size_t>(file->HeldSlots().size(), 1) - 1;
    ++disk_.damaged_files;
    spdlog::warn("dropping {}, which is gone or has another footer", file->name().ToString());
  }
  const MutexLock lock(transaction_mutex_);
  // The bytes are bad whether or not the database can be told so now.
  if (const Status status = RecordLocked(batch); !status.ok()) {
    spdlog::warn("{}", status.error().message);
  }
  file->Discard(damaged);
  return {};
}

Result<format::FooterPtr> Recorder::WholeFooter(const SparseFilePtr& file) {
  const Claim claim(file, {});
  if (!file->Readable(file->footer_slot())) return nullptr;
  Result<format::FooterPtr> whole = files_.WholeFooter(*file);
  if (whole.ok()) return whole;
  const Code code = whole.error().code;
  if (code != Code::kCorrupt && code != Code::kNotFound) return whole;
  LACUNA_TRY(Repair(file, {}));
  return nullptr;
}

Result<format::FooterPtr> Recorder::Excerpt(const SparseFilePtr& file,
                                            std::span<const std::string> columns) {
  if (format::FooterPtr known = file->footer(); format::Covers(*known, columns)) return known;
  LACUNA_ASSIGN(const format::FooterPtr whole, WholeFooter(file));
  if (!whole) return nullptr;
  file->Widen(format::CutExcerpt(whole, columns));
  return file->footer();
}

Status Recorder::Heal() {
  const MutexLock lock(transaction_mutex_);
  if (!presence_.damaged()) return {};
  pages_.DropCache();
  Batch pinned;
  std::vector<Claim> claims;
  for (const SparseFilePtr& file : files_.Loaded()) {
    std::vector<uint32_t> kept;
    for (const HeldSlot& slot : file->HeldSlots()) {
      if (slot.index != file->footer_slot() &&
          pinned_.Keeps(file->footer()->chunk(slot.index).sha256))
        kept.push_back(slot.index);
    }
    if (!file->Held(file->footer_slot()) || (kept.empty() && !pinned_.Keeps(file->name().id)))
      continue;
    claims.emplace_back(file, kept);
    pinned[file] = {.hold = std::move(kept), .hold_footer = true};
  }
  LACUNA_TRY(files_.Rebuild(pinned_));
  Status recorded = pinned.empty() ? Status() : RecordLocked(pinned);
  pinned_.NoteRestored();
  return recorded;
}

}  // namespace lacuna::mirror
