#include "host/worker/chunk_reader.h"

#include "mirror/store/presence.h"

namespace lacuna::host {

bool IsChunk(const format::Chunk& chunk, std::span<const char> bytes) {
  return bytes.size() == chunk.length && FastHash({bytes.data(), bytes.size()}) == chunk.xxh3;
}

bool ChunkReader::Read(const format::FileChunks& file, uint32_t index, std::span<char> buffer) {
  const format::Chunk chunk = file.footer->chunk(index);
  const Name name(file.footer->id(), file.table);
  const std::shared_ptr<File> open = Open(name);
  if (open && open->Read(chunk.offset, buffer).ok() && IsChunk(chunk, buffer)) return true;
  // The daemon may be about to replace the file.
  const std::scoped_lock lock(mutex_);
  open_.Put(name, nullptr, 1);
  return false;
}

std::shared_ptr<File> ChunkReader::Open(const Name& name) {
  std::unique_lock lock(mutex_);
  if (const auto* const open = open_.Find(name); open != nullptr && *open) return *open;
  lock.unlock();
  auto opened = PosixFileSystem().Open(
      folder_ / mirror::FileName{name.second, name.first}.ToString(), OpenMode::kRead);
  if (!opened.ok()) return nullptr;
  std::shared_ptr<File> file = *std::move(opened);
  lock.lock();
  open_.Put(name, file, 1);
  return file;
}

}  // namespace lacuna::host
