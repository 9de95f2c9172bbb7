#include "mirror/store/segment_set.h"

#include <sys/resource.h>

#include <algorithm>
#include <utility>
#include <vector>

namespace lacuna::mirror {
namespace {

// At 100 files of 5 KB a second, a segment then lasts for over a minute.
constexpr uint64_t kSegmentBytesMax = uint64_t{64} << 20U;

// Under `ulimit -f`, a file that is within the limit must not fail for its place in a segment.
uint64_t SegmentBytesMax() {
  rlimit limit{};
  if (getrlimit(RLIMIT_FSIZE, &limit) != 0) return kSegmentBytesMax;
  return std::min<uint64_t>(limit.rlim_cur, kSegmentBytesMax);
}

}  // namespace

SegmentSet::SegmentSet(FileSystem& file_system, DescriptorCache& descriptors, Path folder,
                       Presence& presence, uint64_t own_small_files_max)
    : file_system_(file_system),
      descriptors_(descriptors),
      folder_(std::move(folder)),
      presence_(presence),
      own_small_files_max_(own_small_files_max) {}

std::unique_ptr<FileBytes> SegmentSet::Place(const FileName& name, int64_t key,
                                             uint64_t file_size) {
  if (file_size <= kWindowBytesMax) {
    const MutexLock lock(mutex_);
    Table& table = tables_[name.table];
    if (++table.small_files > own_small_files_max_) {
      const uint64_t length = WholeBlocks(file_size);
      if (!table.newest || table.newest_bytes + length > SegmentBytesMax()) {
        table.newest = GetLocked(UnusedNameLocked(name, key));
        table.newest_bytes = 0;
      }
      table.newest_bytes += length;
      return table.newest->OpenWindow(table.newest_bytes - length, file_size);
    }
  }
  return Open(name, file_size, std::nullopt);
}

// A key is above those of all rows, so no row can name this segment yet. Keys start again when the
// database is replaced, but a row that is then restored has a window only if its bytes are there.
SegmentName SegmentSet::UnusedNameLocked(const FileName& first, int64_t key) {
  SegmentName name{first.table, FastHash(first.id.view(), key)};
  while (segments_.contains(name) || file_system_.Stat(folder_ / name.ToString()).ok()) {
    ++name.number;
  }
  return name;
}

std::unique_ptr<FileBytes> SegmentSet::Open(const FileName& name, uint64_t file_size,
                                            const std::optional<Window>& window) {
  if (!window) return OwnFile(file_system_, descriptors_, folder_ / name.ToString());
  return Get({name.table, window->segment})->OpenWindow(window->offset, file_size);
}

std::shared_ptr<Segment> SegmentSet::Get(const SegmentName& name) {
  const MutexLock lock(mutex_);
  return GetLocked(name);
}

std::shared_ptr<Segment> SegmentSet::GetLocked(const SegmentName& name) {
  if (std::shared_ptr<Segment> segment = segments_[name].lock()) return segment;
  std::erase_if(segments_, [](const auto& entry) { return entry.second.expired(); });
  const auto note_emptied = [this](const SegmentName& emptied) {
    const MutexLock lock(mutex_);
    emptied_.insert(emptied);
  };
  auto segment = std::make_shared<Segment>(file_system_, descriptors_, folder_, name, note_emptied);
  segments_[name] = segment;
  return segment;
}

Status SegmentSet::Sweep(const SegmentName& name) {
  return Get(name)->Sweep([&]() -> Result<std::vector<format::ByteRange>> {
    // A commit that reported failure could still give a file its row after a crash.
    LACUNA_TRY(presence_.Settle());
    LACUNA_ASSIGN(const std::vector<FileRow> rows, presence_.ListWindows(name));
    std::vector<format::ByteRange> windows;
    for (const FileRow& row : rows) {
      if (row.window && row.HasBytes())
        windows.push_back({row.window->offset, WholeBlocks(row.file_size)});
    }
    return windows;
  });
}

Status SegmentSet::RemoveEmptied() {
  MutexLock lock(mutex_);
  const std::set<SegmentName> emptied = std::exchange(emptied_, {});
  lock.unlock();
  for (const SegmentName& name : emptied) {
    if (Get(name)->occupied()) continue;
    LACUNA_ASSIGN(const bool in_use, presence_.HasBytesInSegment(name.number));
    if (!in_use) LACUNA_TRY(Sweep(name));
  }
  return {};
}

}  // namespace lacuna::mirror
