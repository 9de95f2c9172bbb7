#include "query/memory_cap.h"

#include <dlfcn.h>
#include <malloc.h>

#include <algorithm>
#include <array>
#include <atomic>
#include <cstdlib>
#include <limits>
#include <mutex>
#include <new>

#include "base/clock.h"
#include "base/resident_memory.h"
#include "duckdb/storage/buffer/buffer_pool.hpp"

namespace lacuna::query {
namespace {

using duck::Allocator;
using duck::data_ptr_t;
using duck::idx_t;

// A thread looks at the process each time that it has allocated this much.
constexpr uint64_t kStepBytes = uint64_t{1} << 20;
constexpr std::chrono::milliseconds kLookInterval(2);
constexpr std::chrono::milliseconds kPurgeInterval(10);
// Relief starts one part in this many below the cap. Refusals start a little below it too, since
// some memory is allocated between looks.
constexpr uint64_t kReliefParts = 6;
constexpr uint64_t kMarginParts = 16;

class Ledger {
 public:
  void Start(uint64_t cap_bytes) {
    idle_bytes_ = ResidentBytes();
    cap_bytes_ = cap_bytes;
  }
  void SetPool(const duck::shared_ptr<duck::BufferPool>& pool) {
    const std::lock_guard lock(mutex_);
    pool_ = pool;
    ballast_bytes_ = 0;
  }

  // `more_bytes` are about to be written. If they are a block, block_bytes already has them.
  bool HasRoom(uint64_t more_bytes) {
    const uint64_t cap = cap_bytes_;
    const auto within = [&](uint64_t parts) {
      return std::max(ResidentBytes() + more_bytes, idle_bytes_ + block_bytes) <=
             cap - (cap / parts);
    };
    thread_local bool purging = false;  // A purge calls `new`, which comes back here.
    if (cap == 0 || purging || within(kReliefParts)) return true;
    const std::lock_guard lock(mutex_);
    if (Clock::now() < next_purge_ && within(kMarginParts)) return true;
    purging = true;
    Allocator::FlushAll();
    purging = false;
    if (!within(kMarginParts)) ::malloc_trim(0);  // FlushAll does this only ten times a second.
    next_purge_ = After(kPurgeInterval);
    SqueezePoolLocked(cap - (cap / kReliefParts));
    return within(kMarginParts);
  }

  void DropBallast() {
    if (ballast_bytes_ == 0) return;
    const std::lock_guard lock(mutex_);
    SqueezePoolLocked(std::numeric_limits<int64_t>::max());
  }

  // Pages are not resident until they are written, so blocks also count from their allocation.
  std::atomic<uint64_t> block_bytes = 0;

 private:
  // Charges the buffer pool for what it does not count, up to a third of its size, so that the
  // process is within `goal_bytes` when the pool is full. It then spills sooner. Evicting from here
  // could deadlock, since the pool allocates while it holds a block's lock.
  void SqueezePoolLocked(uint64_t goal_bytes) {
    const auto pool = pool_.lock();
    if (!pool) return;
    const auto size = static_cast<int64_t>(pool->GetMaxMemory());
    const int64_t counted = static_cast<int64_t>(pool->GetUsedMemory()) - ballast_bytes_;
    const int64_t when_full = static_cast<int64_t>(ResidentBytes()) - counted + size;
    const int64_t ballast =
        std::clamp<int64_t>(when_full - static_cast<int64_t>(goal_bytes), 0, size / 3);
    pool->UpdateUsedMemory(duck::MemoryTag::EXTENSION, ballast - ballast_bytes_.exchange(ballast));
  }

