// The chunks that a host is still to fetch for queries that it has answered. It outlasts a crash.
#pragma once

#include <cstddef>
#include <cstdint>
#include <map>
#include <span>
#include <string>
#include <string_view>
#include <vector>

#include "base/file.h"
#include "base/mutex.h"
#include "base/result.h"
#include "format/footer.h"
#include "mirror/store/presence.h"

namespace lacuna::mirror {

// Thread-safe. It is only a wish, so one that is damaged counts as empty.
class Backlog {
 public:
  using Chunks = std::map<FileName, std::vector<uint32_t>>;  // ascending
  static constexpr size_t kChunksMax = size_t{1} << 18U;

  Backlog(FileSystem& file_system, Path path);

  // Once it has kChunksMax, it leaves further files out. After a failure, these two have changed
  // the list in memory, and perhaps not on disk.
  Status Add(const Chunks& more);
  // Leaves a file in if it has gained chunks. The disk's list may keep up to as many again that are
  // done, so that working through a long one does not write it again at each step.
  Status Remove(const Chunks& done);

  Chunks First(size_t files_max) const;
  size_t chunk_count() const;

  static void Merge(std::span<const format::FileChunks> needs, Chunks& into);
  // As docs/node-formats.md has it, less the tag and the hash.
  static std::string Encode(const Chunks& chunks);
  static Chunks Decode(std::string_view bytes);

 private:
  Status Save();

  FileSystem& file_system_;
  const Path path_;

  Mutex saving_;  // Taken before mutex_.
  mutable Mutex mutex_;
  Chunks chunks_ LACUNA_GUARDED_BY(mutex_);
  size_t count_ LACUNA_GUARDED_BY(mutex_) = 0;
  size_t saved_count_ LACUNA_GUARDED_BY(mutex_) = SIZE_MAX;
  bool saved_ LACUNA_GUARDED_BY(mutex_) = false;  // Not even what was read is known to be durable.
};

}  // namespace lacuna::mirror
