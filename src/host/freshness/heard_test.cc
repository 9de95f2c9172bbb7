#include "host/freshness/heard.h"

#include <array>

#include "base/result_testing.h"
#include "host/freshness/history_testing.h"

namespace lacuna::host {
namespace {

class HeardTest : public ::testing::Test, protected ScratchFloor {
 protected:
  format::Token LastConfirmed() const {
    return heard_.LastConfirmed("t").value_or(Heard::Confirmed()).token;
  }

  Heard heard_{*floor};
};

TEST_F(HeardTest, ALateReplyDoesNotLowerWhatWasConfirmed) {
  heard_.NoteConfirmed(TokenOf("t", 6), Heard::Now());
  heard_.NoteConfirmed(TokenOf("t", 5), Heard::Now());
  EXPECT_EQ(LastConfirmed(), TokenOf("t", 6));
}

TEST_F(HeardTest, ANamedVersionIsKnownButNotConfirmed) {
  heard_.NoteConfirmed(TokenOf("t", 5), Heard::Now());
  heard_.NoteNamed(TokenOf("t", 7));
  heard_.NoteNamed(TokenOf("t", 2));
  EXPECT_EQ(heard_.NewestKnown("t"), TokenOf("t", 7));
  EXPECT_EQ(LastConfirmed(), TokenOf("t", 5));
  heard_.ForgetNames("t");
  EXPECT_EQ(heard_.NewestKnown("t"), TokenOf("t", 5));
}

TEST_F(HeardTest, TheOfferAfterARestartIsNoOlderThanAJointCommitThatWasRead) {
  ASSERT_OK(floor->Release(std::array{mirror::Head{TokenOf("t", 5), "u"}}));
  ASSERT_OK(floor->Release(std::array{mirror::Head{TokenOf("other", 1), "u"}},
                           std::array{TokenOf("t", 6)}));
  EXPECT_EQ(LastConfirmed(), TokenOf("t", 5));
  EXPECT_EQ(heard_.Fallback("t").value_or(Heard::Confirmed()).token, TokenOf("t", 6));
}

TEST_F(HeardTest, AnAcceptedHistoryEndsTheMeaningOfEveryTag) {
  heard_.NoteMeaning("t@eod", TokenOf("t", 5));
  heard_.NoteMeaning("other@eod", TokenOf("other", 1));
  heard_.ForgetNames("t");
  EXPECT_FALSE(heard_.Meaning("t@eod"));
  EXPECT_EQ(heard_.Meaning("other@eod"), TokenOf("other", 1));
  heard_.Forget("t");
  EXPECT_FALSE(heard_.Meaning("other@eod"));
}

}  // namespace
}  // namespace lacuna::host
