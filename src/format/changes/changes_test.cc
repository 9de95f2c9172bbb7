#include "format/changes/changes.h"

#include <gtest/gtest.h>

#include <map>
#include <random>

#include "base/result_testing.h"
#include "format/changes/merges.h"
#include "format/changes/value_ranges.h"
#include "format/format_testing.h"
#include "format/tree/tree.h"
#include "format/tree/tree_edit.h"

namespace lacuna::format {
namespace {

using RowCounts = std::map<std::pair<Digest, uint64_t>, int>;

void Count(const std::vector<FileEntry>& files, int sign, RowCounts& counts) {
  for (const FileEntry& file : files) {
    for (uint64_t row = 0; row < file.stored_rows; ++row)
      counts[{file.id, row}] += file.marks.Contains(row) ? 0 : sign;
  }
  std::erase_if(counts, [](const auto& count) { return count.second == 0; });
}

TEST(Changes, TreesOfAnyHeightsDifferByJustTheirUnsharedRows) {
  std::mt19937 draw(1);  // NOLINT(cert-msc32-c,cert-msc51-cpp)
  MemoryPages pages;
  std::vector<Tree> trees(1);
  for (int step = 0; step < 24; ++step) {
    TreeEdit edit;
    const uint64_t percent_removed = step % 6 == 5 ? 98 : step % 2;
    const std::vector<FileEntry> files = *ListFiles(trees.back(), pages);
    for (FileEntry file : files) {
      if (draw() % 100 < percent_removed) {
        edit.remove.push_back(file.name);
      } else if (draw() % 50 == 0) {
        file.marks = Marks::OfRuns({{draw() % 3, 1}});
        edit.update.push_back(file);
      }
    }
    // Some files have the same bytes.
    for (int i = 0; i < (step % 6 == 2 ? 300 : 8); ++i) {
      edit.append.push_back({.name = std::format("{}-{}", step, i),
                             .id = Sha256(std::to_string(draw() % 500)),
                             .stored_rows = 3});
    }
    const EditedTree edited = *EditTree(trees.back(), {}, edit, pages);
    pages.Add(edited.pages);
    trees.push_back(edited.tree);
  }
  for (const Tree& earlier : trees) {
    for (const Tree& later : trees) {
      RowCounts expected;
      Count(*ListFiles(earlier, pages), -1, expected);
      Count(*ListFiles(later, pages), 1, expected);
      const Balance balance = *CompareTrees(earlier, later, pages);
      RowCounts found;
      RowCounts came;
      Count(ToEntries(balance.went), -1, found);
      Count(ToEntries(balance.came), 1, came);
      found.merge(came);
      ASSERT_TRUE(found == expected && came.empty());
    }
  }
}

TEST(Changes, ScatteredRowsAreSharedOutAmongEntriesThatFit) {
  std::vector<Marks::Run> runs;
  for (uint64_t row = 0; row < 40'000'000; row += 1000) runs.push_back({row, 2});
  const Marks rows = Marks::OfRuns(runs);
  Marks shown;
  for (const FileEntry& entry : ToEntries({{0, {.stored_rows = 40'000'000}, rows}})) {
    EXPECT_TRUE(entry.marks.Fit());
    const Marks own = LiveRowsOf(0, entry).rows;
    EXPECT_GE(own.runs().front().first, shown.end());
    shown = shown.With(own);
  }
  EXPECT_EQ(shown, rows);
}

TEST(ValueRanges, ShareOnlyWhatSomeRangeMayHave) {
  const auto between = [](std::optional<Int128> min, std::optional<Int128> max) {
    return Bounds{min, max, false, false, true};
  };
  const ValueRanges ranges({between(50, {}), between(10, 30), between(12, 14), between({}, 0)});
  for (const Int128 value : {-9, 0, 10, 20, 30, 50, 99})
    EXPECT_TRUE(ranges.MayShare(between(value, value)));
  EXPECT_TRUE(ranges.MayShare(between(1, 49)));
  EXPECT_TRUE(ranges.MayShare({}));
  EXPECT_FALSE(ranges.MayShare(between(1, 9)));
  EXPECT_FALSE(ranges.MayShare(between(31, 49)));
  EXPECT_FALSE(ranges.MayShare(Bounds::AllNull()));
  EXPECT_TRUE(ValueRanges({Bounds::AllNull()}).MayShare(Bounds::AllNull()));
  const Bounds only_nan{{}, {}, false, true, false};
  EXPECT_TRUE(ValueRanges({only_nan}).MayShare(only_nan));
}

}  // namespace
}  // namespace lacuna::format
