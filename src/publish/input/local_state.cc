#include "publish/input/local_state.h"

#include <algorithm>
#include <chrono>
#include <tuple>
#include <utility>

#include "base/clock.h"

namespace lacuna::publish {
namespace {

constexpr std::string_view kPendingSuffix = ".pending";  // 0.3.0 left these
constexpr std::string_view kResumeSuffix = ".staged";
constexpr std::chrono::nanoseconds kRecordLifetime = std::chrono::days(30);

bool IsOlder(const Path& record, std::chrono::nanoseconds age) {
  const Result<FileInfo> info = PosixFileSystem().Stat(record);
  return info.ok() && info->modified_nanos < (WallMicros() * 1000) - age.count();
}

void DeleteAbandonedRecords(const Path& state_dir) {
  FileSystem& disk = PosixFileSystem();
  const auto names = disk.List(state_dir);
  if (!names.ok()) return;
  for (const std::string& name : *names) {
    if (!name.ends_with(kPendingSuffix) && !name.ends_with(kResumeSuffix)) continue;
    if (IsOlder(state_dir / name, kRecordLifetime)) std::ignore = disk.Remove(state_dir / name);
  }
}

// A file system's clock moves in steps, so a file that is written again within one keeps its stamp.
bool WouldShowAChange(const FileStamp& stamp, int64_t read_nanos) {
  using std::chrono::nanoseconds;
  const bool coarse = stamp.changed_nanos % std::nano::den == 0;
  const nanoseconds step = coarse ? std::chrono::seconds(2) : std::chrono::milliseconds(10);
  return stamp.changed_nanos + step.count() < read_nanos;
}

Result<std::unique_ptr<File>> OpenLocked(const Path& path) {
  LACUNA_TRY(PosixFileSystem().MakeDirectories(path.parent_path()));
  LACUNA_ASSIGN(auto file, PosixFileSystem().Open(path, OpenMode::kCreate));
  LACUNA_TRY(file->Lock());
  return file;
}

}  // namespace

ResumeLog::ResumeLog(const Workspace& workspace, const std::string& table, const Digest& command)
    : path_(workspace.state_dir / command.Hex().append("." LACUNA_VERSION).append(kResumeSuffix)) {
  DeleteAbandonedRecords(workspace.state_dir);
  Result<std::unique_ptr<File>> file = OpenLocked(path_);
  const Result<std::string> bytes = PosixFileSystem().ReadFile(path_);
  if (!file.ok() || !bytes.ok()) return;
  StagedList list = DecodeStagedList(*bytes);
  for (StagedFile& staged : list.files) {
    const std::string source = staged.source;
    earlier_.insert_or_assign(source, std::move(staged));
  }
  const std::string start = list.good_bytes == 0 ? StagedListEncoder::Begin(table) : "";
  if (!(*file)->Resize(list.good_bytes).ok() || !(*file)->Write(0, start).ok()) return;
  size_ = list.good_bytes + start.size();
  file_ = *std::move(file);
}

const StagedFile* ResumeLog::Find(const InputFile& input) const {
  const auto found = earlier_.find(input.absolute_path);
  return found != earlier_.end() && found->second.stamp == input.stamp ? &found->second : nullptr;
}

void ResumeLog::Add(const StagedFile& file) {
  const MutexLock lock(mutex_);
  if (!file_) return;
  const std::string record = encoder_.Add(file);
  if (file_->Write(size_, record).ok()) size_ += record.size();
}

void ResumeLog::Discard() {
  const MutexLock lock(mutex_);
  if (file_) std::ignore = PosixFileSystem().Remove(path_);
  file_.reset();
}

FolderMemory::FolderMemory(const Workspace& workspace, std::string table, const Digest& command)
    : path_(workspace.state_dir / command.Hex().append(".held").append(kResumeSuffix)),
      table_(std::move(table)),
      began_nanos_(WallMicros() * 1000) {}

std::vector<StagedFile> FolderMemory::Recall(std::span<const InputFile> inputs) const {
  const Result<std::string> bytes = PosixFileSystem().ReadFile(path_);
  if (!bytes.ok()) return {};
  std::unordered_map<std::string_view, const InputFile*> by_name;
  for (const InputFile& input : inputs) by_name[input.name] = &input;
  std::vector<StagedFile> files = DecodeStagedList(*bytes).files;
  std::erase_if(files, [&](const StagedFile& file) {
    const auto input = by_name.find(file.entry.name);
    return input == by_name.end() || !input->second->from_folder ||
           input->second->absolute_path != file.source || input->second->stamp != file.stamp;
  });
  for (StagedFile& file : files) file.from_folder = true;
  return files;
}

void FolderMemory::Keep(std::span<const StagedFile> files) const {
  StagedListEncoder encoder;
  std::string records;
  for (const StagedFile& file : files) {
    if (file.from_folder && WouldShowAChange(file.stamp, began_nanos_))
      records += encoder.Add(file);
  }
  if (records.empty()) return;
  std::ignore = PosixFileSystem().WriteFile(path_, StagedListEncoder::Begin(table_) + records);
}

}  // namespace lacuna::publish
