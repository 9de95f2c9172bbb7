#include "net/preview.h"

#include <algorithm>
#include <utility>

#include "format/outline.h"
#include "net/wire.h"

namespace lacuna::net {
namespace {

constexpr uint64_t kPreviewBytesAlone = 256 << 10;
constexpr uint64_t kPreviewBytesInCrowd = 16 << 10;  // About TCP's first window.
constexpr uint32_t kNearCrowdMax = 2;
constexpr uint64_t kUnpackedBytesMax = 4 << 20;  // From one reply.
constexpr uint64_t kKeptBytesMax = 8 << 20;
constexpr uint64_t kEntryOverheadBytes = 256;
constexpr Duration kIdleTimeMax = std::chrono::minutes(10);

}  // namespace

uint64_t PreviewBytesMax(uint32_t crowd, bool far) {
  if (!far && crowd > kNearCrowdMax) return 0;
  return std::max(kPreviewBytesAlone / (uint64_t{1} + crowd), kPreviewBytesInCrowd);
}

Previewed::Previewed() : blobs_(kKeptBytesMax, kIdleTimeMax) {}

void Previewed::Keep(std::string_view items) {
  const auto decoded = DecodeMetadataItems(items);
  if (!decoded.ok()) return;
  uint64_t room = kUnpackedBytesMax;
  for (const MetadataItem& item : *decoded) {
    Result<std::string> bytes = Decompress(item.compressed, room);
    if (!bytes.ok()) return;
    const uint64_t size = bytes->size();
    room -= size;
    const std::optional<Digest> file = format::FileOfProof(*bytes);
    const Digest id = file ? *file : Sha256(*bytes);
    const MutexLock lock(mutex_);
    blobs_.Put(id, *std::move(bytes), size + kEntryOverheadBytes);
  }
}

std::optional<std::string> Previewed::Find(const Digest& id) {
  const MutexLock lock(mutex_);
  const std::string* const found = blobs_.Find(id);
  return found != nullptr ? std::optional(*found) : std::nullopt;
}

}  // namespace lacuna::net
