#include "host/run/outbox.h"

#include <algorithm>
#include <utility>

#include "base/bytes.h"
#include "base/temporary.h"
#include "base/text.h"
#include "host/pool/pool.h"
#include "host/run/board.h"
#include "host/spill_account.h"

namespace lacuna::host {
namespace {

using std::chrono::milliseconds;

// An observer takes this much without waiting for its client, so it needs no other thread.
constexpr uint64_t kDirectBytesMax = uint64_t{48} << 10;
constexpr uint64_t kMemoryBytesMax = uint64_t{8} << 20;
// One piece may take this share of the host's memory, since it leaves only when it is whole.
constexpr uint64_t kPiecePartsOfMemory = 32;
constexpr uint64_t kSharePartsOfMemory = 8;
constexpr uint64_t kSpoolAheadBytesMax = 256'000'000;
constexpr uint64_t kSpoolBytesMax = 4'000'000'000;
constexpr Duration kLookInterval = milliseconds(50);
constexpr Duration kUnreadLookInterval = std::chrono::microseconds(200);
// How long one block may take to leave, and how long another query may wait, before each step.
constexpr Duration kSpoolForOthersAfter = milliseconds(100);
constexpr Duration kStalledAfter = milliseconds(1000);
constexpr Duration kGiveUpAfter = milliseconds(2000);
constexpr Duration kSpoolRoomWaitMax = std::chrono::seconds(60);

// So that a hole frees all of a block's space.
uint64_t InWholeFileBlocks(uint64_t bytes) {
  constexpr uint64_t kFileBlockBytes = 4096;
  return (bytes + kFileBlockBytes - 1) / kFileBlockBytes * kFileBlockBytes;
}

Error GarbledAnswer() {
  return Fail(Code::kInvalid, Reason::kEngineBug,
              "a worker garbled its answer; please report this query");
}

}  // namespace

Outbox::~Outbox() {
  MutexLock lock(mutex_);
  DropUnbegunLocked();
  closed_ = true;
  changed_.notify_all();
  changed_.wait(lock, [this]() LACUNA_REQUIRES(mutex_) { return !sending_; });
  parts_.spill.Unspool(spooled_bytes_ + room_for_piece_);
  parts_.board.unsent_bytes() -= counted_bytes_;
}

void Outbox::RecountLocked() {
  const uint64_t bytes = memory_bytes_ + leaving_bytes_;
  parts_.board.unsent_bytes() += bytes - std::exchange(counted_bytes_, bytes);
}

uint64_t Outbox::SharesTaken() const {
  return parts_.board.unsent_bytes() / (parts_.workers.memory_bytes_max() / kSharePartsOfMemory);
}

Status Outbox::Add(std::string block, uint64_t piece_bytes, const Waiter& waiter) {
  const uint64_t size = block.size();
  if (size == 0 || (piece_bytes == 0) == (piece_bytes_left_ == 0) ||
      size > piece_bytes + piece_bytes_left_) {
    return GarbledAnswer();
  }
  piece_bytes_left_ += piece_bytes - size;
  bytes_added_ += size;
  if (open_) {
    waiter.activity.bytes_sent += size;
  } else {
    held_bytes_ += size;
  }
  Block added{.piece_bytes = piece_bytes, .size = size, .bytes = std::move(block)};
  if (!open_ && bytes_added_ <= kDirectBytesMax && size == piece_bytes) {
    const MutexLock lock(mutex_);
    blocks_.push_back(std::move(added));
    memory_bytes_ += size;
    return {};
  }
  bytes_added_ += kDirectBytesMax;

  const uint64_t piece_bytes_max =
      std::max(kMemoryBytesMax, parts_.workers.memory_bytes_max() / kPiecePartsOfMemory);
  MutexLock lock(mutex_);
  if (piece_bytes > piece_bytes_max) LACUNA_TRY(AwaitSpoolRoom(lock, waiter, piece_bytes));
  if (status_.ok() && !sending_ && piece_bytes > 0 && !AwaitShare(lock, waiter)) {
    status_ = Fail(Code::kMissing, Reason::kHostBusy,
                   "answers that their clients are not reading fill a quarter of this host's "
                   "memory; `lacuna ps` lists them");
    return status_;
  }
  blocks_.push_back(std::move(added));
  memory_bytes_ += size;
  RecountLocked();
  if (open_ && piece_bytes_left_ == 0) HandOverLocked();
  Status status = Await(lock, waiter, [&]() LACUNA_REQUIRES(mutex_) {
    if (memory_bytes_ <= (SharesTaken() == 0 ? kMemoryBytesMax : 0)) return true;
    if (!open_ && piece_bytes_left_ == 0) return true;
    if (ready_ > 0 || writing_since_) return false;
    if (memory_bytes_ <= piece_bytes_max || SpoolLocked(kSpoolBytesMax)) return true;
    status_ = Fail(Code::kMissing, Reason::kOutOfMemory,
                   "one batch of the result fits neither in memory nor on the disk; select smaller "
                   "values, or raise memory_limit or disk_budget");
    return true;
  });
  if (piece_bytes_left_ == 0) parts_.spill.Unspool(std::exchange(room_for_piece_, 0));
  return status;
}

Status Outbox::Open(Activity& activity) {
  if (piece_bytes_left_ > 0) return GarbledAnswer();
  open_ = true;
  activity.bytes_sent += std::exchange(held_bytes_, 0);
  MutexLock lock(mutex_);
  if (bytes_added_ > kDirectBytesMax) {
    HandOverLocked();
    return status_;
  }
  std::deque<Block> blocks = std::exchange(blocks_, {});
  memory_bytes_ = 0;
  lock.unlock();
  for (Block& block : blocks) LACUNA_TRY(Deliver(block));
  return {};
}

void Outbox::HandOverLocked() {
  ready_ = blocks_.size();
  changed_.notify_all();
  if (status_.ok() && !std::exchange(sending_, true)) parts_.helpers.Run([this] { Send(); });
}

// It takes the room for the whole piece at once, or large answers could each have a part and wait
// for the rest. If waiting does not help, the piece may still fit with its end in memory.
Status Outbox::AwaitSpoolRoom(MutexLock& lock, const Waiter& waiter, uint64_t piece_bytes) {
  SpillAccount& spill = parts_.spill;
  const uint64_t bytes = std::min(piece_bytes, spill.spool_bytes_max());
  const Deadline end = After(kSpoolRoomWaitMax);
  return Await(lock, waiter, [&]() LACUNA_REQUIRES(mutex_) {
    const uint64_t spooled_before = spill.spooled_bytes();
    if (room_for_piece_ == 0 && TakeSpoolRoom(bytes, Need::kNow)) room_for_piece_ = bytes;
    const bool others_spool = std::max(spooled_before, spill.spooled_bytes()) > spooled_bytes_;
    return room_for_piece_ > 0 || !others_spool || Clock::now() >= end;
  });
}

// A piece that has begun to leave can't be taken back, however long its client stalls. So no new
// answer begins while such pieces have twice the share.
bool Outbox::AwaitShare(MutexLock& lock, const Waiter& waiter) {
  for (const Deadline end = After(kGiveUpAfter); SharesTaken() >= 2;) {
    if (Clock::now() >= end || waiter.stop.stop_requested()) return false;
    changed_.wait_for(lock, waiter.stop, kLookInterval, [] { return false; });
  }
  return true;
}

Status Outbox::Drain(const Waiter& waiter) {
  MutexLock lock(mutex_);
  return Await(lock, waiter,
               [this]() LACUNA_REQUIRES(mutex_) { return ready_ == 0 && !writing_since_; });
}

bool Outbox::AwaitClient() {
  if (!open_ || piece_bytes_left_ > 0) return false;
  MutexLock lock(mutex_);
  for (const Deadline end = After(kStalledAfter); status_.ok() && Clock::now() < end;) {
    if (ready_ == 0 && !writing_since_ && observer_.UnreadBytes() <= kUnsentBytesMax) return true;
    changed_.wait_for(lock, kUnreadLookInterval);
  }
  return false;
}

Status Outbox::Await(MutexLock& lock, const Waiter& waiter, const std::function<bool()>& done) {
  const Timeline::Wait wait(waiter.activity.timeline, Phase::kClient);
  const auto set_stalled = [&](bool stalled) {
    if (waiter.activity.stalled.exchange(stalled) != stalled && waiter.on_stall) {
      waiter.on_stall(stalled);
    }
  };
  while (status_.ok() && !done()) {
    const Duration stalled_for = writing_since_ ? Clock::now() - *writing_since_ : Duration();
    set_stalled(stalled_for >= kStalledAfter);
    if (waiter.stop.stop_requested()) {
      status_ = Fail(Code::kCancelled, Reason::kCancelled, "the query was cancelled");
    } else if (const Status relieved = RelieveLocked(stalled_for); !relieved.ok()) {
      if (!done()) status_ = relieved;
    } else {
      changed_.wait_for(lock, waiter.stop, kLookInterval,
                        [&]() LACUNA_REQUIRES(mutex_) { return !status_.ok() || done(); });
    }
  }
  if (!writing_since_) set_stalled(false);
  if (!status_.ok()) DropUnbegunLocked();
  return status_;
}

// The kernel wakes a writer only once most of the socket's buffer has drained, so a write that
// takes long does not show that the client has stopped.
Duration Outbox::SilentFor() {
  const uint64_t unread = observer_.UnreadBytes();
  if (std::exchange(unread_bytes_, unread) != unread) unread_since_ = Clock::now();
  return Clock::now() - unread_since_;
}

// Fails if the query is in another's way, and can't get out of it.
Status Outbox::RelieveLocked(Duration stalled_for) {
  if (memory_bytes_ == 0 || stalled_for < kSpoolForOthersAfter) return {};
  SilentFor();  // It must look at each turn.
  const Duration others_wait = parts_.board.longest_wait();
  if (others_wait < kSpoolForOthersAfter && !parts_.workers.tight() && SharesTaken() == 0) {
    const uint64_t ahead = std::min(kSpoolAheadBytesMax, parts_.spill.spool_bytes_max() / 4);
    if (stalled_for >= kStalledAfter) SpoolLocked(std::max(ahead, spooled_bytes_), Need::kAhead);
    return {};
  }
  if (SpoolLocked(kSpoolBytesMax)) return {};
  const Duration silent_for = std::min(stalled_for, SilentFor());
  if (std::min(silent_for, others_wait) < kGiveUpAfter) return {};
  return Fail(Code::kMissing, Reason::kReaderStalled,
              "the client read nothing for {} while other queries waited, and the rest of the "
              "answer does not fit on the disk; run it again into a file, or add a LIMIT",
              FormatDuration(silent_for));
}

bool Outbox::OpenSpoolLocked() {
  if (spool_) return true;
  const Path& folder = parts_.workers.settings().engine.spill_folder;
  if (!PosixFileSystem().MakeDirectories(folder).ok()) return false;
  auto opened = OpenTemporary(folder);
  if (!opened.ok()) return false;
  spool_ = *std::move(opened);
  return true;
}

bool Outbox::TakeSpoolRoom(uint64_t bytes, Need need) {
  using Evicting = mirror::Mirror::Evicting;
  using Spooled = SpillAccount::Spooled;
  const Spooled free = parts_.spill.TrySpool(bytes, Evicting::kNever);
  if (free != Spooled::kNoRoom || need == Need::kAhead) return free == Spooled::kYes;
  if (!may_evict_) {
    may_evict_ = check_may_evict_().ok();
    // Nothing was sent meanwhile, which is not the client's silence.
    unread_since_ = Clock::now();
  }
  const Evicting evicting = *may_evict_ ? Evicting::kIfItMust : Evicting::kNever;
  return parts_.spill.TrySpool(bytes, evicting) == Spooled::kYes;
}

// Returns whether no block is left in memory.
bool Outbox::SpoolLocked(uint64_t own_bytes_max, Need need) {
  if (spooled_bytes_ + memory_bytes_ > own_bytes_max || !OpenSpoolLocked()) return false;
  for (auto block = blocks_.rbegin(); block != blocks_.rend() && memory_bytes_ > 0; ++block) {
    if (block->bytes.empty()) continue;
    const uint64_t reserved = std::min(room_for_piece_, block->size);
    if (!TakeSpoolRoom(block->size - reserved, need)) return false;
    room_for_piece_ -= reserved;
    if (!spool_->Write(spool_end_, block->bytes).ok()) {
      parts_.spill.Unspool(block->size);
      return false;
    }
    block->offset = spool_end_;
    block->hash = FastHash(std::exchange(block->bytes, {}));
    spool_end_ += InWholeFileBlocks(block->size);
    spooled_bytes_ += block->size;
    memory_bytes_ -= block->size;
    RecountLocked();
  }
  return true;
}

void Outbox::DropUnbegunLocked() {
  const auto unbegun =
      std::ranges::find_if(blocks_, [](auto& block) { return block.piece_bytes > 0; });
  uint64_t unspooled = 0;
  for (const Block& block : std::ranges::subrange(unbegun, blocks_.end())) {
    memory_bytes_ -= block.bytes.size();
    if (block.bytes.empty() && Free(block).ok()) unspooled += block.size;
  }
  spooled_bytes_ -= unspooled;
  parts_.spill.Unspool(unspooled);
  blocks_.erase(unbegun, blocks_.end());
  ready_ = std::min(ready_, blocks_.size());
  RecountLocked();
}

void Outbox::Send() {
  MutexLock lock(mutex_);
  for (Status sent; sent.ok();) {
    changed_.wait(lock, [this]() LACUNA_REQUIRES(mutex_) { return ready_ > 0 || closed_; });
    if (ready_ == 0) break;
    Block block = std::move(blocks_.front());
    blocks_.pop_front();
    --ready_;
    const bool spooled = block.bytes.empty();
    memory_bytes_ -= block.bytes.size();
    leaving_bytes_ = block.size;
    RecountLocked();
    writing_since_ = Clock::now();
    changed_.notify_all();
    lock.unlock();
    sent = Deliver(block);
    const bool freed = spooled && Free(block).ok();
    lock.lock();
    writing_since_.reset();
    leaving_bytes_ = 0;
    RecountLocked();
    if (freed) {
      spooled_bytes_ -= block.size;
      parts_.spill.Unspool(block.size);
    }
    if (status_.ok()) status_ = sent;
    changed_.notify_all();
  }
  sending_ = false;
  changed_.notify_all();
}

Status Outbox::Free(const Block& block) {
  return spool_->PunchHole(block.offset, InWholeFileBlocks(block.size));
}

Status Outbox::Deliver(Block& block) {
  if (block.bytes.empty()) {
    LACUNA_ASSIGN(block.bytes, spool_->ReadString(block.offset, block.size));
    if (FastHash(block.bytes) != block.hash) {
      return Fail(Code::kCorrupt, Reason::kSpoolDamaged,
                  "the disk damaged an answer that was waiting to be read; run the query again");
    }
  }
  if (block.piece_bytes > 0) LACUNA_TRY(observer_.BeginPiece(block.piece_bytes));
  return observer_.Data(block.bytes);
}

}  // namespace lacuna::host
