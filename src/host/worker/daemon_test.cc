#include "host/worker/daemon.h"

#include <gmock/gmock.h>
#include <gtest/gtest.h>

#include <array>
#include <memory>
#include <stop_token>
#include <utility>
#include <vector>

#include "host/worker/remote_fill.h"

namespace lacuna::host {
namespace {

using ::testing::ElementsAre;

// One thread plays both sides: it sends each of the daemon's replies before the worker's call.
class DaemonTest : public ::testing::Test {
 protected:
  // As the real daemon does, it gives the first fill of every job the number 1.
  std::unique_ptr<fill::Fill> StartFill(Daemon& daemon, uint64_t chunks_missing,
                                        const std::stop_token& stop = {}) {
    ByteWriter reply;
    WriteStatus({}, reply);
    reply.U64(1);
    reply.U64(chunks_missing);
    daemons_end_.Send(Kind::kReply, ++calls_, reply.view());
    return StartRemoteFill(daemon, chunks_, {}, stop).value();
  }

  // Ends the job, and returns the messages that the daemon takes to be that job's.
  std::vector<Kind> EndJob(Daemon& daemon) {
    daemon.EndJob("");
    std::vector<Kind> kinds;
    do {
      kinds.push_back(daemons_end_.Receive().value_or(Message{.kind = Kind::kDone}).kind);
    } while (kinds.back() != Kind::kDone);
    return kinds;
  }

  std::pair<net::Socket, net::Socket> ends_ = WorkerLink::MakePair().value();
  WorkerLink daemons_end_{std::move(ends_.first)};
  WorkerLink workers_end_{std::move(ends_.second)};
  DaemonLine line_{workers_end_};
  ChunkReader chunks_{"unused"};
  uint64_t calls_ = 0;
};

TEST_F(DaemonTest, FillThatOutlivesItsJobDoesNotDropTheNextJobsFill) {
  for (const uint64_t chunks_missing : {0, 3}) {
    Daemon daemon = line_.BeginJob();
    auto late = StartFill(daemon, chunks_missing);
    EXPECT_THAT(EndJob(daemon), ElementsAre(Kind::kStartFill, Kind::kDone));

    daemon = line_.BeginJob();
    auto own = StartFill(daemon, chunks_missing);
    late.reset();
    own.reset();
    EXPECT_THAT(EndJob(daemon), ElementsAre(Kind::kStartFill, Kind::kDropFill, Kind::kDone));
  }
}

TEST_F(DaemonTest, LateStopDoesNotAbandonTheNextJob) {
  std::stop_source stop;
  Daemon daemon = line_.BeginJob();
  const auto late = StartFill(daemon, 0, stop.get_token());
  EndJob(daemon);

  daemon = line_.BeginJob();
  stop.request_stop();
  EXPECT_THAT(EndJob(daemon), ElementsAre(Kind::kDone));
}

TEST_F(DaemonTest, NothingOfAnEndedJobIsSent) {
  Daemon ended = line_.BeginJob();
  EndJob(ended);
  Daemon between_jobs = line_.ForCurrentJob();
  const auto try_everything = [](Daemon& daemon) {
    const std::array<std::string_view, 2> parts = {"some ", "rows"};
    daemon.Note(Kind::kKeep, "");
    daemon.Note(Kind::kData, parts, 0);
    daemon.Tell(Kind::kAbandon);
    daemon.EndJob("");
    EXPECT_FALSE(daemon.Call(Kind::kIsVouched).ok());
    EXPECT_FALSE(daemon.AskForFile().ok());
  };
  try_everything(ended);
  try_everything(between_jobs);

  Daemon next = line_.BeginJob();
  try_everything(ended);
  try_everything(between_jobs);
  next.Note(Kind::kReused, "");
  EXPECT_THAT(EndJob(next), ElementsAre(Kind::kReused, Kind::kDone));
}

}  // namespace
}  // namespace lacuna::host
