#include "sim/disk.h"

#include <algorithm>
#include <cerrno>
#include <utility>

namespace lacuna::sim {
namespace {

FileInfo InfoOf(const Node& node) {
  return {.size = node.contents.size(),
          .allocated_bytes = node.contents.allocated_bytes(),
          .is_directory = node.is_folder};
}

}  // namespace

class Disk::OpenFile final : public File {
 public:
  OpenFile(Disk& disk, NodeId id, Path path)
      : disk_(disk), id_(id), node_(disk.tree_.nodes.at(id)), path_(std::move(path)) {}
  OpenFile(const OpenFile&) = delete;
  OpenFile& operator=(const OpenFile&) = delete;
  ~OpenFile() override {
    if (!locked_) return;
    const MutexLock lock(disk_.mutex_);
    disk_.locked_.erase(id_);
  }

  Status Read(uint64_t offset, std::span<char> buffer) const override {
    const MutexLock lock(disk_.mutex_);
    if (offset > node_.contents.size() || buffer.size() > node_.contents.size() - offset) {
      return Fail(Code::kCorrupt, Reason::kShortFile, "{} ends before byte {}", path_.string(),
                  offset + buffer.size());
    }
    node_.contents.Read(offset, buffer);
    return {};
  }

  Status Write(uint64_t offset, std::string_view bytes) override {
    const MutexLock lock(disk_.mutex_);
    Status status = disk_.AnnounceLocked("write", path_);
    if (!status.ok()) {
      // Linux copies a page at a time.
      const uint64_t end = (offset + disk_.random_.Below(bytes.size() + 1)) / kBlockBytes;
      bytes = bytes.substr(0, std::max(end * kBlockBytes, offset) - offset);
    }
    node_.contents.Write(offset, bytes);
    return status;
  }

  Status Resize(uint64_t size) override {
    const MutexLock lock(disk_.mutex_);
    LACUNA_TRY(disk_.AnnounceLocked("resize", path_));
    node_.contents.Resize(size);
    return {};
  }

  Status PunchHole(uint64_t offset, uint64_t length) override {
    const MutexLock lock(disk_.mutex_);
    LACUNA_TRY(disk_.AnnounceLocked("punch", path_));
    node_.contents.Punch(offset, length);
    return {};
  }

  // It promises nothing, and any unsynced block may survive a cut already.
  void StartWriteBack(uint64_t /*offset*/, uint64_t /*length*/) override {}

  Status Sync() override {
    const MutexLock lock(disk_.mutex_);
    Status status = disk_.AnnounceLocked("sync", path_);
    if (status.ok()) {
      node_.contents.Sync();
    } else {
      node_.contents.FailSync(disk_.random_);
    }
    return status;
  }

  Status Lock() override {
    const MutexLock lock(disk_.mutex_);
    locked_ = locked_ || disk_.locked_.insert(id_).second;
    if (locked_) return {};
    return Fail(Code::kConflict, Reason::kLocked, "another process holds {}", path_.string());
  }

  Result<FileInfo> Stat() const override {
    const MutexLock lock(disk_.mutex_);
    return InfoOf(node_);
  }

