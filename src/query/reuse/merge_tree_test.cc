#include "query/reuse/merge_tree.h"

#include <gtest/gtest.h>

#include <random>
#include <string>

namespace lacuna::query {
namespace {

using Strips = std::vector<Strip>;

Strips DrawRowGroups(std::mt19937_64& random, size_t count, uint64_t rows_max, uint64_t kinds) {
  Strips all;
  for (size_t i = 0; i < count; ++i) {
    const std::string data = std::to_string(random() % kinds);
    const uint64_t hash = FastHash(data);
    all.push_back(Strip::OfRowGroup(Sha256(data), 1 + (hash % rows_max), 100, hash));
  }
  return all;
}

void Append(Strips& to, const Strips& more) { to.insert(to.end(), more.begin(), more.end()); }

Strip RootOf(Strips strips) { return MergeTree(std::move(strips)).pieces().back(); }

// The outline is made in one scan, partly from other outlines, and is used in another.
TEST(MergeTree, AnOutlineStandsForItsRowGroupsInAnyScan) {
  std::mt19937_64 random(1);
  for (int round = 0; round < 600; ++round) {
    const uint64_t rows_max = std::vector<uint64_t>{4, 5000, 200'000}[round % 3];
    const uint64_t kinds = std::vector<uint64_t>{1, 3, 40, UINT64_MAX}[round % 4];
    const auto draw = [&](size_t count_max) {
      return DrawRowGroups(random, random() % 3 == 0 ? 0 : random() % count_max, rows_max, kinds);
    };
    const auto outline_of = [&](const Strips& middle) {
      Strips scan = draw(100);
      const size_t first = scan.size();
      Append(scan, middle);
      Append(scan, draw(100));
      return MergeTree(scan).Outline(first, first + middle.size());
    };
    Strips row_groups;
    Strips outlines;
    for (int page = 0; page < 4; ++page) {
      const Strips own = DrawRowGroups(random, 1 + (random() % 700), rows_max, kinds);
      Append(row_groups, own);
      Append(outlines, outline_of(own));
    }
    Strips listed = draw(300);
    Strips outlined = listed;
    const Strips after = draw(300);
    Append(listed, row_groups);
    Append(outlined, outline_of(outlines));
    Append(listed, after);
    Append(outlined, after);
    ASSERT_EQ(RootOf(listed), RootOf(outlined)) << round;
  }
}

TEST(MergeTree, AnOutlineIsShort) {
  std::mt19937_64 random(1);
  const MergeTree tree(DrawRowGroups(random, 100'000, 200, UINT64_MAX));
  EXPECT_LT(tree.Outline(0, 100'000).size(), 300);
}

}  // namespace
}  // namespace lacuna::query
