#include "host/follow/usefulness.h"

#include <utility>

namespace lacuna::host::follow {

std::vector<format::FileChunks> Usefulness::Fetching(std::span<const format::FileChunks> needs) {
  std::vector<format::FileChunks> lacking;
  for (const format::FileChunks& file : needs) {
    std::vector<Digest> hashes;
    hashes.reserve(file.chunks.size());
    for (const uint32_t index : file.chunks) hashes.push_back(file.footer->chunk(index).sha256);
    const std::vector<bool> held = mirror_.HasByHash(file.table, hashes);
    Lengths unread;
    if (Lengths* earlier = unread_.Find(file.footer->id())) unread = std::move(*earlier);
    lacking.push_back({file.table, file.footer, {}});
    for (size_t i = 0; i < held.size(); ++i) {
      const uint64_t length = file.footer->chunk_range(file.chunks[i]).length;
      if (held[i] || !unread.emplace(file.chunks[i], length).second) continue;
      lacking.back().chunks.push_back(file.chunks[i]);
      fetched_bytes_ += length;
    }
    if (unread.empty()) continue;
    const size_t weight = unread.size();
    unread_.Put(file.footer->id(), std::move(unread), weight);
  }
  return lacking;
}

void Usefulness::Failed(std::span<const format::FileChunks> lacking) {
  for (const format::FileChunks& file : lacking) {
    fetched_bytes_ -= Remove(file.footer->id(), file.chunks);
  }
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
