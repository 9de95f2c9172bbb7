// How much of what was fetched ahead has been read.
#pragma once

#include <cstdint>
#include <map>
#include <span>
#include <vector>

#include "base/lru_map.h"
#include "format/footer.h"
#include "mirror/mirror.h"

namespace lacuna::host::follow {

// Of one table. Not thread-safe.
class Usefulness {
 public:
  explicit Usefulness(mirror::Mirror& mirror) : mirror_(mirror) {}

  // Counts the chunks that the mirror lacks, and returns them. Call it before their fill starts.
  std::vector<format::FileChunks> Fetching(std::span<const format::FileChunks> needs);
  // Takes back a result of Fetching whose fill failed.
  void Failed(std::span<const format::FileChunks> lacking);
  void Read(const Digest& file, std::span<const uint32_t> chunks) {
    read_bytes_ += Remove(file, chunks);
  }
  // For a file that the table no longer has.
  void Forget(const Digest& file) { unread_.Erase(file); }

  uint64_t fetched_bytes() const { return fetched_bytes_; }
  uint64_t read_bytes() const { return read_bytes_; }

 private:
  using Lengths = std::map<uint32_t, uint64_t>;  // by chunk
  static constexpr uint64_t kUnreadChunksMax = 100'000;

  uint64_t Remove(const Digest& file, std::span<const uint32_t> chunks);

  mirror::Mirror& mirror_;
  LruMap<Digest, Lengths> unread_{kUnreadChunksMax};
  uint64_t fetched_bytes_ = 0;
  uint64_t read_bytes_ = 0;
};

}  // namespace lacuna::host::follow
