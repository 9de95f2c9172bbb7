#include "origin/repair/schedule.h"

#include <gtest/gtest.h>

#include <algorithm>
#include <random>

namespace lacuna::origin {
namespace {

using namespace std::chrono_literals;
using Job = RepairSchedule::Job;
using Outcome = RepairSchedule::Outcome;
using Verdict = RepairSchedule::Verdict;

RepairSchedule::Copy FileNumbered(size_t number) {
  return {"ticks", {BlobKind::kFile, Sha256(std::to_string(number))}};
}

class ScheduleTest : public testing::Test {
 protected:
  ScheduleTest() {
    schedule_.Describe("near", {.up = true, .well = true, .near = true});
    schedule_.Describe("far", {.up = true, .well = true});
    schedule_.Describe("farther", {.up = true, .well = true});
  }

  void Add(size_t number, std::vector<std::string> holders, size_t copies = 2) {
    schedule_.Add(FileNumbered(number), {{.copies = copies, .spread = true}, std::move(holders)});
  }

  std::vector<Job> StartAll() {
    std::vector<Job> jobs;
    while (std::optional<Job> job = schedule_.Next(now_)) jobs.push_back(*std::move(job));
    return jobs;
  }

  void Finish(const Job& job, const Outcome& outcome) {
    schedule_.Finish(job, std::vector(job.items.size(), outcome), now_);
  }

  static Outcome Sized(size_t pieces, uint64_t bytes) {
    return {Verdict::kSized, pieces * bytes, std::vector(pieces, bytes)};
  }

