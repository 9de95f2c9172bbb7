#include "origin/replication/duty.h"

#include <gtest/gtest.h>

#include <format>
#include <string>
#include <vector>

namespace lacuna::origin {
namespace {

// Origins are named by their rank for one blob.
class DutyTest : public testing::Test {
 protected:
  static std::vector<net::Member> Members() {
    std::vector<net::Member> members;
    for (const char name : std::string("abcdefg")) members.push_back({std::format("{}:1", name)});
    return members;
  }

  const std::string& At(size_t rank) const { return placement_.members()[ranking_[rank]].address; }

  // A letter for each rank, given a census of the same form: h holds, l lacks, ? did not say.
  std::string Duties(const Ailments& ailments, std::string_view census) const {
    std::vector<Holding> holdings(census.size());
    for (size_t rank = 0; rank < census.size(); ++rank) {
      holdings[ranking_[rank]] = static_cast<Holding>(std::string_view("?hl").find(census[rank]));
    }
    std::string duties;
    for (size_t rank = 0; rank < ranking_.size(); ++rank) {
      duties += "SOH-"[static_cast<int>(DutyOf(At(rank), placement_, blob_, ailments, holdings))];
    }
    return duties;
  }

  const net::Placement placement_{Members()};
  const BlobId blob_{BlobKind::kFile, Sha256("blob")};
  const std::vector<size_t> ranking_ = placement_.Rank(blob_.digest);
};

TEST_F(DutyTest, OnlyOwnersHoldABlobInAHealthyTier) { EXPECT_EQ(Duties({}, ""), "OOO----"); }

TEST_F(DutyTest, AFullOriginCountsOnlyForWhatItHolds) {
  const Ailments ailments{.lost = {At(0)}, .full = {At(1), At(3)}};
  EXPECT_EQ(Duties(ailments, "?hhhlll"), "OOOS---");
  EXPECT_EQ(Duties(ailments, "?hhllll"), "OOOSS--");
  EXPECT_EQ(Duties(ailments, "?lhllll"), "OOOSSS-");
  EXPECT_EQ(Duties(ailments, ""), "OOOSSS-");
}

TEST_F(DutyTest, AnOwnerThatIsBehindHasAHelperForWhatItLacks) {
  EXPECT_EQ(Duties({.behind = {At(1)}}, "hlhllll"), "OOOH---");
  EXPECT_EQ(Duties({.behind = {At(1)}}, "hhhllll"), "OOO----");
  EXPECT_EQ(Duties({.behind = {At(1)}}, "h?hllll"), "OOO----");
}

TEST_F(DutyTest, ALossMakesOneMoreCopyEvenWhenEveryOriginIsBehind) {
  Ailments ailments{.lost = {At(0)}};
  for (const net::Member& member : Members()) ailments.behind.insert(member.address);
  EXPECT_EQ(Duties(ailments, "?hhllll"), "OOOS---");
}

}  // namespace
}  // namespace lacuna::origin
