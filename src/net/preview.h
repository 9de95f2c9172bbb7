// A preview is the roots, pages and footers that come with a head reply, because the host is likely
// to ask for them next. They come without names, and are found only by the SHA-256 of their bytes,
// or for a proof of some columns by its file's id. So one is used only when the chain of hashes
// from a token has named it.
#pragma once

#include <atomic>
#include <cstdint>
#include <optional>
#include <string>
#include <string_view>

#include "base/clock.h"
#include "base/hash.h"
#include "base/lru_map.h"
#include "base/mutex.h"

namespace lacuna::net {

// In a reply's body, it ends the JSON. One AppendMetadataItem() for each blob follows it.
inline constexpr char kPreviewMark = '\0';

// A host whose round trip to the origins is at least this long says so with the header.
inline constexpr Duration kFarRoundTrip = std::chrono::milliseconds(10);
inline constexpr std::string_view kFarHeader = "Lacuna-Far";

// How many bytes of previews an origin may add to one head reply, when `crowd` other hosts have
// just asked it. The shares fall, so that 200 far hosts get 4 MB in all and not 50. Near hosts in a
// crowd get none: see journal/round-trips.md.
uint64_t PreviewBytesMax(uint32_t crowd, bool far);

// The blobs of recent previews, in memory. Thread-safe.
class Previewed {
 public:
  Previewed();

  // Takes what follows the mark. What is malformed or too large is left out.
  void Keep(std::string_view items);
  std::optional<std::string> Find(const Digest& id);

  // At a large site, a copy for each host of a crowd would fill the uplink. Its hosts ask as near
  // ones do, and get the first ones' previews from each other.
  void SetAtLargeSite(bool large) { at_large_site_ = large; }
  bool at_large_site() const { return at_large_site_; }

 private:
  std::atomic<bool> at_large_site_ = false;
  Mutex mutex_;
  LruMap<Digest, std::string> blobs_ LACUNA_GUARDED_BY(mutex_);
};

}  // namespace lacuna::net