 private:
  Disk& disk_;
  const NodeId id_;
  Node& node_;
  const Path path_;
  bool locked_ = false;
};

void Disk::Observe(Observer observer) {
  const MutexLock lock(mutex_);
  observer_ = std::move(observer);
}

Tree Disk::Snapshot() {
  const MutexLock lock(mutex_);
  return tree_;
}

Status Disk::AnnounceLocked(std::string_view verb, const Path& path) {
  const int error_number = observer_ ? observer_({verb, path, tree_}) : 0;
  return error_number == 0 ? Status() : SystemError(error_number, verb, path);
}

Result<NodeId> Disk::FindLocked(const Path& path) const {
  if (const std::optional<NodeId> id = tree_.Find(path)) return *id;
  return SystemError(ENOENT, "find", path);
}

Result<Folder*> Disk::ParentLocked(const Path& path) {
  LACUNA_ASSIGN(const NodeId id, FindLocked(path.parent_path()));
  return &tree_.nodes.at(id).folder;
}

Result<NodeId> Disk::CreateLocked(const Path& path, bool is_folder) {
  if (const std::optional<NodeId> id = tree_.Find(path)) return *id;
  LACUNA_ASSIGN(Folder* const parent, ParentLocked(path));
  LACUNA_TRY(AnnounceLocked("create", path));
  const NodeId id = tree_.next_id++;
  tree_.nodes[id].is_folder = is_folder;
  parent->Apply({{path.filename(), id}});
  return id;
}

Result<std::unique_ptr<File>> Disk::Open(const Path& path, OpenMode mode) {
  const MutexLock lock(mutex_);
  const bool create = mode == OpenMode::kCreate || mode == OpenMode::kReplace;
  LACUNA_ASSIGN(const NodeId id, create ? CreateLocked(path, false) : FindLocked(path));
  Contents& contents = tree_.nodes.at(id).contents;
  if (mode == OpenMode::kReplace && contents.size() > 0) {
    LACUNA_TRY(AnnounceLocked("resize", path));
    contents.Resize(0);
  }
  return std::make_unique<OpenFile>(*this, id, path);
}

Result<FileInfo> Disk::Stat(const Path& path) {
  const MutexLock lock(mutex_);
  LACUNA_ASSIGN(const NodeId id, FindLocked(path));
  return InfoOf(tree_.nodes.at(id));
}

Result<std::vector<std::string>> Disk::List(const Path& directory) {
  const MutexLock lock(mutex_);
  LACUNA_ASSIGN(const NodeId id, FindLocked(directory));
  std::vector<std::string> names;
  for (const auto& [name, child] : tree_.nodes.at(id).folder.names()) names.push_back(name);
  return names;
}

Status Disk::MakeDirectory(const Path& directory) {
  const MutexLock lock(mutex_);
  return CreateLocked(directory, true).status();
}

Status Disk::Rename(const Path& from, const Path& to) {
  const MutexLock lock(mutex_);
  LACUNA_ASSIGN(const NodeId id, FindLocked(from));
  LACUNA_ASSIGN(Folder* const source, ParentLocked(from));
  LACUNA_ASSIGN(Folder* const target, ParentLocked(to));
  LACUNA_TRY(AnnounceLocked("rename", from));
  if (source == target) {
    target->Apply({{to.filename(), id}, {from.filename(), std::nullopt}});
  } else {
    target->Apply({{to.filename(), id}});
    source->Apply({{from.filename(), std::nullopt}});
  }
  return {};
}

Status Disk::Remove(const Path& path) {
  const MutexLock lock(mutex_);
  const std::optional<NodeId> id = tree_.Find(path);
  if (!id) return {};
  if (!tree_.nodes.at(*id).folder.names().empty()) return SystemError(ENOTEMPTY, "remove", path);
  LACUNA_ASSIGN(Folder* const parent, ParentLocked(path));
  LACUNA_TRY(AnnounceLocked("remove", path));
  parent->Apply({{path.filename(), std::nullopt}});
  return {};
}

Status Disk::SyncDirectory(const Path& directory) {
  const MutexLock lock(mutex_);
  LACUNA_ASSIGN(const NodeId id, FindLocked(directory));
  LACUNA_TRY(AnnounceLocked("sync", directory));
  tree_.nodes.at(id).folder.Sync();
  return {};
}

Result<DiskSpace> Disk::Space(const Path& /*path*/) {
  const MutexLock lock(mutex_);
  const uint64_t capacity = capacity_bytes_;
  return DiskSpace{capacity, capacity - std::min(capacity, tree_.AllocatedBytes())};
}

}  // namespace lacuna::sim