  const RepairSchedule::Limits limits_;
  RepairSchedule schedule_{limits_};
  Deadline now_;
};

TEST_F(ScheduleTest, ALargeFileComesInPiecesFromAllItsHoldersAtOnce) {
  Add(1, {"far", "farther"});
  Finish(StartAll().at(0), Sized(100, limits_.job_bytes));
  const std::vector<Job> jobs = StartAll();
  EXPECT_EQ(jobs.size(), limits_.far_jobs);
  EXPECT_EQ(std::ranges::count(jobs, "far", &Job::source), limits_.far_jobs / 2);
  EXPECT_EQ(schedule_.bytes_left(), 100 * limits_.job_bytes);
}

TEST_F(ScheduleTest, SmallFilesShareTheirRequests) {
  for (size_t number = 0; number < 10'000; ++number) Add(number, {"far", "farther"});
  size_t requests = 0;
  size_t round_trips = 0;
  for (; !schedule_.idle(); ++round_trips) {
    for (const Job& job : StartAll()) {
      Finish(job, job.kind == Job::Kind::kMetadata ? Sized(1, 100) : Outcome{Verdict::kStored});
      ++requests;
    }
  }
  EXPECT_EQ(schedule_.TakeEnded().size(), 10'000);
  EXPECT_LT(requests, 400);
  EXPECT_LT(round_trips, 16);
}

TEST_F(ScheduleTest, AFileWithOneCopyOvertakesThoseThatHaveBegun) {
  Add(1, {"near"});
  Finish(StartAll().at(0), Sized(100, limits_.job_bytes));
  const std::vector<Job> jobs = StartAll();
  Add(2, {"near"}, /*copies=*/1);
  Finish(jobs.at(0), {Verdict::kReceived});
  const Job next = StartAll().at(0);
  EXPECT_EQ(next.items.at(0).blob, FileNumbered(2).second);
  Finish(next, Sized(1, 100));
  EXPECT_EQ(StartAll().at(0).items.at(0).blob, FileNumbered(2).second);
}

TEST_F(ScheduleTest, ItWaitsForANearHolderAndLeavesItOnlyOnceItHasFailed) {
  Add(1, {"far", "near"});
  Finish(StartAll().at(0), Sized(100, limits_.job_bytes));
  const std::vector<Job> jobs = StartAll();
  EXPECT_EQ(jobs.size(), limits_.near_jobs);
  EXPECT_EQ(std::ranges::count(jobs, "near", &Job::source), jobs.size());
  Finish(jobs.at(0), {Verdict::kBusy});
  EXPECT_TRUE(StartAll().empty());
  now_ += 2s;
  Finish(StartAll().at(0), {Verdict::kRefused});
  const Job again = StartAll().at(0);
  EXPECT_EQ(again.source, "far");
  EXPECT_EQ(again.items.at(0).piece, jobs.at(0).items.at(0).piece);
}

TEST_F(ScheduleTest, OnlyAFileThatIsShortOfCopiesGoesRoundASlowNearHolder) {
  schedule_.Describe("near", {.up = true, .well = false, .near = true});
  Add(1, {"far", "near"}, /*copies=*/3);
  EXPECT_EQ(StartAll().at(0).source, "near");
  Add(2, {"far", "near"});
  EXPECT_EQ(StartAll().at(0).source, "far");
}

TEST_F(ScheduleTest, AFailureOfItsOwnStopsItUntilItIsResumed) {
  Add(1, {"near"});
  const Job job = StartAll().at(0);
  Add(2, {"near"});
  Finish(job, {Verdict::kFailedHere});
  EXPECT_TRUE(StartAll().empty() && schedule_.idle());
  schedule_.Resume();
  EXPECT_EQ(StartAll().size(), 1);
}

TEST(ScheduleLimits, FitALowRateAndFewDescriptors) {
  EXPECT_EQ(RepairSchedule::Limits::For(1000, 1 << 20).jobs, 1);
  for (const size_t descriptors : {1, 16, 256, 4096}) {
    const auto limits = RepairSchedule::Limits::For({}, descriptors);
    EXPECT_LE(limits.jobs * limits.job_blobs, descriptors);
  }
}

// Sources fail and come back, and blobs are withdrawn and added again, in any order.
TEST_F(ScheduleTest, UnderAnyFaultsEachPieceHasOneJobAndEachBlobEnds) {
  std::mt19937_64 random(1);  // NOLINT(cert-msc32-c,cert-msc51-cpp): a failure must repeat
  const std::vector<std::string> sources = {"near", "far", "farther"};
  std::vector<Job> running;
  std::set<BlobId> wanted;
  std::set<std::pair<BlobId, uint32_t>> taken;  // Pieces that a job has, or that have come.
  std::map<BlobId, size_t> pieces_left;
  const auto outcome_of = [&](const Job& job, const Job::Item& item) -> Outcome {
    if (job.kind == Job::Kind::kSalvage)
      return {random() % 2 == 0 ? Verdict::kStored : Verdict::kUnsupplied};
    if (random() % 5 == 0) {
      if (job.kind == Job::Kind::kPieces) taken.erase({item.blob, item.piece});
      if (job.kind == Job::Kind::kPieces && random() % 3 == 0) return {Verdict::kDamaged};
      return {random() % 2 == 0 ? Verdict::kRefused : Verdict::kBusy};
    }
    if (job.kind == Job::Kind::kMetadata) {
      EXPECT_TRUE(pieces_left.emplace(item.blob, 1 + (random() % 5)).second);
      return Sized(pieces_left[item.blob], random() % limits_.job_bytes);
    }
    if (--pieces_left.at(item.blob) > 0) return {Verdict::kReceived};
    return {random() % 5 == 0 ? Verdict::kUnsound : Verdict::kStored};
  };
  for (int step = 0; step < 30'000 || !schedule_.idle(); ++step) {
    ASSERT_LT(step, 100'000);
    now_ += 100ms;
    const size_t number = random() % 300;
    const std::string& source = sources[random() % 3];
    if (const uint64_t event = step < 30'000 ? random() % 10 : 9; event < 2) {
      Add(number, {source, sources[random() % 3]}, 1 + (random() % 3));
      wanted.insert(FileNumbered(number).second);
    } else if (event == 2) {
      schedule_.Withdraw(FileNumbered(number));
    } else if (event == 3) {
      schedule_.Describe(source, {random() % 8 != 0, random() % 2 == 0, source == "near"});
    } else if (!running.empty()) {
      std::swap(running[random() % running.size()], running.back());
      std::vector<Outcome> outcomes;
      for (const Job::Item& item : running.back().items)
        outcomes.push_back(outcome_of(running.back(), item));
      schedule_.Finish(running.back(), outcomes, now_);
      running.pop_back();
    }
    for (const auto& [copy, verdict] : schedule_.TakeEnded()) {
      ASSERT_EQ(wanted.erase(copy.second), 1);
      pieces_left.erase(copy.second);
      std::erase_if(taken, [&](const auto& piece) { return piece.first == copy.second; });
    }
    for (const Job& job : StartAll()) {
      for (const Job::Item& item : job.items) {
        ASSERT_TRUE(job.kind != Job::Kind::kPieces || taken.emplace(item.blob, item.piece).second);
      }
      running.push_back(job);
    }
  }
  EXPECT_TRUE(wanted.empty() && running.empty());
  EXPECT_EQ(schedule_.bytes_left(), 0);
}

}  // namespace
}  // namespace lacuna::origin
