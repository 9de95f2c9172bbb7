// Finds the held chunks that no current version has under any offset.
#pragma once

#include <condition_variable>
#include <cstdint>
#include <map>
#include <memory>
#include <optional>
#include <string>
#include <vector>

#include "base/executor.h"
#include "base/hash.h"
#include "base/mutex.h"
#include "base/result.h"
#include "format/root.h"
#include "mirror/store/file_set.h"
#include "mirror/store/presence.h"
#include "mirror/store/recorder.h"
#include "mirror/types.h"

namespace lacuna::mirror {

// Thread-safe.
class Survey {
 public:
  Survey(Presence& presence, FileSet& files, Recorder& recorder, Duration brief_wait)
      : presence_(presence), files_(files), recorder_(recorder), brief_wait_(brief_wait) {}

  void SetSource(VersionSource* source);
  // Marks dead chunks as such. It may fetch pages and footers, so call it with no lock held. It
  // does little unless a table has a new version. What it can't find out, it leaves as it was.
  void Run();
  // Runs in the background, or joins such a run, and waits until it ends or is `brief_wait` old.
  void RunBriefly();

 private:
  // What the last survey of a table saw.
  struct Seen {
    Digest root;
    std::vector<uint64_t> files;  // prefixes of the version's file ids, sorted
    int64_t last_key = 0;         // held files up to this one have been judged
    Deadline retry_at;
  };

  Status SurveyTable(const std::string& table, Seen& seen) LACUNA_REQUIRES(mutex_);
  Status Judge(const format::Root& root, const FileName& name) LACUNA_REQUIRES(mutex_);

  Presence& presence_;
  FileSet& files_;
  Recorder& recorder_;
  const Duration brief_wait_;
  Mutex mutex_;
  VersionSource* source_ LACUNA_GUARDED_BY(mutex_) = nullptr;
  std::map<std::string, Seen> seen_ LACUNA_GUARDED_BY(mutex_);

  Mutex job_mutex_;  // Never held together with the other.
  std::condition_variable_any job_ended_;
  std::optional<Deadline> job_due_ LACUNA_GUARDED_BY(job_mutex_);  // Set while it runs.
  std::unique_ptr<BackgroundJob> job_ LACUNA_GUARDED_BY(job_mutex_);
};

}  // namespace lacuna::mirror
