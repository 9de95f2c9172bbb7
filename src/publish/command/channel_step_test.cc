#include "publish/command/channel_step.h"

#include <gtest/gtest.h>

#include "format/format_testing.h"
#include "format/live.h"
#include "net/net_testing.h"
#include "publish/command/append.h"

namespace lacuna::publish {
namespace {

class SharedDraftTest : public testing::Test, public net::AppendSource {
 public:
  Result<std::vector<format::PagePtr>> Load(std::span<const Digest> ids) override {
    return table_.pages.Load(ids);
  }
  Result<std::string> Footer(const Digest& id) override {
    return table_.files.at(id).footer->bytes();
  }

 protected:
  SharedDraftTest() { format::MakeLiveUnlessSaid(head_); }

  // The first of a new channel, with a file that has the table's columns and perhaps one more.
  ChannelStep FirstStep(const std::string& channel, bool adds_column = false) {
    std::vector<format::FileFacts::Column> columns;
    columns.reserve(head_.columns.size());
    for (const format::Column& each : head_.columns) columns.push_back({each.name, each.type});
    if (adds_column) columns.push_back({"new", "BIGINT"});
    const StagedFile file{format::DescribeFile("batch", *file_.footer, head_.columns, 0),
                          SchemaPool().Intern(std::move(columns))};
    return {channel, "", {NewStamp(), -7}, {file}};
  }

  net::SharedDraft DraftAll(const std::vector<ChannelStep>& steps) {
    std::vector<std::string> changes(steps.size());
    std::ranges::transform(steps, changes.begin(),
                           [&](const ChannelStep& step) { return AsSharedAppend(step, head_); });
    const std::vector<std::string_view> views(changes.begin(), changes.end());
    return MakeAppendDrafter(net::TestAuthority().Issue(net::Role::kOrigin, "origin"))
        .shared(views, "writer", head_, *this);
  }

  const format::TestFile file_ = format::MakeTestFile();
  format::TestTable table_;
  format::Root head_ = table_.Append(file_);
};

TEST_F(SharedDraftTest, AStepThatIsHandedBackKeepsNoOtherOutOfTheVersion) {
  const ChannelStep a = FirstStep("a");
  const auto [draft, files] =
      DraftAll({a, FirstStep("wide", true), FirstStep("a"), FirstStep("b")});
  EXPECT_TRUE(files[0].ok() && !files[1].ok() && !files[2].ok() && files[3].ok());
  head_ = draft.value_or(net::AppendDraft()).root;
  EXPECT_EQ(head_.number, 2);
  EXPECT_EQ(head_.tree.summary.files, 3);
  EXPECT_EQ(ChannelsOf(head_).size(), 2);
  EXPECT_EQ(FindChannel(head_, "a"), a.to);

  const net::SharedDraft again = DraftAll({a});
  EXPECT_TRUE(again.files[0].ok() && !again.draft);
}

TEST_F(SharedDraftTest, ATableTakesNoChannelPastItsLimit) {
  for (size_t i = 1; i < kChannelsMax; ++i)
    head_.properties[ChannelProperty(std::to_string(i))] = NewStamp();
  EXPECT_TRUE(DraftAll({FirstStep("a")}).draft);
  EXPECT_FALSE(DraftAll({FirstStep("a"), FirstStep("b")}).draft);
}

TEST(ChannelStepTest, ALateCopyDoesNotLandAgainAfterARollback) {
  const ChannelStep step{"a", NewStamp(), {NewStamp(), 2}};
  format::Root earlier{.number = 1, .properties = {{ChannelProperty("a"), step.from + " 1"}}};
  const format::Root head{.number = 2, .properties = {{ChannelProperty("a"), step.to.Encode()}}};
  EXPECT_FALSE(*HasStep(earlier, step));
  EXPECT_TRUE(*HasStep(head, step));
  RestampChannels(head, earlier);
  EXPECT_EQ(FindChannel(earlier, "a").offset, 1);
  EXPECT_FALSE(HasStep(earlier, step).ok());
}

}  // namespace
}  // namespace lacuna::publish
