#include "mirror/store/descriptor_cache.h"

#include <algorithm>
#include <utility>
#include <vector>

#include "base/clock.h"
#include "base/mutex.h"
#include "base/parallel.h"
#include "format/footer.h"

namespace lacuna::mirror {
namespace {

constexpr size_t kWriteBackBytesMin = size_t{32} << 10U;
// While pieces of one file come faster than this, they go to the disk in batches, which it takes
// faster. Otherwise each goes at once, so that little is left for the sync.
constexpr Duration kWriteBackBatchTime = std::chrono::milliseconds(10);
constexpr uint64_t kWriteBackBatchBytes = uint64_t{2} << 20U;

// The pieces of a file whose write-back has not been started.
class WriteBackBatch {
 public:
  // Returns the range to start now, which may be empty.
  format::ByteRange Add(uint64_t offset, uint64_t length) {
    begin_ = bytes_ == 0 ? offset : std::min(begin_, offset);
    end_ = bytes_ == 0 ? offset + length : std::max(end_, offset + length);
    bytes_ += length;
    if (bytes_ < kWriteBackBatchBytes && Clock::now() < due_) return {};
    bytes_ = 0;
    due_ = After(kWriteBackBatchTime);
    return {begin_, end_ - begin_};
  }

 private:
  uint64_t begin_ = 0;
  uint64_t end_ = 0;
  uint64_t bytes_ = 0;
  Deadline due_;
};

// Dirty blocks that touch become one extent when they are written back. So the blocks that the
// bytes have to themselves are started alone, and then the one that they share with the chunk
// before. The last block waits for the next chunk, or the sync.
Status WriteInOwnExtents(File& file, uint64_t offset, std::string_view bytes) {
  const uint64_t head = (kBlockBytes - (offset % kBlockBytes)) % kBlockBytes;
  if (head > bytes.size()) return file.Write(offset, bytes);
  const uint64_t body = (bytes.size() - head) / kBlockBytes * kBlockBytes;
  for (const auto& [start, length] : {std::pair(head, body), std::pair(uint64_t{0}, head)}) {
    if (length == 0) continue;
    LACUNA_TRY(file.Write(offset + start, bytes.substr(start, length)));
    file.StartWriteBack(offset + start, length);
  }
  return file.Write(offset + head + body, bytes.substr(head + body));
}

}  // namespace

struct DescriptorCache::Entry {
  Path path;
  Mutex sync_mutex;
  Mutex write_mutex;  // The kernel lets one write into a file at a time, and the others spin.

  // Guarded by the cache's mutex. Each copy of `file` holds off closing.
  std::shared_ptr<File> file;
  std::list<EntryPtr>::iterator place;
  bool written = false;
  WriteBackBatch write_back;
  Status sync_outcome;

