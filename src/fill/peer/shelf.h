// The mirror as other hosts see it: pieces by table and hash, in the form in which they travel.
#pragma once

#include <atomic>
#include <cstdint>
#include <memory>
#include <optional>
#include <string>
#include <utility>
#include <vector>

#include "base/hash.h"
#include "base/lru_map.h"
#include "base/mutex.h"
#include "fill/peer/world.h"
#include "fill/piece.h"
#include "mirror/mirror.h"

namespace lacuna::fill::peer {

using SharedBytes = std::shared_ptr<const std::string>;

// Thread-safe. Has() and Load() may wait for the disk.
class Shelf {
 public:
  Shelf(mirror::Mirror& mirror, uint64_t memory_bytes_max)
      : mirror_(mirror), memory_bytes_max_(memory_bytes_max) {}

  // The mirror finds a chunk by hash only some time after it is held. Until then, this is how.
  void NoteChunk(const std::string& table, const Piece& chunk);
  // Spares compressing metadata again. It must have been verified.
  void NoteCompressed(const std::string& table, const Digest& hash, SharedBytes compressed);

  std::vector<bool> Has(const Listing& listing);
  // As World::Load(). The piece is checked as it is read, and counts as gone if it is damaged.
  std::optional<Parcel> Load(const Listing& listing, uint32_t piece);

 private:
  using Key = std::pair<Digest, std::string>;  // Hash and table.
  struct Place {
    Digest file;
    uint32_t index = 0;
  };
  static constexpr uint64_t kPlacesMax = 65'536;
  static constexpr uint64_t kCompressedBytesMax = uint64_t{16} << 20U;
  // The places are of use only while a herd lasts.
  static constexpr Duration kIdleTimeMax = std::chrono::minutes(2);

  SharedBytes Read(const std::string& table, PieceKind kind, const Digest& hash);
  std::optional<Place> FindPlace(const std::string& table, const Digest& hash);
  SharedBytes FindCompressed(const std::string& table, const Digest& hash);

  mirror::Mirror& mirror_;
  const uint64_t memory_bytes_max_;
  // Shared, since parcels that are queued on links may outlive the shelf.
  const std::shared_ptr<std::atomic<uint64_t>> loaded_bytes_ =
      std::make_shared<std::atomic<uint64_t>>(0);
  Mutex mutex_;
  LruMap<Key, Place> places_ LACUNA_GUARDED_BY(mutex_){kPlacesMax, kIdleTimeMax};
  LruMap<Key, SharedBytes> compressed_ LACUNA_GUARDED_BY(mutex_){kCompressedBytesMax};
};

}  // namespace lacuna::fill::peer
