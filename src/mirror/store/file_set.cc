#include "mirror/store/file_set.h"

#include <spdlog/spdlog.h>

#include <algorithm>
#include <ranges>
#include <utility>

#include "base/mutex.h"
#include "format/token.h"

namespace lacuna::mirror {
namespace {

constexpr uint64_t kEvictedHeatBytesMax = uint64_t{4} << 20U;
constexpr uint64_t kEvictedFileBytes = 256;  // besides its heat

}  // namespace

FileSet::FileSet(Disk& disk, Presence& presence, uint64_t cache_bytes)
    : disk_(disk),
      presence_(presence),
      cache_bytes_(cache_bytes),
      last_key_(presence.totals().file_key_max),
      evicted_heat_(kEvictedHeatBytesMax) {}

Mutex& FileSet::LoadMutex(const FileName& name) {
  return load_mutexes_[name.id.Prefix() % load_mutexes_.size()];
}

SparseFilePtr FileSet::Peek(const FileName& name) {
  const MutexLock lock(mutex_);
  for (auto [entry, end] = by_id_.equal_range(name.id); entry != end; ++entry) {
    auto& [place, recent] = entry->second;
    if ((*place)->name().table != name.table) continue;
    files_.splice(files_.end(), files_, place);
    recent = true;
    return *place;
  }
  return nullptr;
}

std::vector<SparseFilePtr> FileSet::PeekAll(std::span<const Digest> ids) {
  const MutexLock lock(mutex_);
  std::vector<SparseFilePtr> found;
  for (const Digest& id : ids) {
    for (auto [entry, end] = by_id_.equal_range(id); entry != end; ++entry) {
      found.push_back(*entry->second.place);
    }
  }
  return found;
}

SparseFilePtr FileSet::Insert(SparseFilePtr file) {
  const MutexLock lock(mutex_);
  by_id_.emplace(file->name().id, Entry{files_.insert(files_.end(), file)});
  memory_bytes_ += file->memory_bytes();
  return file;
}

Result<format::FooterPtr> FileSet::ReadFooter(const FileRow& row) {
  LACUNA_ASSIGN(const auto file,
                disk_.file_system.Open(disk_.folder / row.name.ToString(), OpenMode::kRead));
  const auto read = [&]() -> Result<format::FooterPtr> {
    const uint64_t size = std::min(row.footer_size, format::kFooterBytesMax);
    LACUNA_ASSIGN(std::string bytes, file->ReadString(row.file_size - size, size));
    return format::Footer::Parse(std::move(bytes), row.name.id);
  };
  Result<format::FooterPtr> footer = read();
  if (footer.ok()) return footer;
  // Unlike a failure to open, which may be for want of descriptors, this is the file's fault.
  return Fail(Code::kCorrupt, Reason::kFooterDamaged, "{}", footer.error().message);
}

Status FileSet::RemoveDamaged(const FileRow& row, const Error& cause) {
  spdlog::warn("dropping {}, which is damaged: {}", row.name.ToString(), cause.message);
  Update update;
  update.removed_files.push_back(row.key);
  LACUNA_TRY(presence_.Write(update));
  ++disk_.damaged_files;
  disk_.damaged_chunks += row.held.chunks;
  return disk_.file_system.Remove(disk_.folder / row.name.ToString());
}

Result<SparseFilePtr> FileSet::Find(const FileName& name) {
  if (SparseFilePtr file = Peek(name)) return file;
  const MutexLock loading(LoadMutex(name));
  if (SparseFilePtr file = Peek(name)) return file;
  LACUNA_ASSIGN(const std::optional<FileRow> row, presence_.FindFile(name));
  if (!row) return nullptr;
  LACUNA_TRY(format::CheckTableName(name.table));
  const Result<format::FooterPtr> footer = ReadFooter(*row);
  if (footer.ok()) {
    return Insert(std::make_shared<SparseFile>(disk_, name, row->key, *footer, &*row));
  }
  if (footer.error().code != Code::kCorrupt && footer.error().code != Code::kNotFound) {
    return footer.error();
  }
  LACUNA_TRY(RemoveDamaged(*row, footer.error()));
  return nullptr;
}

Result<SparseFilePtr> FileSet::Obtain(const std::string& table, const format::FooterPtr& footer) {
  const FileName name{table, footer->id()};
  if (SparseFilePtr file = Peek(name)) return file;
  LACUNA_TRY(format::CheckTableName(table));
  const MutexLock loading(LoadMutex(name));
  if (SparseFilePtr file = Peek(name)) return file;
  LACUNA_ASSIGN(const std::optional<FileRow> row, presence_.FindFile(name));
  if (row) return Insert(std::make_shared<SparseFile>(disk_, name, row->key, footer, &*row));
  // The new file will replace any old one, whose row must not come back.
  LACUNA_TRY(presence_.Settle());
  auto file = std::make_shared<SparseFile>(disk_, name, ++last_key_, footer, nullptr);
  {
    const MutexLock lock(mutex_);
    if (const std::string* heat = evicted_heat_.Find(name)) file->RestoreHeat(*heat);
  }
  return Insert(std::move(file));
}

Status FileSet::RemoveIfStray(const std::string& entry) {
  const std::optional<FileName> name = FileName::Parse(entry);
  // We did not make it, so it is not ours to remove.
  if (!name) return {};
  const MutexLock loading(LoadMutex(*name));
  if (const SparseFilePtr file = Peek(*name)) return {};
  LACUNA_ASSIGN(const std::optional<FileRow> row, presence_.FindFile(*name));
  if (row) return {};
  LACUNA_TRY(presence_.Settle());
  return disk_.file_system.Remove(disk_.folder / entry);
}

std::vector<SparseFilePtr> FileSet::Loaded() {
  const MutexLock lock(mutex_);
  return {files_.begin(), files_.end()};
}

std::vector<SparseFilePtr> FileSet::Surplus() {
  if (memory_bytes_ <= cache_bytes_) return {};
  const MutexLock lock(mutex_);
  // Leaving may cost a transaction, so files leave many at a time.
  std::vector<SparseFilePtr> surplus;
  uint64_t kept_bytes = 0;
  uint64_t unused_bytes = 0;
  for (const SparseFilePtr& file : std::views::reverse(files_)) {
    if (file.use_count() > 1) continue;
    unused_bytes += file->memory_bytes();
    if (unused_bytes <= cache_bytes_ / 4 * 3) {
      kept_bytes = unused_bytes;
    } else {
      surplus.push_back(file);
    }
  }
  if (unused_bytes - kept_bytes <= cache_bytes_ / 4) surplus.clear();
  return surplus;
}

std::vector<SparseFilePtr> FileSet::Unused(const std::string& table) {
  const MutexLock lock(mutex_);
  std::vector<SparseFilePtr> unused;
  for (auto& [place, recent] : std::views::values(by_id_)) {
    if ((*place)->name().table != table || place->use_count() > 1) continue;
    if (!std::exchange(recent, false)) unused.push_back(*place);
  }
  return unused;
}

void FileSet::Unload(std::vector<SparseFilePtr> files) {
  const MutexLock lock(mutex_);
  for (SparseFilePtr& given : files) {
    // It is destroyed under the lock, so that it is gone before its successor is loaded.
    const SparseFilePtr file = std::move(given);
    if (file.use_count() > 2) continue;
    const SparseFile::Chores chores = file->chores();
    if (chores.hold_footer || chores.punch || chores.leftovers_since) continue;
    const auto [first, end] = by_id_.equal_range(file->name().id);
    const auto entry =
        std::find_if(first, end, [&](const auto& other) { return *other.second.place == file; });
    if (!file->Held(file->footer_slot())) {
      const std::string heat = file->SaveHeat();
      evicted_heat_.Put(file->name(), heat, kEvictedFileBytes + heat.size());
    }
    memory_bytes_ -= file->memory_bytes();
    files_.erase(entry->second.place);
    by_id_.erase(entry);
  }
}

Status FileSet::Rebuild() {
  std::vector<std::unique_lock<Mutex>> no_loads(load_mutexes_.begin(), load_mutexes_.end());
  for (const SparseFilePtr& file : Loaded()) file->Unrecord();
  return presence_.Recreate();
}

}  // namespace lacuna::mirror
