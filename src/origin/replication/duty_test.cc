#include "origin/replication/duty.h"

#include <gtest/gtest.h>

#include <algorithm>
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
      duties += "SOHN-"[static_cast<int>(DutyOf(At(rank), placement_, blob_, ailments, holdings))];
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

// Three sites of four origins. Each file has one owner at each.
class DutyAtSites : public testing::Test {
 protected:
  static std::vector<net::Member> Members() {
    std::vector<net::Member> members;
    for (const char site : std::string("abc")) {
      for (int number = 0; number < 4; ++number)
        members.push_back({std::format("{}{}:1", site, number), false, {.site = {site}}});
    }
    return members;
  }

  // The near helpers of a file whose first owner is lost, and which `holders` have.
  std::vector<size_t> NearHelpers(const BlobId& blob, const std::vector<size_t>& holders) const {
    const size_t lost = placement_.Rank(blob.digest).front();
    const Ailments ailments{.lost = {placement_.members()[lost].address}};
    std::vector<Holding> holdings(placement_.members().size(), Holding::kLacks);
    holdings[lost] = Holding::kUnknown;
    for (const size_t holder : holders) holdings[holder] = Holding::kHolds;
    std::vector<size_t> helpers;
    for (size_t member = 0; member < holdings.size(); ++member) {
      const std::string& address = placement_.members()[member].address;
      if (DutyOf(address, placement_, blob, ailments, holdings) != Duty::kNearHelper) continue;
      EXPECT_NE(DutyOf(address, placement_, blob, ailments), Duty::kNone);
      helpers.push_back(member);
    }
    return helpers;
  }

  const net::Placement placement_{Members()};
};

TEST_F(DutyAtSites, OneOriginBesideAHolderHelpsAStandInThatIsFarFromAll) {
  for (int number = 0; number < 200; ++number) {
    const BlobId blob{BlobKind::kFile, Sha256(std::to_string(number))};
    const std::vector<size_t> owners = placement_.Rank(blob.digest);
    const std::vector<size_t> helpers = NearHelpers(blob, {owners[1], owners[2]});
    ASSERT_EQ(helpers.size(), 1);
    EXPECT_NE(placement_.DomainOf(helpers[0]), placement_.DomainOf(owners[0]));
    const std::vector<size_t> of_last_copy = NearHelpers(blob, {owners[2]});
    ASSERT_EQ(of_last_copy.size(), 1);
    EXPECT_EQ(placement_.DomainOf(of_last_copy[0]), placement_.DomainOf(owners[2]));
  }
}

TEST_F(DutyAtSites, NobodyHelpsAStandInWhoseSiteHasACopy) {
  const BlobId blob{BlobKind::kFile, Sha256("blob")};
  const std::vector<size_t> ranking = placement_.Rank(blob.digest);
  const auto beside = std::find_if(ranking.rbegin(), ranking.rend(), [&](size_t member) {
    return placement_.DomainOf(member) == placement_.DomainOf(ranking[0]);
  });
  EXPECT_TRUE(NearHelpers(blob, {*beside, ranking[1], ranking[2]}).empty());
}

}  // namespace
}  // namespace lacuna::origin
