#include "format/tree/live_merge.h"

#include <gtest/gtest.h>

#include <algorithm>
#include <random>

#include "base/result_testing.h"
#include "format/format_testing.h"
#include "format/live.h"
#include "format/tree/appended.h"
#include "format/tree/live_plan.h"
#include "format/tree/tree.h"
#include "format/tree/tree_edit.h"

namespace lacuna::format {
namespace {

using Rows = std::vector<uint64_t>;

// A live table whose files are only entries. Its rows are numbered as they come.
class LiveTableTest : public testing::Test {
 protected:
  LiveTableTest() { MakeLiveUnlessSaid(head_); }

  Root Next() const {
    Root next = head_;
    ++next.number;
    next.remarks.clear();
    return next;
  }

  FileEntry NewFile(uint64_t rows, uint64_t bytes = 1000) {
    const std::string name = std::format("{:08}.parquet", contents_.size());
    Rows& own = contents_[name];
    while (own.size() < rows) own.push_back(rows_made_++);
    return {.name = name,
            .id = Sha256(name),
            .size = bytes,
            .footer_size = 100,
            .stored_rows = rows,
            .row_groups = 1,
            .written_at = head_.number + 1};
  }

  void Edit(const TreeEdit& edit) {
    const Result<EditedTree> edited = EditTree(head_.tree, {}, edit, pages_);
    LACUNA_CHECK(edited.ok());
    pages_.Add(edited->pages);
    head_ = Next();
    head_.tree = edited->tree;
  }

  void Append(const FileEntry& file) {
    const Root parent = head_;
    Edit({.append = {file}});
    MarkOnlyAppended(head_, parent);
  }

  void AppendSmall(int files) {
    for (int i = 0; i < files; ++i) Append(NewFile(3));
  }

  LivePlan Plan(MergeLevel level, uint64_t since = 0) {
    return *PlanLiveMerges(head_, level, since, pages_);
  }

  LiveMerge Make(const std::vector<FileEntry>& inputs, MergeLevel level = MergeLevel::kFirst) {
    FileEntry output = inputs.back();
    output.name = LiveMergeName(inputs, level);
    output.id = Sha256(output.name);
    output.marks = {};
    output.stored_rows = (contents_[output.name] = RowsOf(inputs)).size();
    return *LiveMerge::Parse(LiveMerge::Of(head_, inputs, output).Encode());
  }

  Status Apply(const LiveMerge& merge) {
    Root next = Next();
    LACUNA_ASSIGN(const std::vector<PagePtr> made, ApplyLiveMerge(merge, head_, pages_, next));
    pages_.Add(made);
    head_ = next;
    return {};
  }

  Rows RowsOf(const std::vector<FileEntry>& files) const {
    Rows rows;
    for (const FileEntry& file : files)
      std::ranges::copy(contents_.at(file.name), std::back_inserter(rows));
    return rows;
  }

  std::vector<FileEntry> Files() { return *ListFiles(head_.tree, pages_); }

