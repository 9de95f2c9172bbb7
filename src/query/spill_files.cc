#include "query/spill_files.h"

#include <format>
#include <map>
#include <string>
#include <utility>

#include "base/hash.h"
#include "base/mutex.h"
#include "query/spill_gate.h"

namespace lacuna::query {
namespace {

using duck::idx_t;
using Opener = duck::optional_ptr<duck::FileOpener>;

// So that a hole frees all of a block's space.
uint64_t InWholeFileBlocks(uint64_t bytes) {
  constexpr uint64_t kFileBlockBytes = 4096;
  return (bytes + kFileBlockBytes - 1) / kFileBlockBytes * kFileBlockBytes;
}

SpillGate& TheGate() {
  static SpillGate gate;
  return gate;
}

[[noreturn]] void Throw(const Error& error) {
  const std::string_view what = error.code == Code::kNoSpace ? kSpillDiskFull : kSpillDamaged;
  throw duck::IOException(std::format("{} ({})", what, error.message));
}

// DuckDB reads a block just as it wrote it, and never while it writes or removes that block.
class SpillFiles final : public duck::FileSystem {
 public:
  SpillFiles(const Path& folder, SpillOpener open) : folder_(folder), open_(std::move(open)) {}

  std::string GetName() const override { return "LacunaSpillFiles"; }
  bool CanHandleFile(const std::string& path) override {
    return path == folder_ || Path(path).filename().native().starts_with("duckdb_temp_");
  }
  bool DirectoryExists(const std::string&, Opener) override { return true; }
  bool ListFiles(const std::string&, const std::function<void(const std::string&, bool)>&,
                 duck::FileOpener*) override {
    return true;
  }

  duck::unique_ptr<duck::FileHandle> OpenFile(const std::string& path, duck::FileOpenFlags flags,
                                              Opener) override {
    return duck::make_uniq<Handle>(*this, path, flags);
  }

  bool FileExists(const std::string& path, Opener) override {
    const MutexLock lock(mutex_);
    return files_.contains(path);
  }

  int64_t GetFileSize(duck::FileHandle& handle) override {
    const MutexLock lock(mutex_);
    const Blocks& blocks = files_[handle.path];
    if (blocks.empty()) return 0;
    return static_cast<int64_t>(blocks.rbegin()->first + blocks.rbegin()->second.size);
  }

  void Write(duck::FileHandle& handle, void* buffer, int64_t size, idx_t location) override {
    const std::string_view bytes(static_cast<const char*>(buffer), static_cast<size_t>(size));
    const uint64_t hash = FastHash(bytes);
    MutexLock lock(mutex_);
    File& file = FileLocked();
    Blocks& blocks = files_[handle.path];
    auto block = blocks.find(location);
    if (block == blocks.end()) block = blocks.emplace(location, PlaceLocked(bytes.size())).first;
    LACUNA_CHECK(block->second.size == bytes.size());
    block->second.hash = hash;
    const uint64_t offset = block->second.offset;
    lock.unlock();
    if (const Status written = file.Write(offset, bytes); !written.ok()) Throw(written.error());
  }

  void Read(duck::FileHandle& handle, void* buffer, int64_t size, idx_t location) override {
    const std::span bytes(static_cast<char*>(buffer), static_cast<size_t>(size));
    MutexLock lock(mutex_);
    const File& file = FileLocked();
    const Block block = files_[handle.path].at(location);
    lock.unlock();
    if (const Status read = file.Read(block.offset, bytes); !read.ok()) Throw(read.error());
    if (FastHash({bytes.data(), bytes.size()}) != block.hash) {
      throw duck::IOException(std::string(kSpillDamaged));
    }
  }

  void Truncate(duck::FileHandle& handle, int64_t size) override {
    const MutexLock lock(mutex_);
    FreeLocked(files_[handle.path], static_cast<uint64_t>(size));
  }

  void RemoveFile(const std::string& path, Opener) override {
    const MutexLock lock(mutex_);
    FreeLocked(files_[path], 0);
    files_.erase(path);
  }

 private:
  struct Handle : duck::FileHandle {
    using FileHandle::FileHandle;
    void Close() override {}
  };
  struct Block {
    uint64_t offset = 0;  // in our file
    uint64_t size = 0;
    uint64_t hash = 0;
  };
  // By their offsets in DuckDB's file.
  using Blocks = std::map<uint64_t, Block>;

  File& FileLocked() LACUNA_REQUIRES(mutex_) {
    if (!file_) {
      Result<std::unique_ptr<File>> opened = open_();
      if (!opened.ok() && opened.error().code == Code::kNoSpace) Throw(opened.error());
      if (!opened.ok()) throw duck::IOException(opened.error().message);
      file_ = *std::move(opened);
    }
    return *file_;
  }

  Block PlaceLocked(uint64_t size) LACUNA_REQUIRES(mutex_) {
    const uint64_t length = InWholeFileBlocks(size);
    if (used_bytes_ + length > room_bytes_ && TheGate()) {
      const Result<uint64_t> room = TheGate()(used_bytes_ + length);
      if (!room.ok()) throw duck::OutOfMemoryException(room.error().message);
      room_bytes_ = *room;
    }
    used_bytes_ += length;
    const auto gap = gaps_.find(length);
    if (gap == gaps_.end()) return {std::exchange(end_, end_ + length), size};
    return {gaps_.extract(gap).mapped(), size};
  }

  void FreeLocked(Blocks& blocks, uint64_t from) LACUNA_REQUIRES(mutex_) {
    for (auto block = blocks.lower_bound(from); block != blocks.end();
         block = blocks.erase(block)) {
      const uint64_t length = InWholeFileBlocks(block->second.size);
      // If the disk can't free it, the next block of its length still takes its place.
      std::ignore = file_->PunchHole(block->second.offset, length);
      used_bytes_ -= length;
      gaps_.emplace(length, block->second.offset);
    }
  }

  const std::string folder_;
  const SpillOpener open_;
  Mutex mutex_;
  std::unique_ptr<File> file_ LACUNA_GUARDED_BY(mutex_);
  std::map<std::string, Blocks> files_ LACUNA_GUARDED_BY(mutex_);
  // The offset of each free place, by its length.
  std::multimap<uint64_t, uint64_t> gaps_ LACUNA_GUARDED_BY(mutex_);
  uint64_t end_ LACUNA_GUARDED_BY(mutex_) = 0;
  uint64_t used_bytes_ LACUNA_GUARDED_BY(mutex_) = 0;
  uint64_t room_bytes_ LACUNA_GUARDED_BY(mutex_) = 0;  // that the gate has given
};

}  // namespace

void SetSpillGate(SpillGate gate) { TheGate() = std::move(gate); }

void RegisterSpillFiles(duck::DatabaseInstance& database, const Path& folder, SpillOpener open) {
  duck::DBConfig::GetConfig(database).file_system->RegisterSubSystem(
      duck::make_uniq<SpillFiles>(folder, std::move(open)));
}

}  // namespace lacuna::query
