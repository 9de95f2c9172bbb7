#include "mirror/upkeep/survey.h"

#include <spdlog/spdlog.h>

#include <utility>
#include <vector>

namespace lacuna::mirror {
namespace {

// A host can hear of a version and not fetch its root, so each run also looks at tables without
// news.
constexpr size_t kTablesInTurn = 16;
// So that an unreachable origin does not slow every fill.
constexpr Duration kRetryWait = std::chrono::seconds(30);

}  // namespace

void Survey::SetSource(VersionSource* source) {
  const MutexLock lock(mutex_);
  source_ = source;
}

void Survey::NoteNews(const std::string& table) {
  const MutexLock lock(job_mutex_);
  with_news_.insert(table);
}

std::set<std::string> Survey::ChooseTables(Reach reach) {
  MutexLock lock(job_mutex_);
  std::set<std::string> chosen = std::exchange(with_news_, {});
  lock.unlock();
  std::erase_if(chosen,
                [&](const std::string& table) { return !stores_.presence.MayHaveFilesOf(table); });
  const auto others = reach == Reach::kAll
                          ? stores_.presence.ListTables()
                          : stores_.presence.ListTables(last_in_turn_, kTablesInTurn);
  if (!others.ok()) return chosen;
  for (const TableUsage& usage : *others) chosen.insert(usage.table);
  last_in_turn_ = others->size() == kTablesInTurn ? others->back().table : "";
  if (last_in_turn_.empty()) {
    std::erase_if(tables_,
                  [&](const auto& table) { return !stores_.presence.MayHaveFilesOf(table.first); });
  }
  return chosen;
}

void Survey::Run(Reach reach) {
  const MutexLock lock(mutex_);
  if (source_ == nullptr) return;
  for (const std::string& name : ChooseTables(reach)) {
    if (!tables_.contains(name)) tables_.emplace(name, Table{{stores_, name}, {}});
    Table& table = tables_.at(name);
    if (reach == Reach::kAll) table.survey.DoubtAll();
    if (Clock::now() < table.retry_at) continue;
    const Status status = table.survey.CatchUp(*source_);
    if (status.ok() || status.error().code == Code::kNotFound) continue;
    table.retry_at = After(kRetryWait);
    spdlog::info("can't tell what of {} is dead: {}", name, status.error().message);
  }
}

void Survey::RunBriefly() {
  std::unique_ptr<BackgroundJob>
      last;  // It is awaited after the lock is free, since it takes that.
  const MutexLock lock(job_mutex_);
  if (!job_due_) {
    job_due_ = After(brief_wait_);
    last = std::move(job_);
    job_ = std::make_unique<BackgroundJob>([this](const std::stop_token&) {
      Run(Reach::kNews);
      const MutexLock ending(job_mutex_);
      job_due_.reset();
      job_ended_.notify_all();
    });
  }
  const Deadline due = *job_due_;
  job_ended_.wait_until(job_mutex_, due,
                        [&]() LACUNA_REQUIRES(job_mutex_) { return job_due_ != due; });
}

}  // namespace lacuna::mirror
