#include "mirror/store/presence.h"

#include <gtest/gtest.h>

#include "base/result_testing.h"
#include "base/scratch_testing.h"

namespace lacuna::mirror {
namespace {

constexpr uint64_t kMiB = uint64_t{1} << 20U;

TEST(PresenceTest, ShrinkCopiesADatabaseOnlyIfItsRowsFitIn64MiB) {
  const ScratchDirectory scratch;
  const Path path = scratch.path() / "presence.db";
  const auto presence = Presence::Open(PosixFileSystem(), path).value();
  const auto shrunk_to = [&](uint64_t keep_bytes) {
    EXPECT_OK(presence->TrimPages(keep_bytes, [](const Digest&) { return false; }));
    EXPECT_OK(presence->Shrink());
    return PosixFileSystem().Stat(path)->size;
  };
  Update update;
  for (int page = 0; page < 140; ++page) {
    update.pages.push_back(
        {.name = {"ticks", Sha256(std::to_string(page))}, .bytes = std::string(kMiB, 'x')});
  }
  ASSERT_OK(presence->Write(update));
  EXPECT_GE(shrunk_to(66 * kMiB), 140 * kMiB);
  EXPECT_LE(shrunk_to(62 * kMiB), 64 * kMiB);
}

class PlacesTest : public ::testing::Test {
 protected:
  static Digest HashOf(uint32_t index) { return Sha256(std::to_string(index)); }

  void Change(uint32_t first, uint32_t count, bool held) {
    Update update{.files = {{.key = 1, .name = {"ticks"}, .held = {1, 1}}}};
    for (uint32_t index = first; index < first + count; ++index)
      update.places.push_back({HashOf(index).Prefix(), 1, index, held});
    presence_->MakeRoomForPlaces(count);
    ASSERT_OK(presence_->Write(update));
    presence_->ShowPlaces(update);
  }
  size_t Found(uint32_t first, uint32_t count) {
    std::vector<Digest> hashes;
    for (uint32_t index = first; index < first + count; ++index) hashes.push_back(HashOf(index));
    return std::ranges::count(presence_->FindPlaces(hashes).value(), 1, &std::vector<Place>::size);
  }
  int64_t Rows(const std::string& table) {
    int64_t rows = 0;
    EXPECT_OK(Database::OpenReader(PosixFileSystem(), path_)
                  .value()
                  ->Query("SELECT count(*) FROM " + table,
                          [&](const SqlRow& row) { rows = row.Int(0); }));
    return rows;
  }

  const ScratchDirectory scratch_;
  const Path path_ = scratch_.path() / "presence.db";
  std::unique_ptr<Presence> presence_ = Presence::Open(PosixFileSystem(), path_).value();
};

TEST_F(PlacesTest, ASmallWriteIndexesNothingOfALargeOneAndALargeWriteOnlyAsMuchAsItAdds) {
  Change(0, 600'000, true);
  Change(600'000, 100, true);
  EXPECT_EQ(Rows("places"), 0);
  Change(600'100, 8192, true);
  EXPECT_EQ(Rows("places"), 8192);
  EXPECT_EQ(Found(599'000, 9292), 9292);
}

TEST_F(PlacesTest, TheLastChangeCountsWhereverIndexingStopsAndAfterARestart) {
  Change(0, 20'000, true);
  ASSERT_OK(presence_->IndexPlaces([](Duration) { return false; }));
  ASSERT_GT(Rows("places"), 0);
  Change(0, 10'000, false);
  Change(0, 1000, true);
  const auto check = [&] {
    EXPECT_EQ(Found(0, 1000), 1000);
    EXPECT_EQ(Found(1000, 9000), 0);
    EXPECT_EQ(Found(10'000, 10'000), 10'000);
  };
  check();
  ASSERT_OK(presence_->IndexPlaces([](Duration) { return false; }));
  check();
  presence_.reset();
  presence_ = Presence::Open(PosixFileSystem(), path_).value();
  check();
  ASSERT_OK(presence_->IndexPlaces());
  check();
  EXPECT_EQ(Rows("places"), 11'000);
  EXPECT_EQ(Rows("place_log"), 0);
}

}  // namespace
}  // namespace lacuna::mirror
