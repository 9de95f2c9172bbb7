#include <gtest/gtest.h>

#include <vector>

#include "format/format_testing.h"
#include "publish/merge/compaction_plan.h"
#include "publish/merge/merge_files.h"

namespace lacuna::publish {
namespace {

using Groups = std::vector<std::vector<size_t>>;

// One letter a file: its key, or '#' for a large one.
Groups Plan(std::string_view letters, uint64_t row_groups_max) {
  std::vector<format::FileEntry> files;
  std::vector<std::optional<Digest>> keys;
  for (const char letter : letters) {
    files.push_back({.size = 100, .row_groups = letter == '#' ? row_groups_max : 2});
    keys.push_back(letter == '#' ? std::nullopt : std::optional(Sha256({&letter, 1})));
  }
  return PlanCompaction(files, keys, {.row_groups_max = row_groups_max}, Passing::kNone);
}

TEST(CompactionPlan, FillsGroupsUpToTheLimit) {
  EXPECT_EQ(Plan("aaaaaaa", 6), (Groups{{0, 1, 2}, {3, 4, 5}, {6}}));
}

TEST(CompactionPlan, MergesOnlyNeighbours) {
  EXPECT_EQ(Plan("abba#aa#a", 100), (Groups{{0}, {1, 2}, {3}, {5, 6}, {8}}));
}

TEST(CompactionPlan, FilesThatDisagreeOnADroppedColumnStayApart) {
  const format::TestFile file = format::MakeTestFile();
  const std::vector<format::Column> columns = {{0, "c0", "BIGINT", 1}, {3, "c1", "BIGINT", 5}};
  const auto key = [&](uint64_t written_at) {
    return CompatibilityKey({.written_at = written_at}, *file.footer, columns);
  };
  EXPECT_EQ(key(1), key(4));
  EXPECT_EQ(key(5), key(9));
  EXPECT_NE(key(4), key(5));
}

TEST(CheckMerged, AcceptsOnlyTheInputsInOrder) {
  const format::TestFile a = format::MakeTestFile({.seed = 1});
  const format::TestFile b = format::MakeTestFile({.seed = 2});
  const std::vector inputs = {a.footer, b.footer};
  const auto accepted = [&](const std::vector<format::TestFile>& parts) {
    return CheckMerged(inputs, {}, *format::MergeTestFiles(parts).footer).ok();
  };
  EXPECT_TRUE(accepted({a, b}));
  EXPECT_FALSE(accepted({b, a}));
  EXPECT_FALSE(accepted({a}));
  EXPECT_FALSE(accepted({a, b, b}));
}

}  // namespace
}  // namespace lacuna::publish
