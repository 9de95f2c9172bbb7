#include "format/marks.h"

#include <gtest/gtest.h>

#include <random>
#include <set>

#include "format/format_testing.h"
#include "format/root.h"
#include "format/tree/page.h"

namespace lacuna::format {
namespace {

using Rows = std::set<uint64_t>;

Marks Of(const Rows& rows) { return Marks::OfRows(std::vector(rows.rbegin(), rows.rend())); }

Rows Draw(std::mt19937& random) {
  Rows rows;
  for (uint64_t left = random() % 300; left > 0; --left) rows.insert(random() % 200);
  return rows;
}

TEST(Marks, BehaveAsSetsOfRows) {
  const FooterPtr footer = MakeTestFile().footer;
  ASSERT_EQ(footer->rows(), 200U);
  for (unsigned seed = 0; seed < 500; ++seed) {
    SCOPED_TRACE(seed);
    std::mt19937 random(seed);
    const Rows ours = Draw(random);
    const Rows theirs = Draw(random);
    const Marks::Run range{random() % 200, random() % 100};
    Rows with = theirs;
    Rows without;
    Rows renumbered;
    Rows slice;
    for (const uint64_t row : ours) {
      with.insert(row);
      if (row >= range.first && row < range.end()) slice.insert(row - range.first);
      if (theirs.contains(row)) continue;
      without.insert(row);
      renumbered.insert(row - std::distance(theirs.begin(), theirs.lower_bound(row)));
    }
    const Marks marks = Of(ours);
    EXPECT_EQ(marks.count(), ours.size());
    EXPECT_EQ(marks.Contains(range.first), ours.contains(range.first));
    EXPECT_EQ(marks.With(Of(theirs)), Of(with));
    EXPECT_EQ(marks.Without(Of(theirs)), Of(without));
    EXPECT_EQ(marks.AfterErasing(Of(theirs)), Of(renumbered));
    EXPECT_EQ(marks.Slice(range), Of(slice));
    EXPECT_EQ(marks.CountIn(range), slice.size());
    EXPECT_EQ(marks.Shifted(7).Slice({7, 200}), marks);
    EXPECT_EQ(Marks::OfRowGroups(marks.ByRowGroup(*footer), *footer), marks);
    EXPECT_EQ(Marks::Decode(marks.Encode()), marks);
  }
}

TEST(Marks, HaveOneEncoding) {
  using namespace std::string_view_literals;
  EXPECT_EQ(Marks::OfRuns({{2, 1}, {5, 3}}).Encode(), "\x04\x05\x03");
  for (const auto bytes : {"\x04\x00"sv, "\x05\x01"sv, "\x05\x00"sv, "\x05"sv, "\x84\x00"sv})
    EXPECT_FALSE(Marks::Decode(bytes));
  EXPECT_TRUE(Marks::Decode(std::string(kMarksBytesMax, 2)));
  EXPECT_FALSE(Marks::Decode(std::string(kMarksBytesMax + 1, 2)));
}

constexpr size_t kFormatAt = 4;

TEST(Marks, RaiseAPagesFormatOnlyWhileItHasSome) {
  std::vector<Page::File> files = {{0, {.name = "a", .stored_rows = 5}}};
  EXPECT_EQ(Page::Make(files)->bytes()[kFormatAt], 1);
  files[0].entry.marks = Of({4});
  std::string bytes = Page::Make(files)->bytes();
  EXPECT_EQ(bytes[kFormatAt], 2);
  EXPECT_EQ((*Page::Parse(bytes))->files()[0].entry, files[0].entry);
  bytes[kFormatAt] = 1;
  EXPECT_FALSE(Page::Parse(bytes).ok());
  files[0].entry.marks = Of({5});
  EXPECT_FALSE(Page::Parse(Page::Make(files)->bytes()).ok());

  const PagePtr above = Page::Make(Page::Kind::kFiles, 1, {{"a", {}, {.marked_rows = 3}}});
  EXPECT_EQ((*Page::Parse(above->bytes()))->children()[0].summary.marked_rows, 3U);
}

TEST(Marks, RaiseARootsFormatOnlyWhileItHasSome) {
  Root root{.table = "t", .number = 1};
  EXPECT_EQ(root.Encode()[kFormatAt], 1);
  root.tree.summary.marked_rows = 1;
  EXPECT_EQ(root.Encode()[kFormatAt], 3);
  EXPECT_EQ(*Root::Parse(root.Encode()), root);
}

}  // namespace
}  // namespace lacuna::format
