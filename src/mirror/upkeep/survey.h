// Finds the held chunks that no current version has under any offset.
#pragma once

#include <condition_variable>
#include <cstdint>
#include <map>
#include <memory>
#include <optional>
#include <set>
#include <string>

#include "base/executor.h"
#include "base/mutex.h"
#include "mirror/types.h"
#include "mirror/upkeep/table_survey.h"

namespace lacuna::mirror {

// Thread-safe.
class Survey {
 public:
  // kNews looks at what has changed in the tables that have news, and in a few others in turn.
  // kAll judges every held file again.
  enum class Reach : uint8_t { kNews, kAll };

  Survey(const TableSurvey::Stores& stores, Duration brief_wait)
      : stores_(stores), brief_wait_(brief_wait) {}

  void SetSource(VersionSource* source);
  // The table has a version or a file that is new to the mirror. It never waits.
  void NoteNews(const std::string& table);
  // Marks dead chunks as such. It may fetch pages and footers, so call it with no lock held. What
  // it can't find out, it leaves as it was.
  void Run(Reach reach);
  // Runs in the background, or joins such a run, and waits until it ends or is `brief_wait` old.
  void RunBriefly();

 private:
  struct Table {
    TableSurvey survey;
    Deadline retry_at;
  };

  std::set<std::string> ChooseTables(Reach reach) LACUNA_REQUIRES(mutex_);

  const TableSurvey::Stores stores_;
  const Duration brief_wait_;
  Mutex mutex_;
  VersionSource* source_ LACUNA_GUARDED_BY(mutex_) = nullptr;
  std::map<std::string, Table> tables_ LACUNA_GUARDED_BY(mutex_);
  std::string last_in_turn_ LACUNA_GUARDED_BY(mutex_);

  Mutex job_mutex_;  // Nothing is taken under it.
  std::set<std::string> with_news_ LACUNA_GUARDED_BY(job_mutex_);
  std::condition_variable_any job_ended_;
  std::optional<Deadline> job_due_ LACUNA_GUARDED_BY(job_mutex_);  // Set while it runs.
  std::unique_ptr<BackgroundJob> job_ LACUNA_GUARDED_BY(job_mutex_);
};

}  // namespace lacuna::mirror
