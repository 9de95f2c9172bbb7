#include "host/follow/usefulness.h"

#include <utility>

namespace lacuna::host::follow {

format::FileChunks Lacking(mirror::Mirror& mirror, const format::FileChunks& needs) {
  // Looking up a hash costs far more than looking at the file's own map.
  const std::vector<format::FileChunks> unheld = mirror.Unheld({&needs, 1});
  if (unheld.empty()) return {needs.table, needs.footer, {}};
  const std::vector<uint32_t>& chunks = unheld.front().chunks;
  std::vector<Digest> hashes;
  hashes.reserve(chunks.size());
  for (const uint32_t index : chunks) hashes.push_back(needs.footer->chunk(index).sha256);
  const std::vector<bool> held = mirror.HasByHash(needs.table, hashes);
  format::FileChunks lacking{needs.table, needs.footer, {}};
  for (size_t i = 0; i < held.size(); ++i) {
    if (!held[i]) lacking.chunks.push_back(chunks[i]);
  }
  return lacking;
}

format::FileChunks Usefulness::Fetching(const format::FileChunks& lacking) {
  Lengths unread;
  if (Lengths* earlier = unread_.Find(lacking.footer->id())) unread = std::move(*earlier);
  format::FileChunks counted{lacking.table, lacking.footer, {}};
  for (const uint32_t index : lacking.chunks) {
    const uint64_t length = lacking.footer->chunk_range(index).length;
    if (!unread.emplace(index, length).second) continue;
    counted.chunks.push_back(index);
    fetched_bytes_ += length;
  }
  if (const size_t weight = unread.size(); weight > 0) {
    unread_.Put(lacking.footer->id(), std::move(unread), weight);
  }
  return counted;
}

uint64_t Usefulness::Remove(const Digest& file, std::span<const uint32_t> chunks) {
  Lengths* const unread = unread_.Find(file);
  uint64_t bytes = 0;
  for (size_t i = 0; unread != nullptr && !unread->empty() && i < chunks.size(); ++i) {
    if (const auto chunk = unread->extract(chunks[i])) bytes += chunk.mapped();
  }
  if (unread != nullptr && unread->empty()) Forget(file);
  return bytes;
}

}  // namespace lacuna::host::follow
