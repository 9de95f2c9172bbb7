#include "host/run/reruns.h"

#include <gtest/gtest.h>

#include <vector>

namespace lacuna::host {
namespace {

using namespace std::chrono_literals;
using Steps = std::vector<Step>;
using enum Step;

// Fails each run as its script says, and succeeds once that is used up.
struct FakeWorker {
  std::vector<Failure> script;
  bool cancelled = false;
  Steps steps = {};
  std::vector<Duration> pauses = {};

  Status Run() {
    const auto run = [this](Step step) -> std::optional<Failure> {
      steps.push_back(step);
      if (steps.size() > script.size()) return std::nullopt;
      return script[steps.size() - 1];
    };
    const auto wait = [this](Duration pause) {
      pauses.push_back(pause);
      return !cancelled;
    };
    return RunUntilSettled({run, wait});
  }
};

Error Missing(Reason::Known reason) { return Fail(Code::kMissing, reason, "missing"); }
Error Overtaken() { return Fail(Code::kStale, Reason::kOvertaken, "overtaken"); }
Error Crashed() { return Fail(Code::kInvalid, Reason::kEngineCrashed, "crashed"); }

size_t RunsUntilRefused(const Failure& failure) {
  FakeWorker worker{std::vector(20, failure)};
  const Status status = worker.Run();
  EXPECT_TRUE(!status.ok() && status.error().message == failure.error.message);
  return worker.steps.size();
}

TEST(Reruns, AJoinTriesItsOtherSidesAndNoOtherVersion) {
  const Error offline = Missing(Reason::kOriginsUnreachable);
  FakeWorker worker{{{.error = offline, .has_other_sides = true}, {.error = offline}}};
  EXPECT_FALSE(worker.Run().ok());
  EXPECT_EQ(worker.steps, (Steps{kFirst, kOtherSides}));
}

TEST(Reruns, AQueryWhoseOwnFillsHadTheRoomRunsOnceAsASeries) {
  EXPECT_EQ(RunsUntilRefused({.error = Missing(Reason::kOverBudget)}), 1U);
  EXPECT_EQ(
      RunsUntilRefused({.error = Missing(Reason::kOverBudget), .series_would_be_smaller = true}),
      2U);
}

TEST(Reruns, EachFailureHasItsStep) {
  FakeWorker worker{{
      {.error = Overtaken(), .guess_wrong = true},
      {.error = Missing(Reason::kWorkerLost)},
      {.error = Crashed(), .worker_was_used = true},
      {.error = Missing(Reason::kOutOfMemory), .worker_crowded = true},
      {.error = Overtaken()},
      {.error = Fail(Code::kStale, Reason::kVersionExpired, "expired"), .latest_expired = true},
      {.error = Missing(Reason::kHoldersDown)},
  }};
  EXPECT_TRUE(worker.Run().ok());
  EXPECT_EQ(worker.steps, (Steps{kFirst, kCorrectGuess, kNewWorker, kNewWorker, kAlone, kAskAgain,
                                 kAskAgain, kAfterPause}));
}

TEST(Reruns, AFailureThatWouldRecurIsFinal) {
  EXPECT_EQ(RunsUntilRefused({Crashed()}), 1);
  EXPECT_EQ(RunsUntilRefused({Missing(Reason::kOutOfMemory)}), 1);
  EXPECT_EQ(RunsUntilRefused({Missing(Reason::kNotHere)}), 1);
  EXPECT_EQ(RunsUntilRefused({Fail(Code::kStale, Reason::kVersionExpired, "expired")}), 1);
  EXPECT_EQ(RunsUntilRefused({.error = Missing(Reason::kHoldersDown), .query_age = 15s}), 1);
}

TEST(Reruns, NothingRunsAgainOnceTheAnswerHasBegun) {
  EXPECT_EQ(RunsUntilRefused({.error = Missing(Reason::kWorkerLost), .answering = true}), 1);
  EXPECT_EQ(RunsUntilRefused({.error = Overtaken(), .answering = true}), 1);
  EXPECT_EQ(RunsUntilRefused({.error = Missing(Reason::kHoldersDown), .answering = true}), 1);
}

TEST(Reruns, RepeatedFailuresEnd) {
  EXPECT_EQ(RunsUntilRefused({Missing(Reason::kWorkerLost)}), 4);
  EXPECT_EQ(RunsUntilRefused({.error = Crashed(), .worker_was_used = true}), 2);
  EXPECT_EQ(RunsUntilRefused({Overtaken()}), 5);
}

Failure Passed(Duration run_time, uint64_t versions_behind = 100) {
  return {.error = Overtaken(), .run_time = run_time, .versions_behind = versions_behind};
}

TEST(Reruns, AnOvertakenQueryGoesOnOnlyWhileItMayGetThrough) {
  EXPECT_EQ(RunsUntilRefused(Passed(60s)), 2);
  EXPECT_EQ(RunsUntilRefused(Passed(60s, 1)), 4);
  EXPECT_EQ(RunsUntilRefused(Passed(1s)), 4);

  FakeWorker catching_up{{Passed(600s), Passed(30s), Passed(6s)}};
  for (Failure& failure : catching_up.script) failure.has_partials = true;
  EXPECT_TRUE(catching_up.Run().ok());
  EXPECT_EQ(catching_up.steps, (Steps{kFirst, kHoldBriefly, kHoldLong, kHoldLast}));
}

TEST(Reruns, AQueryThatIsCrowdedOutAgainAndAgainWaitsForTheCrowdToEnd) {
  FakeWorker worker{
      std::vector<Failure>(20, {.error = Missing(Reason::kOutOfMemory), .worker_crowded = true})};
  EXPECT_FALSE(worker.Run().ok());
  EXPECT_EQ(worker.steps, (Steps{kFirst, kAlone, kAlone, kPatient, kPatient}));
}

TEST(Reruns, GuessesAndNewTablesDoNotCountAsBeingOvertaken) {
  FakeWorker worker;
  for (int i = 0; i < 4; ++i) {
    worker.script.push_back({.error = Overtaken(), .guess_wrong = true});
    worker.script.push_back({.error = Overtaken(), .met_more_tables = true});
    worker.script.push_back({.error = Overtaken()});
  }
  EXPECT_TRUE(worker.Run().ok());
}

TEST(Reruns, PausesGrowAndACancelEndsThem) {
  FakeWorker worker{std::vector(5, Failure{Missing(Reason::kHoldersDown)})};
  EXPECT_TRUE(worker.Run().ok());
  EXPECT_EQ(worker.pauses, (std::vector<Duration>{250ms, 500ms, 1s, 2s, 2s}));

  FakeWorker cancelled{worker.script, true};
  EXPECT_FALSE(cancelled.Run().ok());
  EXPECT_EQ(cancelled.steps, Steps{kFirst});
}

}  // namespace
}  // namespace lacuna::host
