// What a publisher remembers on its own disk from one run of a command to the next. Records that
// nobody comes back for are deleted after 30 days.
#pragma once

#include <cstdint>
#include <memory>
#include <span>
#include <string>
#include <unordered_map>
#include <vector>

#include "base/file.h"
#include "base/hash.h"
#include "base/mutex.h"
#include "publish/head/commit.h"
#include "publish/input/staged_file.h"
#include "publish/workspace.h"

namespace lacuna::publish {

// The id of a commit that has been sent, and whose token the user has not yet been given.
class PendingCommit {
 public:
  // `command` identifies what was asked, as far as is known before any file is read. Fails on a
  // record in another release's format, since a new id could apply its commit twice. One that is
  // older than `age_max` is passed over.
  static Result<PendingCommit> Load(const Workspace& workspace, const Digest& command,
                                    std::optional<Duration> age_max = {});

  // Whether an earlier run of this command was left unconfirmed.
  bool exists() const { return !id_.empty(); }
  const std::string& id() const { return id_; }
  // That run's id if it had the same `contents`. Otherwise the one that commit_series.h gives,
  // which may be that of a run on another machine, and is stored durably. If the user has `given`
  // an id it is that, and settling it settles such a run too, so that a job can go on without one.
  Result<std::string> IdFor(std::span<Table* const> tables, const Workspace& workspace,
                            const Digest& contents, const std::string& given);
  // For a change that makes no version: that run's id, or else a new one, which is stored durably
  // if it can be. Call Forget() in place of Settle().
  std::string LocalId(const Workspace& workspace);
  // The same, with an id of the caller's in place of any other.
  void SetLocalId(const Workspace& workspace, std::string id);
  void Forget() const;
  // Call once the outcome has reached the user. The same command is then a new commit.
  void Settle(Table& table, const Workspace& workspace, const Outcome& outcome) const;

 private:
  Status Store(const Workspace& workspace) const;

  Digest command_;
  Path path_;
  std::string contents_;
  std::string id_;
  bool named_ = false;
  std::vector<format::Token> superseded_;
};

// For a command whose earlier run was committed and has since been undone. Nothing can tell whether
// this run is its retry or a new request, so it must neither commit nor pass for a success. The
// record stays, or a script that retries until it succeeds would apply the change twice.
Error RetryUndone(const net::Version& earlier);

// Only a version can note the staged lists that a commit has used, so one that makes none leaves a
// record here. A failure to write it is a note.
void RememberQuietList(const Workspace& workspace, const std::string& list_id);
bool WasQuietList(const Workspace& workspace, const std::string& list_id);

// The files that an import has sealed and uploaded so far. Losing it only costs time, so it is
// never synced, and a failure to write it is ignored. Each release has its own, as another may have
// read the files otherwise. Thread-safe.
class ResumeLog {
 public:
  ResumeLog(const Workspace& workspace, const std::string& table, const Digest& command);

  // What an earlier run made of this file, if the file has not changed since.
  const StagedFile* Find(const InputFile& input) const;
  void Add(const StagedFile& file);
  void Discard();

 private:
  const Path path_;
  std::unordered_map<std::string, StagedFile> earlier_;  // by source
  Mutex mutex_;
  std::unique_ptr<File> file_ LACUNA_GUARDED_BY(mutex_);  // null if another process has it
  uint64_t size_ LACUNA_GUARDED_BY(mutex_) = 0;
  StagedListEncoder encoder_ LACUNA_GUARDED_BY(mutex_);
};

// What the last run of a command that succeeded made of the files in its folders. It says nothing
// of the table: see publish/held_files.h. Losing it only costs time.
class FolderMemory {
 public:
  // Make it before any file is read.
  FolderMemory(const Workspace& workspace, std::string table, const Digest& command);

  // Those of `inputs` that it knows, and that have not changed since.
  std::vector<StagedFile> Recall(std::span<const InputFile> inputs) const;
  // Replaces all that it knows.
  void Keep(std::span<const StagedFile> files) const;

 private:
  const Path path_;
  const std::string table_;
  const int64_t began_nanos_;
};

}  // namespace lacuna::publish