  std::atomic<uint64_t> cap_bytes_ = 0;   // 0 if there is none
  std::atomic<uint64_t> idle_bytes_ = 0;  // resident before the engine started
  std::mutex mutex_;
  Deadline next_purge_;
  duck::weak_ptr<duck::BufferPool> pool_;
  std::atomic<int64_t> ballast_bytes_ = 0;
};

// Never destroyed, since blocks are still freed while the process exits. Nor is it on the heap,
// since `new` uses it.
Ledger& TheLedger() {
  alignas(Ledger) static std::array<std::byte, sizeof(Ledger)> place;
  static auto* const ledger = new (place.data()) Ledger;  // NOLINT(*-owning-memory)
  return *ledger;
}

[[noreturn]] void ThrowAtCap() {
  throw duck::OutOfMemoryException("the host would pass its memory_limit");
}

void AddBlock(uint64_t bytes) {
  thread_local uint64_t since_look = 0;
  TheLedger().block_bytes.fetch_add(bytes, std::memory_order_relaxed);
  since_look += bytes;
  if (since_look < kStepBytes) return;
  since_look = 0;
  // DuckDB makes small blocks in destructors too, where an exception would end the process.
  if (TheLedger().HasRoom(bytes) || bytes < kStepBytes) return;
  TheLedger().block_bytes -= bytes;
  ThrowAtCap();
}

data_ptr_t Allocate(duck::PrivateAllocatorData* data, idx_t size) {
  AddBlock(size);
  return Allocator::DefaultAllocate(data, size);
}

void Free(duck::PrivateAllocatorData* data, data_ptr_t block, idx_t size) {
  TheLedger().block_bytes.fetch_sub(size, std::memory_order_relaxed);
  Allocator::DefaultFree(data, block, size);
}

data_ptr_t Reallocate(duck::PrivateAllocatorData* data, data_ptr_t block, idx_t old_size,
                      idx_t size) {
  AddBlock(size);
  TheLedger().block_bytes.fetch_sub(old_size, std::memory_order_relaxed);
  return Allocator::DefaultReallocate(data, block, old_size, size);
}

duck::unique_ptr<Allocator> NewAllocator() {
  return duck::make_uniq<Allocator>(Allocate, Free, Reallocate, nullptr);
}

}  // namespace

void CapProcessMemory(uint64_t cap_bytes, duck::DBConfig& config) {
  // Blocks that are in use refer to the allocator that gave them, so that one must stay.
  static const auto original =
      std::exchange(Allocator::DefaultAllocatorReference(), NewAllocator());
  config.allocator = NewAllocator();
  config.buffer_pool = duck::make_shared_ptr<duck::BufferPool>(
      config.options.maximum_memory, false,
      config.options.allocator_bulk_deallocation_flush_threshold);
  TheLedger().SetPool(config.buffer_pool);
  TheLedger().Start(cap_bytes);
}

MemoryWatch::~MemoryWatch() { TheLedger().DropBallast(); }

void MemoryWatch::Check(duck::ClientContext& query) {
  if (Clock::now() < next_look_) return;
  next_look_ = After(kLookInterval);
  if (TheLedger().HasRoom(0)) return;
  query.Interrupt();  // Otherwise its tasks would run to their end as it is cleaned up.
  ThrowAtCap();
}

}  // namespace lacuna::query

// A vector that doubles would pass the cap between two looks, so DuckDB's requests to `new`
// are checked beforehand too. Lacuna's own code is not ready for an exception there, and never gets
// one. The sanitizers need their own `new`.
#if !defined(__SANITIZE_ADDRESS__) && !defined(__SANITIZE_THREAD__)
namespace {

bool IsInDuckDb(const void* code) {
  Dl_info theirs{};
  Dl_info duckdb{};
  return ::dladdr(code, &theirs) != 0 &&
         ::dladdr(reinterpret_cast<const void*>(&duckdb::Allocator::FlushAll), &duckdb) != 0 &&
         theirs.dli_fbase == duckdb.dli_fbase;
}

// A small request fails only in a loop that fills memory, such as one that copies a map. The sign
// of that is one caller at several looks in a row, which a destructor's stray request never is.
bool MustRefuse(size_t size, const void* caller) {
  constexpr int kLooksInARow = 4;
  thread_local struct {
    uint64_t since_look = 0;
    const void* caller = nullptr;
    int looks = 0;
  } thread;
  thread.since_look += size;
  if (thread.since_look < lacuna::query::kStepBytes) return false;
  thread = {0, caller, caller == thread.caller ? std::min(thread.looks + 1, kLooksInARow) : 1};
  if (size < lacuna::query::kStepBytes && thread.looks < kLooksInARow) return false;
  return !lacuna::query::TheLedger().HasRoom(size) && IsInDuckDb(caller);
}

// NOLINTBEGIN(*-no-malloc,*-owning-memory,misc-new-delete-overloads): `delete` calls free
void* New(size_t size, const void* caller) {
  void* block = MustRefuse(size, caller) ? nullptr : std::malloc(size);
  if (block == nullptr) throw std::bad_alloc();
  return block;
}

}  // namespace

void* operator new(size_t size) { return New(size, __builtin_return_address(0)); }
void* operator new[](size_t size) { return New(size, __builtin_return_address(0)); }
// NOLINTEND(*-no-malloc,*-owning-memory,misc-new-delete-overloads)
#endif
