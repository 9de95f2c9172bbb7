// The sparse files that are in memory: those in use, and a bounded cache of others.
#pragma once

#include <array>
#include <atomic>
#include <cstdint>
#include <functional>
#include <list>
#include <span>
#include <string>
#include <unordered_map>
#include <vector>

#include "base/hash.h"
#include "base/lru_map.h"
#include "base/mutex.h"
#include "base/result.h"
#include "format/footer.h"
#include "mirror/store/presence.h"
#include "mirror/store/sparse_file.h"

namespace lacuna::mirror {

// Thread-safe. There is never more than one SparseFile for a name.
class FileSet {
 public:
  FileSet(Disk& disk, Presence& presence, uint64_t cache_bytes);

  // Null if the file is not in memory.
  SparseFilePtr Peek(const FileName& name);
  std::vector<SparseFilePtr> PeekAll(std::span<const Digest> ids);
  // Loads the file if need be. Null if it is not held. One whose footer is damaged is removed.
  Result<SparseFilePtr> Find(const FileName& name);
  // Never null: a file that is not held starts as all holes.
  Result<SparseFilePtr> Obtain(const std::string& table, const format::FooterPtr& footer);
  // Removes an entry of the folder, unless it is a file that is held or in memory.
  Status RemoveIfStray(const std::string& entry);

  std::vector<SparseFilePtr> Loaded();
  // If the cache is over its bound, the unused files that should leave it.
  std::vector<SparseFilePtr> Surplus();
  // The table's files that nobody uses, or has looked up since the last such call.
  std::vector<SparseFilePtr> Unused(const std::string& table);
  // Takes out of memory those of `files` that nobody else refers to and that have no unheld bytes.
  void Unload(std::vector<SparseFilePtr> files);
  // Replaces the presence database with an empty one. No transaction may be running.
  Status Rebuild();

 private:
  struct Entry {
    std::list<SparseFilePtr>::iterator place;
    bool recent = true;  // looked up since the last Unused
  };

  Mutex& LoadMutex(const FileName& name);
  Result<format::FooterPtr> ReadFooter(const FileRow& row);
  Status RemoveDamaged(const FileRow& row, const Error& cause);
  SparseFilePtr Insert(SparseFilePtr file);

  Disk& disk_;
  Presence& presence_;
  const uint64_t cache_bytes_;
  std::atomic<int64_t> last_key_;
  // Held from looking a name up to inserting its file.
  std::array<Mutex, 16> load_mutexes_;

  Mutex mutex_;
  std::list<SparseFilePtr> files_ LACUNA_GUARDED_BY(mutex_);  // least recently used first
  std::unordered_multimap<Digest, Entry> by_id_ LACUNA_GUARDED_BY(mutex_);
  std::atomic<uint64_t> memory_bytes_ = 0;
  // The heat of files that were evicted whole, so that a query which recurs adds to it.
  LruMap<FileName, std::string> evicted_heat_ LACUNA_GUARDED_BY(mutex_);
};

}  // namespace lacuna::mirror
