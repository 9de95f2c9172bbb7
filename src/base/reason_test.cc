#include "base/reason.h"

#include <gtest/gtest.h>

namespace lacuna {
namespace {

TEST(ReasonTest, EveryReasonIsFoundByItsName) {
  const std::pair<Reason::Known, std::string_view> listed[] = {
#define LACUNA_REASON(enumerator, name) {Reason::enumerator, name},
#include "base/reason_list.h"
#undef LACUNA_REASON
  };
  for (const auto& [known, name] : listed) {
    EXPECT_EQ(Reason(known).name(), name);
    EXPECT_EQ(Reason::Named(name).known(), known);
  }
}

TEST(ReasonTest, ANameFromAnotherReleaseIsKept) {
  const Reason reason = Reason::Named("from_the_future");
  EXPECT_EQ(reason.known(), Reason::kOther);
  EXPECT_EQ(reason.name(), "from_the_future");
  EXPECT_EQ(reason, Reason::Named("from_the_future"));
  EXPECT_NE(reason, Reason::Named("from_the_past"));
}

}  // namespace
}  // namespace lacuna
