// The mirror as other hosts see it: pieces by table and hash, in the form in which they travel.
#pragma once

#include <cstdint>
#include <deque>
#include <map>
#include <memory>
#include <mutex>
#include <optional>
#include <string>
#include <utility>
#include <vector>

#include "base/hash.h"
#include "fill/piece.h"
#include "mirror/mirror.h"

namespace lacuna::fill::peer {

using SharedBytes = std::shared_ptr<const std::string>;

// Thread-safe. Has() and Load() may wait for the disk.
class Shelf {
 public:
  explicit Shelf(mirror::Mirror& mirror) : mirror_(mirror) {}

  // The mirror finds a chunk by hash only some time after it is held. Until then, this is how.
  void NoteChunk(const std::string& table, const Piece& chunk);
  // Spares compressing metadata again. It must have been verified.
  void NoteCompressed(const std::string& table, const Digest& hash, SharedBytes compressed);

  std::vector<bool> Has(const std::string& table, PieceKind kind,
                        const std::vector<Digest>& hashes);
  // Checked as it is read. Null if the piece is absent or damaged.
  SharedBytes Load(const std::string& table, PieceKind kind, const Digest& hash);

 private:
  // A map that forgets its oldest entries once their weights pass a limit.
  template <typename Value>
  class Recent {
   public:
    explicit Recent(uint64_t weight_max) : weight_max_(weight_max) {}
    void Put(const std::string& table, const Digest& hash, Value value, uint64_t weight);
    std::optional<Value> Get(const std::string& table, const Digest& hash);

   private:
    using Map = std::map<std::pair<Digest, std::string>, Value>;

    const uint64_t weight_max_;
    std::mutex mutex_;
    Map values_;
    std::deque<std::pair<typename Map::iterator, uint64_t>> oldest_first_;
    uint64_t weight_ = 0;
  };

  struct Place {
    Digest file;
    uint32_t index = 0;
  };
  static constexpr uint64_t kPlacesMax = 65'536;
  static constexpr uint64_t kCompressedBytesMax = uint64_t{16} << 20U;

  mirror::Mirror& mirror_;
  Recent<Place> places_{kPlacesMax};
  Recent<SharedBytes> compressed_{kCompressedBytesMax};
};

}  // namespace lacuna::fill::peer
