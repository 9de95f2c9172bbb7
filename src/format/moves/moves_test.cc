#include "format/moves/moves.h"

#include <gtest/gtest.h>

#include <algorithm>
#include <numeric>
#include <random>

#include "format/moves/move_pages.h"
#include "format/moves/succession.h"

namespace lacuna::format {
namespace {

// Each row's index, in the table's order. It is asked for a few at a time.
std::vector<uint64_t> OrderOf(const Moves& moves, uint64_t rows, uint64_t step) {
  std::vector<uint64_t> order;
  for (uint64_t first = 0; first < rows; first += step) {
    const Marks::Run indexes{first, std::min(step, rows - first)};
    EXPECT_EQ(moves.NumbersAt(indexes).first, order.size());
    for (const auto& [own, number, move] : moves.StretchesAt(indexes)) {
      EXPECT_EQ(number, order.size());
      EXPECT_EQ(moves.NumberOf(own.first), number);
      for (uint64_t index = own.first; index < own.end(); ++index) order.push_back(index);
    }
  }
  return order;
}

Moves Stored(Moves::Builder builder, uint64_t rows) {
  Tree tree{.summary = {.rows = rows}};
  std::vector<PagePtr> pages;
  EXPECT_TRUE(StoreMoves(std::move(builder), tree, pages).ok());
  std::erase_if(pages, [](const PagePtr& page) { return page->level() > 0; });
  for (PagePtr& page : pages) page = Page::Parse(page->bytes()).value();
  return DecodeMoves(tree, pages).value();
}

TEST(Moves, KeysStayInOrderThroughUpsertsAndDeletions) {
  for (const uint64_t size : {3, 10, 100, 200'000}) {
    std::mt19937 random(size);
    std::vector<uint64_t> keys(size);  // by index
    std::iota(keys.begin(), keys.end(), 0);
    Moves moves;
    for (int turn = 0; turn < (size > 100 ? 3 : 30); ++turn) {
      std::vector<uint64_t> kept;
      std::vector<uint64_t> corrected;
      for (uint64_t index = 0; index < keys.size(); ++index) {
        if (random() % 20 != 0) (random() % 4 == 0 ? corrected : kept).push_back(index);
      }
      std::ranges::shuffle(corrected, random);
      std::vector<uint64_t> next;
      next.reserve(keys.size());
      for (const uint64_t index : kept) next.push_back(keys[index]);
      std::vector<Correction> corrections;
      for (const uint64_t index : corrected) {
        corrections.push_back({index, next.size(), index % 8 < 4 ? "a" : "b"});
        next.push_back(keys[index]);
      }
      std::ranges::sort(corrections, {}, &Correction::old_index);
      const std::vector<Succession> successions = {
          {{0, keys.size()}, {{kept.size(), Marks::OfRows(kept)}}},
          {{keys.size(), 0}, {{corrected.size()}}}};
      moves = Stored(MovesAfter(moves, keys.size(), successions, corrections), next.size());
      keys = next;
      std::vector<uint64_t> read = OrderOf(moves, keys.size(), 1 + (random() % 9));
      for (uint64_t& row : read) row = keys[row];
      std::ranges::sort(next);
      ASSERT_EQ(read, next);
    }
  }
}

TEST(Moves, CorrectingTheLastRowsMovesNone) {
  Moves::Builder builder;
  builder.Add({5, 1}, 5, "a");
  builder.Add({6, 2}, 5, "b");
  builder.DropIdle(5);
  EXPECT_TRUE(Stored(std::move(builder), 9).all().empty());
}

TEST(Moves, RowsThatAreMissingOrMovedTwiceAreRefused) {
  for (const Marks::Run second : {Marks::Run{8, 2}, Marks::Run{6, 1}, Marks::Run{1, UINT64_MAX}}) {
    Moves::Builder builder;
    builder.Add({5, 2}, 0, "a");
    builder.Add(second, 1, "a");
    EXPECT_FALSE(std::move(builder).Finish(9).has_value());
  }
}

TEST(Moves, LiveRowsAreFoundAmongTheStoredOnes) {
  const Marks erased = Marks::OfRuns({{0, 2}, {4, 1}, {9, 3}});
  EXPECT_EQ(Marks::OfRuns({{0, 3}, {6, 1}}).BeforeErasing(erased),
            Marks::OfRuns({{2, 2}, {5, 1}, {12, 1}}));
}

}  // namespace
}  // namespace lacuna::format
