// Decides whether this host takes on one more upload now.
#pragma once

#include <cstdint>
#include <vector>

#include "base/clock.h"
#include "fill/peer/world.h"
#include "fill/peer_options.h"

namespace lacuna::fill::peer {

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
  bool spent() const;

  bool Admits(const Link& link, bool metadata, Deadline now) const;
  // `upload.bytes` is a guess until Loaded().
  void Begin(const Upload& upload, Deadline now);
  void Loaded(const Link& link, uint32_t stream, uint32_t piece, uint64_t bytes);
  void End(const Link& link, uint32_t stream, uint32_t piece);
  void EndStream(const Link& link, uint32_t stream);

 private:
  std::vector<Upload>::iterator Find(const Link& link, uint32_t stream, uint32_t piece);
  void Pay(double bytes);

  const double rate_;
  const uint64_t memory_bytes_max_;
  std::vector<Upload> uploads_;
  // The largest need, and the chunk bytes sent, since the allowance was last renewed.
  uint64_t need_bytes_ = 0;
  uint64_t sent_bytes_ = 0;
  Deadline paid_until_;  // When what was taken on so far would have left at the rate limit.
};

}  // namespace lacuna::fill::peer
