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

}  // namespace
}  // namespace lacuna::mirror
