// One query, from its request to its release, run again as reruns.h says.
#pragma once

#include <cstdint>
#include <functional>
#include <string>
#include <utility>
#include <vector>

#include "base/clock.h"
#include "base/result.h"
#include "host/define/choice.h"
#include "host/freshness/versions.h"
#include "host/run/activity.h"
#include "host/run/queries.h"
#include "host/run/query_source.h"
#include "host/run/reruns.h"
#include "host/run/session.h"
#include "query/engine.h"

namespace lacuna::host {

// What all of a query's attempts share.
struct Run {
  std::string_view call;  // as in "fetch"
  const Parts& parts;
  const QuerySpec& spec;
  const Asker& asker;
  bool will_pin = false;
  Duration silence{};  // as in Hindsight
};

// One run, on one set of versions and in at most one worker.
class Attempt {
 public:
  Attempt(const Run& run, Activity& activity, Hindsight& hindsight, DefinitionChoice& definitions,
          int number, WorkerPool::Turn turn, bool series);

  // The last two are needed only for Mode::kRun.
  Result<query::Outcome> Execute(query::Mode mode, const AnswerFormat& format = {},
                                 const AnswerPath* answer = nullptr);
  // In place of Execute: see Mode::kCheck.
  Result<query::Outcome> Check(std::vector<query::Definition> definitions);
  // After Execute, or before its answer: as DefinitionChoice::Confirm.
  Result<std::string> ConfirmDefinitions();
  // After that: as DefinitionChoice::DroppedTables.
  std::vector<format::Token> DroppedTables() const {
    return definitions_.DroppedTables(definitions_used_);
  }
  // Makes what was used durable, then releases the latest versions. Returns their sequence
  // numbers. No byte of an answer may leave before it succeeds.
  Result<Json> Release();
  // As in Versions.
  Result<std::vector<Pinned>> FindNewer();
  Status MoveOn();
  Json Stats(uint64_t rows) const;
  // Waits for its head check, since what went wrong on a guess counts only if that was right.
  Failure Diagnose(Error error);

  Versions& versions() { return versions_; }
  // The kept results that the query has read, and the lost ones that it may have meant.
  KeptByName KeptOfAnswer() const;
  Activity& activity() { return activity_; }
  QuerySource& source() { return source_; }

 private:
  Result<WorkerPool::Loan> AwaitWorker();
  Result<query::Outcome> RunJob(Job job, const AnswerPath* answer);

  const Run& run_;
  Activity& activity_;
  const Hindsight& hindsight_;
  DefinitionChoice& definitions_;
  DefinitionChoice::Used definitions_used_;
  KeptByName kept_;
  std::set<std::string> kept_read_;
  const int number_;
  const WorkerPool::Turn turn_;
  const size_t fills_before_;
  Clock::time_point began_ = Clock::now();  // once it had a worker
  Versions versions_;
  QuerySource source_;
  bool worker_was_used_ = false;
  bool worker_crowded_ = false;
  bool spill_refused_ = false;
  bool may_use_series_ = false;
};

using AttemptTask = std::function<Result<Json>(Attempt&)>;

// Lists and counts one query, and calls `task` until it succeeds or fails for good.
// Whatever keeps the host from having or keeping bytes comes back as a
// refusal.
Result<Json> RunAttempts(const Run& run, const AttemptTask& task);

}  // namespace lacuna::host
