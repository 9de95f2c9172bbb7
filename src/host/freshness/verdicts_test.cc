#include "host/freshness/verdicts.h"

#include "base/result_testing.h"
#include "host/freshness/history_testing.h"

namespace lacuna::host {
namespace {

Reason Refusal(const format::Token& head, bool descends, const std::string& uuid = "u") {
  const net::HeadsReply::Found found{"t", net::Version{head, "u"}, descends};
  return CheckAgainstFloor(found, TokenOf("t", 5), uuid).error().reason;
}

TEST(VerdictsTest, OnlyTheFloorOrItsDescendantIsTheLatest) {
  EXPECT_OK(CheckAgainstFloor({"t", net::Version{TokenOf("t", 5), "u"}}, TokenOf("t", 5), "u"));
  EXPECT_OK(
      CheckAgainstFloor({"t", net::Version{TokenOf("t", 6), "u"}, true}, TokenOf("t", 5), ""));
  EXPECT_EQ(Refusal(TokenOf("t", 6), false), Reason::kHistoryDiverged);
  EXPECT_EQ(CheckAgainstFloor({"t"}, TokenOf("t", 5), "u").error().reason, Reason::kHeadBehind);
}

TEST(VerdictsTest, AnOriginsWordOnDescentDoesNotOutweighTheNumbers) {
  EXPECT_EQ(Refusal(TokenOf("t", 4), true), Reason::kHeadBehind);
  EXPECT_EQ(Refusal(TokenOf("t", 5, 'b'), true), Reason::kHistoryDiverged);
  EXPECT_EQ(Refusal(TokenOf("t", 6), true, "another"), Reason::kTableReplaced);
}

TEST(VerdictsTest, ANamedVersionIsRefusedByAnAnswerAndNotBySilence) {
  const format::Token token = TokenOf("t", 5);
  const auto reason = [&](const Result<net::Version>& reply) {
    return CheckServedIfKnown(token, reply).error().reason;
  };
  EXPECT_OK(CheckServedIfKnown(token, net::Version{token}));
  EXPECT_EQ(reason(net::Version{.token = token, .expired = true}), Reason::kVersionExpired);
  EXPECT_EQ(reason(net::Version{TokenOf("t", 5, 'b')}), Reason::kNoSuchVersion);
  EXPECT_EQ(reason(Fail(Code::kNotFound, Reason::kNoSuchTable, "gone")), Reason::kNoSuchTable);
  EXPECT_OK(CheckServedIfKnown(token, Fail(Code::kUnavailable, Reason::kTimeout, "silent")));
  EXPECT_OK(CheckServedIfKnown(token, Fail(Code::kDenied, Reason::kBadCertificate, "an impostor")));
  EXPECT_OK(CheckServedIfKnown(token, Fail(Code::kStale, Reason::kTableConflict, "two histories")));
}

}  // namespace
}  // namespace lacuna::host
