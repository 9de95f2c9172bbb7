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
constexpr std::string_view kStageSuffix = ".stage";  // An empty file, named for a run's stage.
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
    if (!name.ends_with(kPendingSuffix) && !name.ends_with(kResumeSuffix) &&
        !name.ends_with(kStageSuffix))
      continue;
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

ResumeLog::ResumeLog(const Workspace& workspace, const std::string& table, const std::string& stage,
                     const Digest& command, const std::string& share)
    : folder_(workspace.state_dir),
      prefix_(command.Hex().append("." LACUNA_VERSION)),
      stage_(stage) {
  DeleteAbandonedRecords(folder_);
  const Path own =
      folder_ / std::format("{}{}{}{}", prefix_, share.empty() ? "" : ".", share, kResumeSuffix);
  for (const Path& other : List(kResumeSuffix)) {
    if (other == own) continue;
    if (const auto bytes = PosixFileSystem().ReadFile(other); bytes.ok()) Recall(*bytes);
  }
  const MutexLock lock(mutex_);
  status_ = [&]() LACUNA_REQUIRES(mutex_) -> Status {
    LACUNA_ASSIGN(std::unique_ptr<File> file, OpenLocked(own));
    LACUNA_ASSIGN(const std::string bytes, PosixFileSystem().ReadFile(own));
    const size_t good_bytes = Recall(bytes);
    const std::string start = good_bytes == 0 ? StagedListEncoder::Begin(table) : "";
    LACUNA_TRY(file->Resize(good_bytes));
    LACUNA_TRY(file->Write(0, start));
    size_ = good_bytes + start.size();
    file_ = std::move(file);
    return {};
  }();
}

std::vector<Path> ResumeLog::List(std::string_view suffix) const {
  std::vector<Path> logs;
  const auto names = PosixFileSystem().List(folder_);
  if (!names.ok()) return logs;
  for (const std::string& name : *names) {
    if (name.starts_with(prefix_ + '.') && name.ends_with(suffix)) logs.push_back(folder_ / name);
  }
  return logs;
}

// Returns how many of the bytes are sound.
size_t ResumeLog::Recall(std::string_view bytes) {
  StagedList list = DecodeStagedList(bytes);
  for (StagedFile& staged : list.files) {
    const std::string source = staged.source;
    earlier_.insert_or_assign(source, std::move(staged));
  }
  return list.good_bytes;
}

const StagedFile* ResumeLog::Find(const InputFile& input) const {
  const auto found = earlier_.find(input.absolute_path);
  return found != earlier_.end() && found->second.stamp == input.stamp ? &found->second : nullptr;
}

void ResumeLog::Add(const StagedFile& file) {
  const MutexLock lock(mutex_);
  if (!file_) return;
  if (!std::exchange(has_noted_stage_, true)) {
    const Path note = folder_ / std::format("{}.{}{}", prefix_, stage_, kStageSuffix);
    std::ignore = PosixFileSystem().Open(note, OpenMode::kCreate);
  }
  const std::string record = encoder_.Add(file);
  const Status written = file_->Write(size_, record);
  if (written.ok()) size_ += record.size();
  if (status_.ok()) status_ = written;
}

Status ResumeLog::status() {
  const MutexLock lock(mutex_);
  return status_;
}

std::set<std::string> ResumeLog::Discard() {
  const MutexLock lock(mutex_);
  std::set<std::string> stages;
  if (!file_) return stages;
  for (const Path& note : List(kStageSuffix)) {
    stages.insert(note.stem().string().substr(prefix_.size() + 1));
    std::ignore = PosixFileSystem().Remove(note);
  }
  for (const Path& log : List(kResumeSuffix)) std::ignore = PosixFileSystem().Remove(log);
  file_.reset();
  stages.erase(stage_);
  return stages;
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
