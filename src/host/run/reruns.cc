#include "host/run/reruns.h"

#include <algorithm>
#include <array>
#include <limits>

namespace lacuna::host {
namespace {

// From a query's start. It covers an origin's restart.
constexpr Duration kHolderPatience = std::chrono::seconds(15);
constexpr Duration kHolderPauseFirst = std::chrono::milliseconds(250);
constexpr Duration kHolderPauseMax = std::chrono::seconds(2);
constexpr int kOvertakenRunsMax = 4;
// Runs of these lengths would end within kLongHold and kLastHold.
constexpr Duration kQuickRunMax = std::chrono::seconds(4);
constexpr Duration kLastRunMax = std::chrono::seconds(16);
// A table that gains only so many versions during a run may gain none during the next.
constexpr uint64_t kFewVersions = 2;
// For a rule whose condition can't hold for ever.
constexpr int kEndsByItself = std::numeric_limits<int>::max();

bool GuessedWrong(const Failure& failure) { return failure.guess_wrong; }

bool Redefined(const Failure& failure) { return failure.other_definitions; }

bool LostWorker(const Failure& failure) { return failure.error.reason == Reason::kWorkerLost; }

// An earlier query may have done the harm.
bool CrashedUsedWorker(const Failure& failure) {
  return failure.error.reason == Reason::kEngineCrashed && failure.worker_was_used;
}

bool SpillDamaged(const Failure& failure) { return failure.error.reason == Reason::kSpoolDamaged; }

// Its own fills may have had the room that it lacked.
bool LackedRoom(const Failure& failure) {
  const bool lacked = failure.error.reason == Reason::kOverBudget ||
                      (failure.error.reason == Reason::kOutOfMemory && failure.spill_refused);
  return lacked && failure.series_would_be_smaller;
}

bool CrowdedOut(const Failure& failure) {
  return failure.error.reason == Reason::kOutOfMemory && failure.worker_crowded;
}

// Its versions did not go together, or have gone.
bool Overtaken(const Failure& failure) {
  return failure.error.code == Code::kStale && failure.versions_behind == 0 &&
         (failure.error.reason == Reason::kOvertaken || failure.latest_expired);
}

// Each run that meets further tables is nearer to asking for them all at once.
bool OvertakenWithMoreTables(const Failure& failure) {
  return Overtaken(failure) && failure.met_more_tables;
}

bool JoinLacking(const Failure& failure) {
  return failure.has_other_sides && (failure.error.reason == Reason::kOriginsUnreachable ||
                                     failure.error.reason == Reason::kFetchLimit);
}

bool HoldersDown(const Failure& failure) {
  return failure.error.reason == Reason::kHoldersDown && failure.query_age < kHolderPatience;
}

struct Rule {
  bool (*applies)(const Failure&);
  Step step;
  int times_max;  // For one query.
};

// The first rule that applies, and is not used up, gives the next step.
constexpr std::array kRules = {
    // Each name that the SQL computes, as in query_table(?), may take one.
    Rule{Redefined, Step::kRedefined, 16},
    // A head check corrects a guess at most twice, and each other rule makes at most one check.
    Rule{GuessedWrong, Step::kCorrectGuess, kEndsByItself},
    Rule{LostWorker, Step::kNewWorker, 3},
    Rule{CrashedUsedWorker, Step::kNewWorker, 1},
    Rule{SpillDamaged, Step::kNewWorker, 2},
    Rule{LackedRoom, Step::kSeries, 1},
    Rule{CrowdedOut, Step::kAlone, 2},
    Rule{CrowdedOut, Step::kPatient, 2},
    Rule{OvertakenWithMoreTables, Step::kAskAgain, kEndsByItself},
    Rule{Overtaken, Step::kAskAgain, 4},
    Rule{HoldersDown, Step::kAfterPause, kEndsByItself},
    Rule{JoinLacking, Step::kOtherSides, kEndsByItself},
};
using TimesUsed = std::array<int, kRules.size()>;

std::optional<Step> NextStep(const Failure& failure, TimesUsed& used) {
  if (failure.answering) return std::nullopt;
  for (size_t i = 0; i < kRules.size(); ++i) {
    if (!kRules[i].applies(failure) || used[i] == kRules[i].times_max) continue;
    ++used[i];
    return kRules[i].step;
  }
  return std::nullopt;
}

// The steps of a query that newer answers overtake. It goes on only while it can hope to get
// through.
class Chase {
 public:
  std::optional<Step> NextStep(const Failure& failure) {
    const bool shorter = failure.run_time < std::exchange(run_time_, failure.run_time);
    if (++runs_ == kOvertakenRunsMax) return std::nullopt;
    // A merge takes its rows' partials away, so a query that catches up may have a longer run.
    if (runs_ > 1 && failure.has_partials && (shorter || failure.run_time <= kLastRunMax)) {
      return runs_ + 1 == kOvertakenRunsMax ? Step::kHoldLast : Step::kHoldLong;
    }
    if (failure.run_time <= kQuickRunMax) return Step::kHoldLong;
    // The first run may have been slow only for lack of chunks or partials.
    if (runs_ == 1 || failure.versions_behind <= kFewVersions) return Step::kHoldBriefly;
    return std::nullopt;
  }

 private:
  int runs_ = 0;
  Duration run_time_{};
};

}  // namespace

Status RunUntilSettled(const Rerunnable& query) {
  TimesUsed used{};
  Chase chase;
  Duration pause = kHolderPauseFirst;
  for (Step step = Step::kFirst;;) {
    const std::optional<Failure> failure = query.run(step);
    if (!failure) return {};
    std::optional<Step> next = NextStep(*failure, used);
    if (!next && failure->versions_behind > 0 && failure->error.reason == Reason::kOvertaken) {
      next = chase.NextStep(*failure);
    }
    if (!next) return failure->error;
    step = *next;
    if (step != Step::kAfterPause) continue;
    if (!query.wait(pause)) return failure->error;
    pause = std::min(2 * pause, kHolderPauseMax);
  }
}

}  // namespace lacuna::host
