#include "mirror/backlog.h"

#include <algorithm>
#include <functional>
#include <iterator>
#include <utility>

#include "base/bytes.h"
#include "format/codec.h"
#include "format/token.h"

namespace lacuna::mirror {
namespace {

constexpr std::string_view kTag = "LBK1";

// Returns how many it added.
size_t Unite(std::span<const uint32_t> more, std::vector<uint32_t>& indexes) {
  std::vector<uint32_t> both;
  std::ranges::set_union(indexes, more, std::back_inserter(both));
  indexes.swap(both);
  return indexes.size() - both.size();
}

}  // namespace

Backlog::Backlog(FileSystem& file_system, Path path)
    : file_system_(file_system), path_(std::move(path)) {
  const Result<std::string> bytes = file_system_.ReadFile(path_);
  if (!bytes.ok()) return;
  ByteReader in(*bytes);
  const std::string_view tag = in.Raw(kTag.size());
  if (const uint64_t hash = in.U64(); tag != kTag || hash != FastHash(in.rest())) return;
  const MutexLock lock(mutex_);
  chunks_ = Decode(in.rest());
  for (const auto& [file, indexes] : chunks_) count_ += indexes.size();
}

std::string Backlog::Encode(const Chunks& chunks) {
  ByteWriter out;
  for (const auto& [file, indexes] : chunks) {
    out.String(file.table);
    out.Hash(file.id);
    out.Varint(indexes.size());
    for (const uint32_t index : indexes) out.Varint(index);
  }
  return out.Take();
}

Backlog::Chunks Backlog::Decode(std::string_view bytes) {
  Chunks chunks;
  for (ByteReader in(bytes); !in.rest().empty();) {
    const FileName file{std::string(in.String()), in.Hash()};
    std::vector<uint32_t>& indexes = chunks[file];
    indexes.resize(in.Count());
    for (uint32_t& index : indexes) index = format::ReadVarint32(in);
    if (!in.ok() || !format::CheckTableName(file.table).ok() ||
        std::ranges::adjacent_find(indexes, std::greater_equal()) != indexes.end()) {
      return {};
    }
  }
  return chunks;
}

void Backlog::Merge(std::span<const format::FileChunks> needs, Chunks& into) {
  for (const auto& [table, footer, chunks] : needs) Unite(chunks, into[{table, footer->id()}]);
}

Status Backlog::Add(const Chunks& more) {
  MutexLock lock(mutex_);
  for (const auto& [file, indexes] : more) {
    if (count_ >= kChunksMax) break;
    const size_t added = Unite(indexes, chunks_[file]);
    saved_ = saved_ && added == 0;
    count_ += added;
  }
  lock.unlock();
  return Save();
}

Status Backlog::Remove(const Chunks& done) {
  MutexLock lock(mutex_);
  for (const auto& [file, indexes] : done) {
    const auto listed = chunks_.find(file);
    if (listed == chunks_.end() || listed->second != indexes) continue;
    count_ -= indexes.size();
    chunks_.erase(listed);
  }
  if (count_ < saved_count_ && count_ <= saved_count_ / 2) saved_ = false;
  lock.unlock();
  return Save();
}

Backlog::Chunks Backlog::First(size_t files_max) const {
  const MutexLock lock(mutex_);
  return {chunks_.begin(),
          std::next(chunks_.begin(), static_cast<ptrdiff_t>(std::min(files_max, chunks_.size())))};
}

size_t Backlog::chunk_count() const {
  const MutexLock lock(mutex_);
  return count_;
}

Status Backlog::Save() {
  const MutexLock saving(saving_);
  MutexLock lock(mutex_);
  if (std::exchange(saved_, true)) return {};
  const std::string body = Encode(chunks_);
  saved_count_ = count_;
  lock.unlock();
  ByteWriter out;
  out.Raw(kTag);
  out.U64(FastHash(body));
  out.Raw(body);
  Status status = file_system_.WriteFile(path_, out.view());
  lock.lock();
  saved_ = saved_ && status.ok();
  return status;
}

}  // namespace lacuna::mirror
