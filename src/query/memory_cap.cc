#include "query/memory_cap.h"

#include <dlfcn.h>
#include <malloc.h>

#include <algorithm>
#include <atomic>
#include <cstdlib>
#include <mutex>
#include <new>

#include "base/resident_memory.h"

namespace lacuna::query {
namespace {

using duck::Allocator;
using duck::data_ptr_t;
using duck::idx_t;

// A thread looks at the process each time that it has allocated this much.
constexpr uint64_t kStepBytes = uint64_t{1} << 20;
constexpr std::chrono::milliseconds kLookInterval(2);
// One part in this many of the cap is left for what is allocated between looks.
constexpr uint64_t kMarginParts = 12;

struct Ledger {
  std::atomic<uint64_t> mark_bytes = 0;  // the cap less its margin; 0 if there is none
  std::atomic<uint64_t> idle_bytes = 0;  // resident before the engine started
  // Pages are not resident until they are written, so blocks also count from their allocation.
  std::atomic<uint64_t> block_bytes = 0;
  std::mutex purging;
};

constinit Ledger ledger;  // NOLINT(*-non-const-global-variables): allocators are global

// `more_bytes` are about to be written. If they are a block, block_bytes already has them.
bool HasRoom(uint64_t more_bytes) {
  const uint64_t mark = ledger.mark_bytes;
  const auto fits = [&] {
    return std::max(ResidentBytes() + more_bytes, ledger.idle_bytes + ledger.block_bytes) <= mark;
  };
  if (mark == 0 || fits()) return true;
  const std::lock_guard lock(ledger.purging);
  if (fits()) return true;
  Allocator::FlushAll();
  if (fits()) return true;
  ::malloc_trim(0);  // FlushAll does this only ten times a second.
  return fits();
}

[[noreturn]] void ThrowAtCap() {
  throw duck::OutOfMemoryException("the host would pass its memory_limit");
}

void AddBlock(uint64_t bytes) {
  thread_local uint64_t since_look = 0;
  ledger.block_bytes.fetch_add(bytes, std::memory_order_relaxed);
  since_look += bytes;
  if (since_look < kStepBytes) return;
  since_look = 0;
  if (HasRoom(bytes) || std::uncaught_exceptions() > 0) return;
  ledger.block_bytes -= bytes;
  ThrowAtCap();
}

data_ptr_t Allocate(duck::PrivateAllocatorData* data, idx_t size) {
  AddBlock(size);
  return Allocator::DefaultAllocate(data, size);
}

void Free(duck::PrivateAllocatorData* data, data_ptr_t block, idx_t size) {
  ledger.block_bytes.fetch_sub(size, std::memory_order_relaxed);
  Allocator::DefaultFree(data, block, size);
}

data_ptr_t Reallocate(duck::PrivateAllocatorData* data, data_ptr_t block, idx_t old_size,
                      idx_t size) {
  AddBlock(size);
  ledger.block_bytes.fetch_sub(old_size, std::memory_order_relaxed);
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
  ledger.idle_bytes = ResidentBytes();
  ledger.mark_bytes = cap_bytes - (cap_bytes / kMarginParts);
}

void MemoryWatch::Check() {
  const auto now = std::chrono::steady_clock::now();
  if (now - last_look_ < kLookInterval) return;
  last_look_ = now;
  if (!HasRoom(0)) ThrowAtCap();
}

}  // namespace lacuna::query

// A vector that doubles would pass the cap between two looks, so DuckDB's large requests to `new`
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

// NOLINTBEGIN(*-no-malloc,*-owning-memory,misc-new-delete-overloads): `delete` calls free
void* New(size_t size, const void* caller) {
  using lacuna::query::HasRoom;
  const bool refused = size >= lacuna::query::kStepBytes && !HasRoom(size) && IsInDuckDb(caller);
  void* block = refused ? nullptr : std::malloc(size);
  if (block == nullptr) throw std::bad_alloc();
  return block;
}

}  // namespace

void* operator new(size_t size) { return New(size, __builtin_return_address(0)); }
void* operator new[](size_t size) { return New(size, __builtin_return_address(0)); }
// NOLINTEND(*-no-malloc,*-owning-memory,misc-new-delete-overloads)
#endif
