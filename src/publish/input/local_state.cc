#include "publish/input/local_state.h"

#include <algorithm>
#include <chrono>
#include <sstream>
#include <tuple>
#include <utility>

#include "base/clock.h"
#include "base/format_tag.h"
#include "publish/head/commit_series.h"

namespace lacuna::publish {
namespace {

constexpr std::string_view kPendingMagic = "lacuna-pending-1";
constexpr std::string_view kPendingSuffix = ".pending";
constexpr std::string_view kResumeSuffix = ".staged";
constexpr std::chrono::nanoseconds kRecordLifetime = std::chrono::days(30);
constexpr auto kMarkPatience = std::chrono::seconds(10);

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

Path PathOfQuietList(const Workspace& workspace, const std::string& list_id) {
  return workspace.state_dir / Sha256(list_id).Hex().append(".used").append(kResumeSuffix);
}

Result<std::unique_ptr<File>> OpenLocked(const Path& path) {
  LACUNA_TRY(PosixFileSystem().MakeDirectories(path.parent_path()));
  LACUNA_ASSIGN(auto file, PosixFileSystem().Open(path, OpenMode::kCreate));
  LACUNA_TRY(file->Lock());
  return file;
}

}  // namespace

Result<PendingCommit> PendingCommit::Load(const Workspace& workspace, const Digest& command,
                                          std::optional<Duration> age_max) {
  DeleteAbandonedRecords(workspace.state_dir);
  PendingCommit pending;
  pending.command_ = command;
  pending.path_ = workspace.state_dir / command.Hex().append(kPendingSuffix);
  const Result<std::string> text = PosixFileSystem().ReadFile(pending.path_);
  if (!text.ok() || (age_max && IsOlder(pending.path_, *age_max))) return pending;
  LACUNA_TRY(RefuseOtherFormat(Code::kInvalid, pending.path_.native(), *text, kPendingMagic));
  std::istringstream words(*text);
  if (std::string magic; words >> magic && magic == kPendingMagic) {
    words >> pending.contents_ >> pending.id_;
  }
  return pending;
}

Result<std::string> PendingCommit::IdFor(std::span<Table* const> tables, const Workspace& workspace,
                                         const Digest& contents, const std::string& given) {
  named_ = !given.empty();
  if (!named_ && exists() && contents_ == contents.Hex()) return id_;
  LACUNA_ASSIGN(SeriesId next, NextInSeries(tables, Sha256(command_.Hex() + contents.Hex())));
  if (named_) {
    superseded_ = std::move(next.unseen);
    if (contents_ != contents.Hex()) id_.clear();
    return given;
  }
  contents_ = contents.Hex();
  id_ = std::move(next.id);
  if (const Status stored = Store(workspace); !stored.ok()) {
    workspace.note(std::format(
        "can't keep a record of this commit ({}); set --state-dir. If this command is interrupted, "
        "add `--id {}` when you retry it",
        stored.error().message, id_));
  }
  return id_;
}

std::string PendingCommit::LocalId(const Workspace& workspace) {
  if (!exists()) SetLocalId(workspace, NewCommitId());
  return id_;
}

void PendingCommit::SetLocalId(const Workspace& workspace, std::string id) {
  contents_ = command_.Hex();
  id_ = std::move(id);
  std::ignore = Store(workspace);  // Without it, a retry may be refused.
}

Status PendingCommit::Store(const Workspace& workspace) const {
  LACUNA_TRY(PosixFileSystem().MakeDirectories(workspace.state_dir));
  return PosixFileSystem().WriteFile(path_,
                                     std::format("{} {} {}\n", kPendingMagic, contents_, id_));
}

void PendingCommit::Forget() const {
  if (exists() && PosixFileSystem().Remove(path_).ok()) {
    std::ignore = PosixFileSystem().SyncDirectory(path_.parent_path());
  }
}

void PendingCommit::Settle(Table& table, const Workspace& workspace, const Outcome& outcome) const {
  Forget();
  const auto superseded = std::ranges::find(superseded_, table.name(), &format::Token::table);
  const bool own = !named_ && exists() && outcome.kind != Outcome::Kind::kUnchanged;
  if (!own && superseded == superseded_.end()) return;
  const net::SeenRequest seen = {.number = (own ? outcome.version.token : *superseded).number,
                                 .mark = true};
  if (const auto marked = table.tier().Seen(table.name(), seen, {After(kMarkPatience)}); !marked) {
    workspace.note(
        std::format("the commit is made, but the origins were not told that you saw it ({}); to "
                    "make this very change again, add --id",
                    marked.error().message));
  }
}

Error RetryUndone(const net::Version& earlier) {
  return Fail(Code::kConflict, Reason::kRetryUndone,
              "nothing was committed: an earlier run of this command made version {} at {}, "
              "and a later commit has changed what it did. If this was a retry, there is nothing "
              "left to do. To make the change again, add `--id {}` [retry_undone]",
              earlier.token.number, FormatWallMicros(earlier.time_ms * 1000), NewCommitId());
}

void RememberQuietList(const Workspace& workspace, const std::string& list_id) {
  Status stored = PosixFileSystem().MakeDirectories(workspace.state_dir);
  if (stored.ok()) stored = PosixFileSystem().WriteFile(PathOfQuietList(workspace, list_id), "");
  if (stored.ok()) return;
  workspace.note(
      std::format("can't record that a list was used ({}); delete it, or set --state-dir",
                  stored.error().message));
}

bool WasQuietList(const Workspace& workspace, const std::string& list_id) {
  return PosixFileSystem().Stat(PathOfQuietList(workspace, list_id)).ok();
}

ResumeLog::ResumeLog(const Workspace& workspace, const std::string& table, const Digest& command)
    : path_(workspace.state_dir / command.Hex().append("." LACUNA_VERSION).append(kResumeSuffix)) {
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