  bool idle() const { return file.use_count() == 1; }
};

Result<std::shared_ptr<File>> DescriptorCache::Borrow(const EntryPtr& entry, OpenMode mode) {
  {
    const MutexLock lock(mutex_);
    if (entry->file) {
      open_.splice(open_.end(), open_, entry->place);
      return entry->file;
    }
  }
  MakeRoom();
  const auto create = [&] {
    const MutexLock one_maker(create_mutex_);
    return file_system_.Open(entry->path, mode);
  };
  LACUNA_ASSIGN(std::unique_ptr<File> opened,
                mode == OpenMode::kCreate ? create() : file_system_.Open(entry->path, mode));
  const MutexLock lock(mutex_);
  if (!entry->file) {
    entry->file = std::move(opened);
    entry->place = open_.insert(open_.end(), entry);
  }
  return entry->file;
}

void DescriptorCache::MakeRoom() {
  MutexLock lock(mutex_);
  while (open_.size() >= descriptors_max_) {
    const auto clean = std::ranges::find_if(
        open_, [](const EntryPtr& entry) { return entry->idle() && !entry->written; });
    if (clean != open_.end()) {
      CloseLocked(*EntryPtr(*clean));
      continue;
    }
    // Syncing them all at once lets the file system share one journal commit among them.
    std::vector<EntryPtr> written;
    std::ranges::copy_if(open_, std::back_inserter(written),
                         [](const EntryPtr& entry) { return entry->idle(); });
    if (written.empty()) return;
    lock.unlock();
    for (const EntryPtr& entry : written) StartSync(*entry);
    LACUNA_CHECK(ParallelFor(written.size(), sync_threads_max_, [&](size_t i) {
                   Sync(*written[i]);
                   return Status();
                 }).ok());
    lock.lock();
  }
}

void DescriptorCache::StartSync(const Entry& entry) {
  MutexLock lock(mutex_);
  const std::shared_ptr<File> file = entry.written ? entry.file : nullptr;
  lock.unlock();
  if (file) file->StartWriteBack(0, format::kFooterOffsetMax);
}

void DescriptorCache::Sync(Entry& entry) {
  const MutexLock one_syncer(entry.sync_mutex);
  MutexLock lock(mutex_);
  if (!std::exchange(entry.written, false)) return;
  const std::shared_ptr<File> file = entry.file;
  lock.unlock();
  Status outcome = file->Sync();
  lock.lock();
  if (!outcome.ok()) entry.sync_outcome = std::move(outcome);
}

void DescriptorCache::CloseLocked(Entry& entry) {
  if (!entry.file) return;
  entry.file.reset();
  entry.written = false;
  open_.erase(entry.place);
}

CachedFile::CachedFile(DescriptorCache& cache, Path path)
    : cache_(cache), entry_(std::make_shared<DescriptorCache::Entry>()) {
  entry_->path = std::move(path);
}

CachedFile::~CachedFile() { Close(); }

const Path& CachedFile::path() const { return entry_->path; }

void CachedFile::Close() {
  const MutexLock lock(cache_.mutex_);
  cache_.CloseLocked(*entry_);
}

Status CachedFile::Create() { return cache_.Borrow(entry_, OpenMode::kCreate).status(); }

void CachedFile::Reopen() {
  const MutexLock lock(cache_.mutex_);
  if (entry_->idle() && !entry_->written) cache_.CloseLocked(*entry_);
}

Status CachedFile::Remove() {
  // Removing locks the folder against all others, even if there is nothing to remove.
  const Result<FileInfo> info = cache_.file_system_.Stat(entry_->path);
  const bool absent = !info.ok() && info.error().code == Code::kNotFound;
  Status removed = absent ? Status() : cache_.file_system_.Remove(entry_->path);
  Close();
  return removed;
}

Status CachedFile::Read(uint64_t offset, std::span<char> buffer) {
  LACUNA_ASSIGN(const auto file, cache_.Borrow(entry_, OpenMode::kWrite));
  const Status read = file->Read(offset, buffer);
  if (read.ok()) return {};
  return Error{Code::kCorrupt, read.error().reason, read.error().message};
}

Status CachedFile::Write(uint64_t offset, std::string_view bytes) {
  LACUNA_ASSIGN(const auto file, cache_.Borrow(entry_, OpenMode::kWrite));
  {
    const MutexLock one_writer(entry_->write_mutex);
    LACUNA_TRY(cache_.parts_extents_ ? WriteInOwnExtents(*file, offset, bytes)
                                     : file->Write(offset, bytes));
  }
  MutexLock lock(cache_.mutex_);
  entry_->written = true;
  if (cache_.parts_extents_ || bytes.size() < kWriteBackBytesMin) return {};
  const format::ByteRange batch = entry_->write_back.Add(offset, bytes.size());
  lock.unlock();
  if (batch.length > 0) file->StartWriteBack(batch.offset, batch.length);
  return {};
}

Status CachedFile::PunchHole(uint64_t offset, uint64_t length) {
  const auto file = cache_.Borrow(entry_, OpenMode::kWrite);
  if (file.ok()) return (*file)->PunchHole(offset, length);
  // A deleted file has nothing left to free.
  return file.error().code == Code::kNotFound ? Status() : file.status();
}

Status CachedFile::Sync() {
  cache_.Sync(*entry_);
  const MutexLock lock(cache_.mutex_);
  return std::exchange(entry_->sync_outcome, {});
}

}  // namespace lacuna::mirror
