// A sparse file's bytes: writing, syncing and freeing them. sparse_file_map.cc has its map.
#include "mirror/store/sparse_file.h"

#include <algorithm>
#include <utility>

namespace lacuna::mirror {
namespace {

// What a chunk adds to the file system's extent tree and to the presence database.
constexpr uint64_t kChunkOverheadBytes = 96;

uint64_t RoundDown(uint64_t offset) { return offset / kBlockBytes * kBlockBytes; }
uint64_t RoundUp(uint64_t offset) { return RoundDown(offset + kBlockBytes - 1); }

}  // namespace

SparseFile::SparseFile(Disk& disk, FileName name, int64_t key, format::FooterPtr footer,
                       const FileRow* row)
    : disk_(disk),
      name_(std::move(name)),
      key_(key),
      footer_(std::move(footer)),
      file_(disk.descriptors, disk.folder / name_.ToString()),
      slots_(footer_->chunk_count() + 1) {
  if (row != nullptr) Load(*row);
}

SparseFile::~SparseFile() {
  disk_.unrecorded_bytes -= charged_unrecorded_;
  disk_.reserved_bytes -= charged_reserved_;
}

size_t SparseFile::memory_bytes() const {
  constexpr size_t kBookkeepingBytes = 1024;
  return kBookkeepingBytes + footer_->memory_bytes() + ((footer_slot() + 1) * sizeof(Slot));
}

format::ByteRange SparseFile::Range(uint32_t index) const {
  if (index == footer_slot()) return {footer_->footer_offset(), footer_->bytes().size()};
  return footer_->chunk_range(index);
}

uint64_t SparseFile::allocated_bytes() const {
  const MutexLock lock(mutex_);
  return allocated_bytes_;
}

void SparseFile::Reserve(std::span<const uint32_t> indexes) {
  const MutexLock lock(mutex_);
  for (const uint32_t index : indexes) {
    if (slots_[index].state == State::kHole) slots_[index].reserved = true;
  }
  if (slots_.back().state == State::kHole) slots_.back().reserved = true;
  ChargeLocked();
}

void SparseFile::MeasureLocked() {
  const Result<FileInfo> info = disk_.file_system.Stat(file_.path());
  if (!info.ok() && info.error().code != Code::kNotFound) return;
  allocated_bytes_ = info.ok() ? info->allocated_bytes : 0;
  for (Slot& slot : slots_) {
    if (slot.state != State::kHole || slot.claims == 0) slot.reserved = false;
  }
  ChargeLocked();
}

void SparseFile::ChargeLocked() {
  uint64_t reserved = 0;
  format::ByteRange last;
  for (uint32_t index = 0; index < slots_.size(); ++index) {
    if (!slots_[index].reserved) continue;
    const format::ByteRange range = Range(index);
    // Neighbours share the block in which they meet.
    const uint64_t start =
        std::max(RoundDown(range.offset), range.offset >= last.end() ? RoundUp(last.end()) : 0);
    reserved += RoundUp(range.end()) - start + kChunkOverheadBytes;
    last = range;
  }
  const auto charge = [](std::atomic<int64_t>& total, int64_t& charged, uint64_t now) {
    total += static_cast<int64_t>(now) - std::exchange(charged, static_cast<int64_t>(now));
  };
  charge(disk_.unrecorded_bytes, charged_unrecorded_, allocated_bytes_ - recorded_bytes_);
  charge(disk_.reserved_bytes, charged_reserved_, reserved == 0 ? 0 : reserved + kBlockBytes);
}

Status SparseFile::WriteFooter() {
  {
    const MutexLock lock(mutex_);
    footer_evicted_ = false;
    if (slots_.back().state != State::kHole) return {};
  }
  // Every chunk is a hole while the footer is, so the file can start from nothing.
  const std::scoped_lock exclusive(sync_mutex_, layout_mutex_);
  if (Readable(footer_slot())) return {};
  Status status = file_.Create();
  if (!status.ok() && status.error().code == Code::kNotFound) {
    LACUNA_TRY(disk_.file_system.MakeDirectories(disk_.folder));
    status = file_.Create();
  }
  if (status.ok()) status = file_.Write(footer_->footer_offset(), footer_->bytes());
  const MutexLock lock(mutex_);
  dirty_holes_ = !status.ok();
  footer_lost_ = footer_lost_ && !status.ok();
  if (status.ok()) SetLocked(footer_slot(), State::kWritten);
  MeasureLocked();
  return status;
}

Status SparseFile::Write(const format::VerifiedChunk& chunk) {
  const uint32_t index = chunk.index();
  const auto wanted = [&]() LACUNA_REQUIRES(mutex_) {
    return slots_[index].state == State::kHole && slots_[index].claims > 0;
  };
  while (!chunk.bytes().empty()) {
    std::shared_lock layout(layout_mutex_);
    MutexLock lock(mutex_);
    if (!wanted()) break;
    if (slots_.back().state == State::kHole) {
      lock.unlock();
      layout.unlock();
      LACUNA_TRY(WriteFooter());
      continue;
    }
    const uint64_t discards_before = discards_;
    lock.unlock();
    Status status = file_.Write(chunk.chunk().offset, chunk.bytes());
    lock.lock();
    leftovers_since_ = Clock::now();
    if (!status.ok() || discards_ != discards_before) {
      dirty_holes_ = true;
      LACUNA_TRY(status);
    } else if (slots_[index].state == State::kHole) {
      SetLocked(index, State::kWritten);
    }
  }
  return {};
}

Status SparseFile::Read(uint32_t index, std::span<char> buffer) {
  return buffer.empty() ? Status() : file_.Read(Range(index).offset, buffer);
}

Status SparseFile::Sync() {
  const MutexLock one_syncer(sync_mutex_);
  MutexLock lock(mutex_);
  // What is written from here on may miss this sync, so it waits for the next.
  ReplaceLocked(State::kWritten, State::kSyncing);
  lock.unlock();
  Status status = file_.Sync();
  lock.lock();
  if (status.ok()) {
    ReplaceLocked(State::kSyncing, State::kDurable);
    return {};
  }
  // Linux has marked the pages clean, so no later sync would write them.
  footer_lost_ = footer_lost_ || slots_.back().state == State::kSyncing;
  ReplaceLocked(State::kSyncing, State::kHole);
  ReplaceLocked(State::kWritten, State::kHole);
  ++discards_;
  ++disk_.failed_syncs;
  dirty_holes_ = true;
  return status;
}

void SparseFile::Discard(std::span<const uint32_t> indexes) {
  const MutexLock lock(mutex_);
  const auto discard = [&](uint32_t index) LACUNA_REQUIRES(mutex_) {
    // If the transaction that should have cleared its bit failed, the next one does.
    row_stale_ = row_stale_ || slots_[index].state == State::kHeld;
    SetLocked(index, State::kHole);
  };
  std::ranges::for_each(indexes, discard);
  if (slots_.back().state == State::kHole) {
    for (uint32_t index = 0; index < slots_.size(); ++index) discard(index);
  }
  ++discards_;
  dirty_holes_ = true;
}

void SparseFile::DropUnclaimed() {
  const MutexLock lock(mutex_);
  const bool drop_footer = footer_evicted_ && slots_.back().claims == 0;
  for (uint32_t index = 0; index < footer_slot() + (drop_footer ? 1 : 0); ++index) {
    const Slot& slot = slots_[index];
    if (slot.claims == 0 && slot.state > State::kHole && slot.state <= State::kDurable) {
      SetLocked(index, State::kHole);
      dirty_holes_ = true;
    }
  }
}

Status SparseFile::PunchHoles() {
  const std::scoped_lock layout(layout_mutex_);
  std::vector<format::ByteRange> kept;
  {
    const MutexLock lock(mutex_);
    if (!std::exchange(dirty_holes_, false)) return {};
    for (uint32_t index = 0; index < slots_.size(); ++index) {
      if (slots_[index].state != State::kHole) kept.push_back(Range(index));
    }
  }
  std::ranges::sort(kept, {}, &format::ByteRange::offset);
  Status status;
  if (kept.empty()) {
    // A worker may have the file open, and would keep its blocks for as long as its query runs.
    // The file goes even if this fails, as it can on a full disk.
    std::ignore = file_.PunchHole(0, RoundUp(footer_->file_size()));
    status = file_.Remove();
  }
  uint64_t free_from = 0;
  for (const format::ByteRange& range : kept) {
    // Only whole blocks: zeroing part of one would free nothing, and rewrite a neighbour's bytes.
    const uint64_t free_to = RoundDown(range.offset);
    if (status.ok() && free_from < free_to)
      status = file_.PunchHole(free_from, free_to - free_from);
    free_from = RoundUp(range.end());
  }
  const MutexLock lock(mutex_);
  dirty_holes_ = dirty_holes_ || !status.ok();
  row_stale_ = true;
  MeasureLocked();
  return status;
}

bool SparseFile::SizeIntact() const {
  const Result<FileInfo> info = disk_.file_system.Stat(file_.path());
  return info.ok() ? info->size == footer_->file_size() : info.error().code != Code::kNotFound;
}

Result<bool> SparseFile::FooterIntact() {
  if (!SizeIntact()) return false;
  file_.Reopen();
  std::string bytes(footer_->bytes().size(), '\0');
  const Status read = Read(footer_slot(), bytes);
  // It may have been deleted or cut short just now.
  if (!read.ok() && !SizeIntact()) return false;
  LACUNA_TRY(read);
  return bytes == footer_->bytes();
}

void SparseFile::AddClaims(std::span<const uint32_t> indexes) {
  const MutexLock lock(mutex_);
  for (const uint32_t index : indexes) ++slots_[index].claims;
  ++slots_.back().claims;
}

void SparseFile::RemoveClaims(std::span<const uint32_t> indexes) {
  const MutexLock lock(mutex_);
  bool was_reserved = false;
  const auto remove = [&](Slot& slot) {
    --slot.claims;
    was_reserved = was_reserved || (slot.claims == 0 && slot.reserved);
  };
  for (const uint32_t index : indexes) remove(slots_[index]);
  remove(slots_.back());
  if (!was_reserved) return;
  leftovers_since_ = Clock::now();
  MeasureLocked();
}

Claim::Claim(SparseFilePtr file, std::vector<uint32_t> indexes)
    : file_(std::move(file)), indexes_(std::move(indexes)) {
  file_->AddClaims(indexes_);
}

Claim& Claim::operator=(Claim&& other) noexcept {
  std::swap(file_, other.file_);
  std::swap(indexes_, other.indexes_);
  return *this;
}

Claim::~Claim() {
  if (file_) file_->RemoveClaims(indexes_);
}

}  // namespace lacuna::mirror
