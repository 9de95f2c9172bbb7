// Decides whether this host takes on one more upload now.
#pragma once

#include <algorithm>
#include <atomic>
#include <cstdint>
#include <functional>
#include <memory>
#include <optional>
#include <vector>

#include "base/clock.h"
#include "fill/peer/shelf.h"
#include "fill/peer_options.h"

namespace lacuna::fill::peer {

class Link;

// Not thread-safe, except for LoadIfRoom().
class UploadGate {
 public:
  struct Upload {
    const Link* link = nullptr;
    uint32_t stream = 0;
    uint32_t piece = 0;
    bool metadata = false;
    uint64_t bytes = 0;
    Deadline started_at;
  };

  explicit UploadGate(const PeerOptions& options)
      : rate_(static_cast<double>(options.upload_bytes_per_second)),
        memory_bytes_max_(options.upload_memory_bytes) {}

  // A host passes on chunks in proportion to what it fetches, so that the first hosts of a slow
  // herd do not carry all the rest. `bytes` is the size of all its current downloads.
  void Earn(uint64_t bytes);
  // A host with a small query may be the only way to some pieces of a large one.
  void NoteNeighbourWants(uint64_t bytes) { need_bytes_ = std::max(need_bytes_, bytes); }
  bool spent() const;

  bool Admits(const Link& link, bool metadata, Deadline now) const;
  // `upload.bytes` is a guess until Loaded().
  void Begin(const Upload& upload) { uploads_.push_back(upload); }
  // Admits() went by guesses. This goes by the bytes that are in memory, and calls `load` only if
  // they leave room.
  std::optional<SharedBytes> LoadIfRoom(const std::function<SharedBytes()>& load);
  void Loaded(const Link& link, uint32_t stream, uint32_t piece, uint64_t bytes, Deadline now);
  void End(const Link& link, uint32_t stream, uint32_t piece);
  void EndStream(const Link& link, uint32_t stream);

 private:
  std::vector<Upload>::iterator Find(const Link& link, uint32_t stream, uint32_t piece);

  const double rate_;
  const uint64_t memory_bytes_max_;
  // Shared, since pieces that are queued on links may outlive the gate.
  const std::shared_ptr<std::atomic<uint64_t>> loaded_bytes_ =
      std::make_shared<std::atomic<uint64_t>>(0);
  std::vector<Upload> uploads_;
  // The largest need, and the chunk bytes sent, since the allowance was last renewed.
  uint64_t need_bytes_ = 0;
  uint64_t sent_bytes_ = 0;
  Deadline paid_until_;  // When what was sent so far would have left at the rate limit.
};

}  // namespace lacuna::fill::peer
