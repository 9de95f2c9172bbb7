#include "mirror/store/standing_claims.h"

#include <gtest/gtest.h>

namespace lacuna::mirror {
namespace {

constexpr uint64_t kNoLimit = UINT64_MAX;

ClaimDraft OfFile(const std::string& name) {
  return {.key = Sha256(name), .note = name, .files = {{Sha256("file " + name), {1, 4}, 10}}};
}

ClaimDraft OfPage(const std::string& name, const std::vector<std::string>& children) {
  ClaimDraft draft{.key = Sha256(name), .note = name, .page = Sha256("page " + name)};
  for (const std::string& child : children) draft.children.push_back(Sha256(child));
  return draft;
}

class StandingClaimsTest : public testing::Test {
 protected:
  void Make(std::vector<ClaimDraft> drafts, uint64_t bytes_max = kNoLimit) {
    claims_.Keep(Sha256("series"), claims_.Watch("t", std::move(drafts)), claims_.generation(),
                 bytes_max);
  }
  bool Stands(const std::string& name) {
    StandingClaims::Held held;
    const bool stands = claims_.Find(Sha256(name), held) == name;
    claims_.Release(held);
    return stands;
  }
  std::optional<StandingClaims::Extent> Use(const std::string& name, double at) {
    StandingClaims::Held held;
    auto extent = claims_.Use(std::vector{Sha256(name)}, {1, at, 1e-6}, held);
    claims_.Release(held);
    return extent;
  }

  StandingClaims claims_;
};

TEST_F(StandingClaimsTest, ALossFellsTheClaimsThatContainTheFile) {
  Make({OfFile("a"), OfFile("b"), OfPage("ab", {"a", "b"}), OfPage("top", {"ab"})});
  EXPECT_TRUE(Stands("top"));
  claims_.NoteLoss(Sha256("file a"));
  EXPECT_FALSE(Stands("a") || Stands("ab") || Stands("top") || Use("top", 64));
  EXPECT_TRUE(Stands("b"));
  Make({OfFile("a"), OfPage("ab", {"a", "b"})});
  EXPECT_TRUE(Stands("ab"));
  claims_.NoteLossOfAll();
  EXPECT_FALSE(Stands("b"));
}

TEST_F(StandingClaimsTest, NoLossSlipsInWhileClaimsAreMade) {
  const auto drafts = [] { return std::vector{OfFile("a"), OfFile("b"), OfFile("c")}; };
  const uint64_t generation = claims_.generation();
  const StandingClaims::Held watched = claims_.Watch("t", drafts());
  EXPECT_FALSE(Stands("c"));
  claims_.Withdraw(watched, std::vector{Sha256("file a")});
  claims_.NoteLoss(Sha256("file b"));
  claims_.Keep({}, watched, generation, kNoLimit);
  EXPECT_TRUE(!Stands("a") && !Stands("b") && Stands("c"));
  claims_.NoteLossOfAll();
  claims_.Keep({}, claims_.Watch("t", drafts()), generation, kNoLimit);
  EXPECT_FALSE(Stands("c"));
}

TEST_F(StandingClaimsTest, APageNeedsAllItsChildren) {
  Make({OfFile("a"), OfPage("ab", {"a", "b"}), OfPage("top", {"ab"})});
  EXPECT_TRUE(Stands("a") && !Stands("ab") && !Stands("top"));
}

TEST_F(StandingClaimsTest, UsesReachFilesOnceAndOutlastAReplacedPage) {
  Make({OfFile("a"), OfFile("b"), OfPage("first", {"a", "b"})});
  const auto extent = Use("first", 64);
  ASSERT_TRUE(extent && Use("first", 65));
  EXPECT_EQ(extent->chunks, 4);
  EXPECT_EQ(extent->ends.front().second.id, Sha256("file a"));
  EXPECT_EQ(extent->ends.back().second.id, Sha256("file b"));
  Make({OfPage("second", {"a"})});
  Make({OfPage("third", {"a"})});
  EXPECT_TRUE(!Stands("first") && !Stands("b") && Stands("a"));
  EXPECT_TRUE(claims_.TakeUses("other", Sha256("file a")).empty());
  const auto uses = claims_.TakeUses("t", Sha256("file a"));
  ASSERT_EQ(uses.size(), 1);
  EXPECT_EQ(uses[0].first, (std::vector<uint32_t>{1, 4}));
  EXPECT_DOUBLE_EQ(uses[0].second.count, 1.5);
  EXPECT_TRUE(claims_.TakeUses("t", Sha256("file a")).empty());
  ASSERT_TRUE(Use("third", 65));
  EXPECT_EQ(claims_.TakeUsedPages(),
            (std::vector{std::pair(std::string("t"), Sha256("page third"))}));
}

TEST_F(StandingClaimsTest, NoneIsKeptBeyondTheLimitOnMemory) {
  Make({OfFile("a")}, 1);
  EXPECT_FALSE(Stands("a"));
}

}  // namespace
}  // namespace lacuna::mirror
