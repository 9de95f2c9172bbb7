#include <gtest/gtest.h>

#include <atomic>
#include <latch>
#include <thread>
#include <vector>

#include "base/bytes.h"
#include "base/lru_map.h"
#include "base/parallel.h"
#include "base/result_testing.h"
#include "base/scratch_testing.h"
#include "base/sqlite.h"
#include "base/text.h"
#include "base/thread_pool.h"

namespace lacuna {
namespace {

using namespace std::chrono_literals;

TEST(Hash, MatchesTheStandardAndItsStreamedForm) {
  EXPECT_EQ(Sha256("abc").Hex(),
            "ba7816bf8f01cfea414140de5dae2223b00361a396177a9cb410ff61f20015ad");
  FastHashStream stream;
  stream.Update("ab");
  stream.Update("c");
  EXPECT_EQ(stream.Finish(), FastHash("abc"));
  EXPECT_EQ(Digest::FromHex(Sha256("x").Hex()), Sha256("x"));
  EXPECT_FALSE(Digest::FromHex("ab"));
}

TEST(LruMap, ForgetsTheLeastRecentlyUsedByWeight) {
  LruMap<char, int> map(10);
  map.Put('a', 1, 4);
  map.Put('b', 2, 4);
  EXPECT_EQ(*map.Find('a'), 1);
  map.Put('c', 3, 4);
  EXPECT_EQ(map.Find('b'), nullptr);

  map.Put('c', 4, 6);
  EXPECT_TRUE(map.Contains('a')) << "the weight that was replaced no longer counts";
  EXPECT_EQ(*map.Find('c'), 4);

  map.Put('d', 5, 11);
  EXPECT_TRUE(map.values().empty());
}

TEST(LruMap, ForgetsWhatHasGoneUnusedHoweverMuchRoomItHas) {
  static Deadline now;
  LruMap<int, int, +[] { return now; }> map(1000, std::chrono::seconds(10));
  for (int second = 0; second <= 100; ++second) {
    now += std::chrono::seconds(1);
    map.Put(second, second, 1);
    ASSERT_NE(map.Find(0), nullptr);
  }
  EXPECT_EQ(std::ranges::distance(map.values()), 12);
  EXPECT_TRUE(map.Contains(90));
  EXPECT_FALSE(map.Contains(89));
}

TEST(ThreadPool, RunsAsManyJobsAtOnceAsItHasThreads) {
  std::latch all_running(5);
  ThreadPool pool(4);
  for (int i = 0; i < 4; ++i) pool.Run([&] { all_running.arrive_and_wait(); });
  all_running.arrive_and_wait();
}

TEST(ThreadPool, StopWaitsForStartedJobsAndRunsNoLaterOnes) {
  std::vector<int> ran;
  std::latch last_started(1);
  ThreadPool pool(1);
  pool.Run([&] { ran.push_back(1); });
  pool.Run([&] {
    last_started.count_down();
    std::this_thread::sleep_for(20ms);
    ran.push_back(2);
  });
  last_started.wait();
  pool.Stop();
  pool.Run([&] { ran.push_back(3); });
  EXPECT_EQ(ran, (std::vector{1, 2}));
}

TEST(Bytes, EveryTruncationIsNoticed) {
  ByteWriter writer;
  writer.Varint(UINT64_MAX);
  writer.String("chunk");
  writer.U32(7);
  for (size_t size = 0; size <= writer.size(); ++size) {
    ByteReader reader(writer.view().substr(0, size));
    const bool same =
        reader.Varint() == UINT64_MAX && reader.String() == "chunk" && reader.U32() == 7;
    EXPECT_EQ(same, size == writer.size());
    EXPECT_EQ(reader.done(), same);
  }
}

TEST(Bytes, Base64RoundTripsAndRejectsOtherText) {
  for (const std::string bytes : {"", "a", "ab", "abc", "\xff\xfe"}) {
    EXPECT_EQ(Base64Decode(Base64Encode(bytes)), bytes);
  }
  EXPECT_FALSE(Base64Decode("ab!d"));
  EXPECT_FALSE(Base64Decode("abc"));
}

TEST(Text, ReadsSizesAndTimesAsPeopleTypeThem) {
  EXPECT_EQ(*ParseSize("500G"), 500'000'000'000U);
  EXPECT_EQ(*ParseSize(" 1.5 TiB"), 3ULL << 39U);
  EXPECT_EQ(*ParseSize("4096"), 4096U);
  EXPECT_EQ(*ParseDuration("1h30m"), 90min);
  EXPECT_EQ(*ParseDuration("7 Days"), 168h);
  EXPECT_EQ(*ParseDuration("250ms"), 250ms);
  EXPECT_EQ(*ParseDuration("1H30M"), 90min);
  for (const char* months : {"1M", "6 M", "1M15d"}) EXPECT_FALSE(ParseDuration(months).ok());
  for (const char* bad : {"", "-1G", "1,5G", "1.2.3", "5 parsecs", "99999999P"}) {
    EXPECT_FALSE(ParseSize(bad).ok()) << bad;
    EXPECT_FALSE(ParseDuration(bad).ok()) << bad;
  }
  EXPECT_EQ(FormatSize(999'600), "1 MB");
}

TEST(Text, SuggestsOnlyNearNames) {
  const std::vector<std::string> names = {"quotes", "ticks"};
  EXPECT_EQ(DidYouMean("TIKCS", names), "; did you mean 'ticks'?");
  EXPECT_EQ(DidYouMean("inventory", names), "");
}

TEST(Text, TerminalEscapesStayText) {
  EXPECT_EQ(Printable("é\x1b[2J\n\xff\xc2\x9b"), "é\\x1b[2J\\n\\xff\\xc2\\x9b");
}

TEST(File, AReadPastTheEndIsAnErrorAndALockIsExclusive) {
  const ScratchDirectory scratch;
  const Path path = scratch.path() / "a/b/file";
  ASSERT_OK(PosixFileSystem().MakeDirectories(path.parent_path()));
  ASSERT_OK(PosixFileSystem().WriteFile(path, "12345"));
  const auto file = *PosixFileSystem().Open(path, OpenMode::kWrite);
  EXPECT_EQ(*file->ReadString(1, 4), "2345");
  EXPECT_EQ(file->ReadString(1, 5).error().code, Code::kCorrupt);
  EXPECT_OK(file->Lock());
  EXPECT_EQ((*PosixFileSystem().Open(path, OpenMode::kRead))->Lock().error().code, Code::kConflict);
}

TEST(Database, AFailedTransactionLeavesNothingAndOtherFormatsAreRefused) {
  const ScratchDirectory scratch;
  const Path path = scratch.path() / "db";
  {
    const auto database =
        *Database::Open(PosixFileSystem(), path, 1, "CREATE TABLE t(k PRIMARY KEY)");
    ASSERT_OK(database->Run("INSERT INTO t VALUES (?)", "kept"));
    const Status status = database->Transaction([&]() -> Status {
      LACUNA_TRY(database->Run("INSERT INTO t VALUES (?)", "undone"));
      return database->Run("INSERT INTO t VALUES (?)", "kept");
    });
    EXPECT_EQ(status.error().code, Code::kConflict);
    std::string keys;
    ASSERT_OK(database->Query("SELECT k FROM t", [&](const SqlRow& row) { keys += row.Bytes(0); }));
    EXPECT_EQ(keys, "kept");
  }
  EXPECT_EQ(Database::Open(PosixFileSystem(), path, 2, "").error().reason, Reason::kUnknownFormat);
}

TEST(ParallelFor, RunsEveryTaskOnceAndReportsAnError) {
  std::atomic<size_t> sum = 0;
  EXPECT_OK(ParallelFor(100, 8, [&](size_t index) {
    sum += index;
    return Status();
  }));
  EXPECT_EQ(sum, 4950U);
  const auto fail_one = [](size_t index) -> Status {
    if (index == 3) return Fail(Code::kIo, Reason::Named("test"), "task {}", index);
    return {};
  };
  EXPECT_EQ(ParallelFor(100, 8, fail_one).error().message, "task 3");
}

}  // namespace
}  // namespace lacuna
