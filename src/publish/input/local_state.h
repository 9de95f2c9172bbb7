// What a publisher remembers on its own disk to spare the next run of a command some reading. No
// outcome depends on it. Records that nobody comes back for are deleted after 30 days.
#pragma once

#include <cstdint>
#include <memory>
#include <set>
#include <span>
#include <string>
#include <unordered_map>
#include <vector>

#include "base/file.h"
#include "base/hash.h"
#include "base/mutex.h"
#include "publish/input/staged_file.h"
#include "publish/workspace.h"

namespace lacuna::publish {

// The files that an import has sealed and uploaded so far. Losing it only costs time, so it is
// never synced, and a failure to write it stops nothing. Each release has its own, as another may
// have read the files otherwise. Thread-safe.
class ResumeLog {
 public:
  // Runs that share a command out write a log each, under the name of their `share`, and read all.
  // `stage` is that of this run's uploads.
  ResumeLog(const Workspace& workspace, const std::string& table, const std::string& stage,
            const Digest& command, const std::string& share = {});

  // What an earlier run made of this file, if the file has not changed since.
  const StagedFile* Find(const InputFile& input) const;
  void Add(const StagedFile& file);
  // The first failure to write it.
  Status status();
  // With those of all shares. Returns the stages of the other runs that wrote to them.
  std::set<std::string> Discard();

 private:
  std::vector<Path> List(std::string_view suffix) const;
  size_t Recall(std::string_view bytes);

  const Path folder_;
  const std::string prefix_;  // of the names of the command's logs
  const std::string stage_;
  std::unordered_map<std::string, StagedFile> earlier_;  // by source
  Mutex mutex_;
  std::unique_ptr<File> file_ LACUNA_GUARDED_BY(mutex_);  // null if another process has it
  bool has_noted_stage_ LACUNA_GUARDED_BY(mutex_) = false;
  uint64_t size_ LACUNA_GUARDED_BY(mutex_) = 0;
  Status status_ LACUNA_GUARDED_BY(mutex_);
  StagedListEncoder encoder_ LACUNA_GUARDED_BY(mutex_);
};

// What the last run of a command that succeeded made of the files in its folders. It says nothing
// of the table: see publish/change/held_files.h. Losing it only costs time.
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
