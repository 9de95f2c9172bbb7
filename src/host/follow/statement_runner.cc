#include "host/follow/statement_runner.h"

#include <algorithm>
#include <atomic>

#include "base/executor.h"

namespace lacuna::host::follow {
namespace {

constexpr Duration kRetryPause = std::chrono::seconds(30);
// Statements go one at a time, but the next waits no longer than this for its turn.
constexpr Duration kTurnMax = std::chrono::milliseconds(500);
// Each takes the place of a query. If another waits, the oldest is stopped once it has had so long.
constexpr size_t kRunsMax = 8;
constexpr Duration kCrowdedRunMax = std::chrono::minutes(1);
// A run that passes over what it has claimed is brief, and rests the least. That of a top-N or of a
// large join grows with the day, and so does its rest. Meanwhile a live table's follower fetches of
// each new file what the last run read of the newest.
constexpr int kLiveRestPerRun = 100;
constexpr Duration kLiveRestMin = std::chrono::seconds(8);
constexpr Duration kLiveRestMax = std::chrono::minutes(5);

}  // namespace

struct StatementRunner::Run {
  Statement statement;
  Deadline started_at = Clock::now();
  std::stop_source stop;
  Status status;  // Its thread's own until `ended`.
  std::atomic<bool> ended = false;
  std::optional<BackgroundJob> job;
};

StatementRunner::StatementRunner(const Notices& notices, Fetch fetch, std::function<void()> on_end)
    : notices_(notices), fetch_(std::move(fetch)), on_end_(std::move(on_end)) {}

StatementRunner::~StatementRunner() {
  for (const auto& run : runs_) run->stop.request_stop();
}

void StatementRunner::Adopt(const std::vector<Statement>& statements) {
  followed_.clear();
  for (const Statement& statement : statements) followed_.push_back({.statement = statement});
  for (const auto& run : runs_) {
    if (std::ranges::count(statements, run->statement) == 0) run->stop.request_stop();
  }
}

std::map<StatementKey, Status> StatementRunner::TakeEnded() {
  std::map<StatementKey, Status> outcomes;
  std::erase_if(runs_, [&](const std::unique_ptr<Run>& run) {
    if (!run->ended) return false;
    const auto followed = std::ranges::find(followed_, run->statement, &Followed::statement);
    if (followed == followed_.end()) return true;
    followed->rested_at = After(
        std::clamp(kLiveRestPerRun * (Clock::now() - run->started_at), kLiveRestMin, kLiveRestMax));
    Status& outcome = outcomes[KeyOf(run->statement)] = run->status;
    if (outcome.ok()) return true;
    followed->retry_at = After(kRetryPause);
    if (run->stop.stop_requested()) {
      outcome = Fail(Code::kCancelled, Reason::kCancelled,
                     "it was stopped to let other followed queries run; make it quicker");
    }
    return true;
  });
  return outcomes;
}

Deadline StatementRunner::Step() {
  // Whichever has waited longest goes first, so frequent publishes starve none.
  std::ranges::stable_sort(followed_, {}, &Followed::started_at);
  Deadline next = Deadline::max();
  for (Followed& followed : followed_) {
    const auto is_its = [&](const auto& run) { return run->statement == followed.statement; };
    if (std::ranges::any_of(runs_, is_its)) continue;
    if (const Deadline due_at = DueAt(followed); due_at > Clock::now()) {
      next = std::min(next, due_at);
    } else if (const Deadline room_at = MakeRoom(); room_at > Clock::now()) {
      return std::min(next, room_at);
    } else {
      Start(followed);
    }
  }
  return next;
}

Deadline StatementRunner::DueAt(const Followed& followed) const {
  if (followed.heads.empty()) return {};
  Deadline due_at = followed.retry_at;
  for (size_t i = 0; i < followed.heads.size(); ++i) {
    const std::string& table = followed.statement.tables[i];
    if (notices_.PacedHead(table) == followed.heads[i]) continue;
    due_at = std::min(due_at, notices_.IsLive(table) ? followed.rested_at : Deadline());
  }
  return due_at;
}

// Returns when another run may start.
Deadline StatementRunner::MakeRoom() {
  if (runs_.empty()) return {};
  if (runs_.size() < kRunsMax) return runs_.back()->started_at + kTurnMax;
  const Deadline stop_at = runs_.front()->started_at + kCrowdedRunMax;
  if (Clock::now() < stop_at) return stop_at;
  runs_.front()->stop.request_stop();
  return Deadline::max();
}

void StatementRunner::Start(Followed& followed) {
  Run& run = *runs_.emplace_back(std::make_unique<Run>(followed.statement));
  followed.heads.clear();
  for (const std::string& name : followed.statement.tables)
    followed.heads.push_back(notices_.PacedHead(name));
  followed.started_at = run.started_at;
  followed.retry_at = Deadline::max();
  run.job.emplace([this, &run](const std::stop_token&) {
    run.status = fetch_(run.statement, run.stop.get_token());
    run.ended = true;
    on_end_();
  });
}

}  // namespace lacuna::host::follow
