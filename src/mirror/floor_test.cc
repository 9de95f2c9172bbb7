#include "mirror/floor.h"

#include <gtest/gtest.h>

#include <filesystem>

#include "base/bytes.h"
#include "base/result_testing.h"
#include "base/scratch_testing.h"

namespace lacuna::mirror {
namespace {

Head At(const std::string& table, uint64_t number) {
  return {.token = {table, number, Sha256(std::to_string(number))}, .uuid = "uuid"};
}

class FloorTest : public ::testing::Test {
 protected:
  FloorTest() { Restart(); }

  void Restart() {
    floor_ = Floor::Open(PosixFileSystem(), scratch_.path(), Floor::IfAbsent::kCreate).value();
  }
  Result<uint64_t> Release(const std::vector<Head>& heads) { return floor_->Release(heads); }
  uint64_t Number(const std::string& table) {
    return floor_->Get(table).value().value_or(Head()).token.number;
  }
  void Garble(const std::string& copy) {
    const auto file = PosixFileSystem().Open(scratch_.path() / copy, OpenMode::kWrite).value();
    ASSERT_OK(file->Write(40, "garble"));
  }

  ScratchDirectory scratch_;
  std::unique_ptr<Floor> floor_;
};

TEST_F(FloorTest, FloorAndSequenceOnlyRise) {
  const uint64_t first = Release({At("a", 5)}).value();
  const uint64_t second = Release({At("a", 5)}).value();
  EXPECT_GT(second, first);
  Restart();
  EXPECT_EQ(Release({At("a", 4)}).error().reason, Reason::kOvertaken);
  EXPECT_GT(Release({At("a", 5)}).value(), second);
}

TEST_F(FloorTest, SequenceThatWouldWrapRoundIsDamage) {
  ByteWriter body;
  body.U64(1);  // The generation.
  body.U64(UINT64_MAX - 1);
  body.Varint(0);
  ByteWriter file;
  file.Raw("LCNFLOOR");
  file.U32(1);
  file.String(body.view());
  file.Hash(Sha256(file.view()));
  for (const char* copy : {"floor.a", "floor.b"}) {
    ASSERT_OK(PosixFileSystem().WriteFile(scratch_.path() / copy, file.view()));
  }
  Restart();
  EXPECT_EQ(Release({At("a", 1)}).error().reason, Reason::kFloorDamaged);
}

TEST_F(FloorTest, SequenceRisesPastItsBlock) {
  const Head head = At("a", 1);
  uint64_t last = 0;
  for (int i = 0; i < 1'000'100; ++i) last = floor_->Release({&head, 1}).value();
  Restart();
  EXPECT_GT(Release({head}).value(), last);
}

TEST_F(FloorTest, ReleaseRaisesAllTablesOrNone) {
  ASSERT_OK(Release({At("a", 5), At("b", 5)}));
  EXPECT_EQ(Release({At("a", 6), At("b", 4)}).error().code, Code::kStale);
  EXPECT_EQ(Number("a"), 5);
}

TEST_F(FloorTest, AnotherHistoryIsStaleUntilForgotten) {
  ASSERT_OK(Release({At("a", 5), At("b", 5)}));
  Head other = At("a", 5);
  other.token.root = Sha256("fork");
  EXPECT_EQ(Release({other}).error().reason, Reason::kHistoryDiverged);
  other = At("a", 9);
  other.uuid = "new";
  EXPECT_EQ(Release({other}).error().reason, Reason::kTableReplaced);
  ASSERT_OK(floor_->Forget("a"));
  Restart();
  EXPECT_OK(Release({other}));
  EXPECT_EQ(Number("b"), 5);
}

TEST_F(FloorTest, EitherCopyMendsTheOther) {
  ASSERT_OK(Release({At("a", 5)}));
  Garble("floor.a");
  Restart();
  std::filesystem::remove(scratch_.path() / "floor.b");
  Restart();
  EXPECT_EQ(Number("a"), 5);
}

TEST_F(FloorTest, OldCopyDoesNotLowerIt) {
  const std::string old = PosixFileSystem().ReadFile(scratch_.path() / "floor.a").value();
  for (const char* copy : {"floor.a", "floor.b"}) {
    ASSERT_OK(Release({At("a", 5)}));
    ASSERT_OK(PosixFileSystem().WriteFile(scratch_.path() / copy, old));
    Restart();
    EXPECT_EQ(Number("a"), 5);
  }
}

TEST_F(FloorTest, LossOfBothCopiesRefusesUntilAccepted) {
  const uint64_t sequence = Release({At("a", 5)}).value();
  Garble("floor.a");
  Garble("floor.b");
  Restart();
  ASSERT_OK(floor_->Rewrite());
  Restart();
  EXPECT_EQ(floor_->Get("a").error().reason, Reason::kFloorDamaged);
  EXPECT_EQ(Release({At("a", 6)}).error().reason, Reason::kFloorDamaged);
  ASSERT_OK(floor_->AcceptLoss());
  Restart();
  EXPECT_GT(Release({At("a", 2)}).value(), sequence);
}

}  // namespace
}  // namespace lacuna::mirror
