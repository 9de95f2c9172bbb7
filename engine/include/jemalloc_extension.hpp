// What DuckDB's allocator asks of jemalloc. Its npm package leaves jemalloc out, so this uses the
// tool environment's, whose names start with "local" and replace nothing in the process.
#pragma once

#include <jemalloc/jemalloclocal.h>

#include <cstdint>
#include <new>
#include <string>

namespace duckdb {

struct PrivateAllocatorData;

struct JemallocExtension {
  static uint8_t* Allocate(PrivateAllocatorData* /*data*/, uint64_t size) {
    return static_cast<uint8_t*>(localmalloc(size));
  }
  static uint8_t* Reallocate(PrivateAllocatorData* /*data*/, uint8_t* block, uint64_t /*old_size*/,
                             uint64_t size) {
    return static_cast<uint8_t*>(localrealloc(block, size));
  }
  static void Free(PrivateAllocatorData* /*data*/, uint8_t* block, uint64_t /*size*/) {
    localfree(block);
  }

  // In seconds, as in jemalloc_options.cc.
  static int64_t DecayDelay() { return 1; }

  // As in DuckDB's own builds, a thread that has held more than `threshold` keeps its pages.
  static void ThreadFlush(uint64_t threshold) {
    if (Read<uint64_t>("thread.peak.read") <= threshold) Purge(Read<unsigned>("thread.arena"));
  }
  static void FlushAll() { Purge(MALLCTL_ARENAS_ALL); }
  static void ThreadIdle() {
    Do("thread.idle");
    Do("thread.peak.reset");
  }
  static void SetBackgroundThreads(bool on) {
    localmallctl("background_thread", nullptr, nullptr, &on, sizeof on);
  }

 private:
  static void Do(const std::string& name) {
    localmallctl(name.c_str(), nullptr, nullptr, nullptr, 0);
  }
  template <typename T>
  static T Read(const char* name) {
    T value{};
    size_t size = sizeof value;
    localmallctl(name, &value, &size, nullptr, 0);
    return value;
  }
  static void Purge(unsigned arena) {
    Do("thread.tcache.flush");
    Do("arena." + std::to_string(arena) + ".purge");
    Do("thread.peak.reset");
  }
};

}  // namespace duckdb
