// Fetches what answered queries named but did not wait for: the columns whose filters the bounds
// proved. With those, a host that has answered for a day can answer for any hour of it offline.
#pragma once

#include <atomic>
#include <cstddef>
#include <span>
#include <stop_token>

#include "base/file.h"
#include "base/thread_pool.h"
#include "fill/filler.h"
#include "mirror/backlog.h"
#include "mirror/mirror.h"

namespace lacuna::fill {

// Thread-safe. It fetches ahead, and goes on after a restart. It waits for origins that are down or
// overloaded, and gives a fill up on any other failure. Its arguments must outlive it.
class LaterFills {
 public:
  LaterFills(FileSystem& file_system, Path backlog, mirror::Mirror& mirror, Filler& filler);
  LaterFills(const LaterFills&) = delete;
  LaterFills& operator=(const LaterFills&) = delete;
  ~LaterFills() { stop_.request_stop(); }

  // What one query would have fetched later. It keeps no footer in memory.
  struct Wish {
    mirror::Backlog::Chunks chunks;
    uint64_t lacking_bytes = 0;
  };
  // Adds those of `needs` that are not held.
  void Note(std::span<const format::FileChunks> needs, Wish& wish) const;
  // They are in the durable backlog when it returns, unless that is full or can't be written.
  void Add(const Wish& wish);
  size_t chunks_left() const { return backlog_.chunk_count(); }

 private:
  void Wake();
  void Run();
  // Narrows `batch` to what it has tried.
  Status Fetch(mirror::Backlog::Chunks& batch);

  mirror::Mirror& mirror_;
  Filler& filler_;
  mirror::Backlog backlog_;
  std::stop_source stop_;
  std::atomic<bool> queued_ = false;
  ThreadPool runner_{1};
};

}  // namespace lacuna::fill