  Root head_{.table = "ticks", .number = 1};
  MemoryPages pages_;
  std::map<std::string, Rows> contents_;
  uint64_t rows_made_ = 0;
};

Rows Counting(uint64_t first, uint64_t end) {
  Rows rows(end - first);
  std::ranges::generate(rows, [&] { return first++; });
  return rows;
}

TEST_F(LiveTableTest, ADayKeepsItsOrderInFewFilesAndPlansReadNoMoreAsItGoesOn) {
  std::mt19937 random(1);
  std::map<MergeLevel, uint64_t> since;
  std::map<uint64_t, int> times_merged;
  std::vector<Root> earlier;
  for (int commit = 0; commit < 5000; ++commit) {
    Append(NewFile(random() % 4));
    if (commit % 97 == 0) earlier.push_back(head_);
    const MergeLevel level = random() % 2 == 0 ? MergeLevel::kFirst : MergeLevel::kSecond;
    pages_.pages_loaded = 0;
    const LivePlan plan = Plan(level, since[level]);
    ASSERT_LT(pages_.pages_loaded, 100U);
    ASSERT_EQ(plan.merges, Plan(level).merges);
    since[level] = plan.since;
    for (const std::vector<FileEntry>& inputs : plan.merges) {
      const LiveMerge merge = Make(inputs, level);
      Append(NewFile(1));
      for (auto& [each, from] : since) from = Plan(each, from).since;
      ASSERT_OK(Apply(merge));
      for (const uint64_t row : RowsOf(inputs)) ASSERT_LE(++times_merged[row], 2);
    }
    ASSERT_LT(head_.tree.summary.files, 90U);
  }
  EXPECT_EQ(RowsOf(Files()), Counting(0, rows_made_));
  for (const Root& root : earlier) {
    ASSERT_TRUE(OnlyAppendedSince(head_, root.number));
    const AppendedRows found = *FindAppendedRows(root, head_, pages_);
    const Rows rows = RowsOf(found.files);
    EXPECT_LT(found.old_rows, found.files.front().stored_rows);
    EXPECT_EQ(Rows(rows.begin() + static_cast<ptrdiff_t>(found.old_rows), rows.end()),
              Counting(root.tree.summary.rows, rows_made_));
  }
}

TEST_F(LiveTableTest, AnyOtherChangeEndsTheRunOfAppends) {
  AppendSmall(2);
  Edit({.remove = {Files().front().name}});
  const uint64_t removal = head_.number;
  AppendSmall(2);
  EXPECT_TRUE(OnlyAppendedSince(head_, removal));
  EXPECT_FALSE(OnlyAppendedSince(head_, removal - 1));
  EXPECT_FALSE(OnlyAppendedSince(head_, head_.number + 1));
}

TEST_F(LiveTableTest, NoMergeSpansALargeFileAnotherFolderOrTheTimeBeforeItWasLive) {
  AppendSmall(40);
  const uint64_t since = head_.number + 1;
  AppendSmall(5);
  Append(NewFile(3, uint64_t{1} << 30));
  AppendSmall(6);
  FileEntry elsewhere = NewFile(3);
  elsewhere.partition = {{"day", "2"}};
  Append(elsewhere);
  AppendSmall(31);
  const LivePlan plan = Plan(MergeLevel::kFirst, since);
  ASSERT_EQ(plan.merges.size(), 2U);
  EXPECT_EQ(plan.merges[0].size(), 5U);
  EXPECT_EQ(plan.merges[1].size(), 6U);
}

TEST_F(LiveTableTest, TheSecondLevelTakesInAStrayFile) {
  for (int i = 0; i < 31; ++i) {
    AppendSmall(i == 7 ? 3 : 2);
    const std::vector<FileEntry> files = Files();
    ASSERT_OK(Apply(Make({files.end() - 2, files.end()})));
  }
  EXPECT_EQ(Plan(MergeLevel::kSecond).merges, std::vector<std::vector<FileEntry>>{Files()});
}

TEST_F(LiveTableTest, MarksThatCameMeanwhileAreCarriedOver) {
  AppendSmall(4);
  const LiveMerge merge = Make(Files());
  FileEntry marked = Files()[2];
  marked.marks = Marks::OfRuns({{1, 1}});
  Edit({.update = {marked}});
  ASSERT_OK(Apply(merge));
  EXPECT_EQ(Files().front().marks, Marks::OfRuns({{7, 1}}));
  EXPECT_EQ(head_.tree.summary.rows, 11U);
}

TEST_F(LiveTableTest, AMergeFailsOnceItsInputsHaveChanged) {
  AppendSmall(5);
  const std::vector<FileEntry> files = Files();
  const LiveMerge merge = Make({files.begin(), files.end() - 1});
  FileEntry rewritten = files[3];
  rewritten.id = Sha256("other rows");
  const std::vector<std::function<void()>> changes = {
      [&] { Edit({.remove = {files[0].name}}); },
      [&] { Edit({.remove = {files[2].name}}); },
      [&] { Edit({.update = {rewritten}}); },
      [&] { Edit({.replace = {{{files[1].name}, {NewFile(1), files[1]}}}}); },
      [&] { head_.columns.push_back({.name = "added", .type = "BIGINT"}); },
      [&] { EndLive(head_); },
      [&] { ASSERT_OK(Apply(merge)); }};
  for (const Root before = head_; const auto& change : changes) {
    head_ = before;
    change();
    const Status applied = Apply(merge);
    ASSERT_FALSE(applied.ok());
    EXPECT_EQ(applied.error().reason, Reason::kTableChanged);
  }
}

}  // namespace
}  // namespace lacuna::format
