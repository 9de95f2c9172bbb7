#include "format/tree/tree.h"

#include <gtest/gtest.h>

#include <algorithm>
#include <random>
#include <set>

#include "base/result_testing.h"
#include "format/format_testing.h"
#include "format/rules_since.h"
#include "format/tree/tree_edit.h"

namespace lacuna::format {
namespace {

// A file whose column `time` is `time` in every row.
FileEntry Entry(const std::string& name, int64_t time = 0, uint64_t written_at = 1) {
  FileEntry entry{name, Sha256(name + std::to_string(time)), 100, 10, 7, 2, written_at};
  entry.bounds = BoundsSet({{0, Bounds{Int128{time}, Int128{time}, false, false, true}}});
  return entry;
}

std::vector<std::string> NamesOf(const std::vector<FileEntry>& files) {
  std::vector<std::string> names(files.size());
  std::ranges::transform(files, names.begin(), &FileEntry::name);
  return names;
}

class TreeTest : public ::testing::Test {
 protected:
  // Returns the number of pages made.
  size_t Apply(const TreeEdit& edit) {
    const EditedTree edited = EditTree(tree_, columns_, edit, pages_).value();
    pages_.Add(edited.pages);
    tree_ = edited.tree;
    const std::set<Digest> reachable = ReachablePages();
    for (const PagePtr& page : edited.pages) {
      EXPECT_TRUE(reachable.contains(page->id()));
      pages_.pages[page->id()] = Page::Parse(page->bytes(), page->id()).value();
    }
    return edited.pages.size();
  }

  size_t Append(int64_t first, int64_t count) {
    TreeEdit edit;
    for (int64_t time = first; time < first + count; ++time) {
      edit.append.push_back(Entry(std::format("f{:06}", time), time));
    }
    return Apply(edit);
  }

  std::set<Digest> ReachablePages() {
    std::set<Digest> seen;
    EXPECT_OK(WalkBlobs(
        tree_, pages_, [&](const Digest& page) { return seen.insert(page).second; },
        [](const FileEntry&) {}));
    return seen;
  }

  NodeFilter TimeIn(int64_t low, int64_t high) const {
    return [=, this](const TreeNode& node) {
      const Bounds bounds = node.BoundsOf(columns_[0]);
      return bounds.max.value() >= Value(Int128{low}) && bounds.min.value() <= Value(Int128{high});
    };
  }

  std::vector<FileEntry> List(const NodeFilter& keep = {}) {
    return ListFiles(tree_, pages_, keep).value();
  }
  std::optional<NamedFile> Find(const std::string& name) {
    return FindFiles(tree_, pages_, {&name, 1}).value().at(0);
  }
  std::string Refusal(const TreeEdit& edit) {
    return std::string(EditTree(tree_, columns_, edit, pages_).error().reason.name());
  }

  std::vector<Column> columns_ = {{0, "time", "BIGINT", 1}};
  MemoryPages pages_;
  Tree tree_;
};

TEST_F(TreeTest, EmptyTreeHasNoFilesAndNoPages) {
  EXPECT_TRUE(List().empty());
  EXPECT_FALSE(Find("a"));
  Append(0, 100);
  Apply({.remove = NamesOf(List())});
  EXPECT_TRUE(ReachablePages().empty());
  EXPECT_EQ(tree_.summary, Summary{});
}

TEST_F(TreeTest, PruningLoadsOnePathWithOneCallALevel) {
  Append(0, 5000);
  pages_.load_calls = pages_.pages_loaded = 0;
  EXPECT_EQ(NamesOf(List(TimeIn(1007, 1008))), (std::vector<std::string>{"f001007", "f001008"}));
  EXPECT_EQ(pages_.load_calls, 4U);
  EXPECT_EQ(pages_.pages_loaded, 5U);
}

TEST_F(TreeTest, AppendMakesAtMostOnePageALevel) {
  Append(0, 5000);
  for (int64_t time = 5000; time < 5040; ++time) EXPECT_LE(Append(time, 1), 4U + 3U);
}

TEST_F(TreeTest, MissingPageIsAnErrorUntilItIsBack) {
  Append(0, 20);
  auto all = std::exchange(pages_.pages, {});
  EXPECT_FALSE(ListFiles(tree_, pages_).ok());
  pages_.pages = std::move(all);
  EXPECT_EQ(ListFiles(tree_, pages_).value().front().name, "f000000");
}

TEST_F(TreeTest, BadEditsAreRefused) {
  Apply({.append = {Entry("a")}});
  EXPECT_EQ(Refusal({.remove = {"b"}}), "no_such_file");
  EXPECT_EQ(Refusal({.remove = {"a", "a"}}), "no_such_file");
  EXPECT_EQ(Refusal({.append = {Entry("a", 1)}}), "name_in_use");
  EXPECT_EQ(Refusal({.append = {Entry("b"), Entry("b")}}), "name_in_use");
  EXPECT_EQ(Refusal({.append = {Entry("../b")}}), "bad_file_name");
  EXPECT_EQ(Refusal({.compact = {{{"a"}, Entry("a", 1)}}}), "name_in_use");
}

TEST_F(TreeTest, ReplacementsTakeTheirInputsPlace) {
  Apply({.append = {Entry("a"), Entry("b"), Entry("c")}});
  Apply({.replace = {{{"b"}, {Entry("y"), Entry("z")}}, {{"a"}, {Entry("a", 9)}}}});
  EXPECT_EQ(NamesOf(List()), (std::vector<std::string>{"a", "y", "z", "c"}));
  EXPECT_EQ(Find("a")->entry, Entry("a", 9));
  EXPECT_FALSE(Find("b"));
}

TEST_F(TreeTest, SurplusOutputsKeepTheirOrderAndMoveLaterFilesAlong) {
  Append(0, 100);
  Apply({.remove = {"f000050", "f000051", "f000052"}});
  std::vector<std::string> expected = NamesOf(List());
  Apply({.replace = {{{"f000003"}, {Entry("z"), Entry("y"), Entry("x")}},
                     {{"f000004"}, {Entry("w")}},
                     {{"f000098"}, {Entry("v"), Entry("u")}}},
         .append = {Entry("a")},
         .update = {Entry("f000005", 7)}});
  expected.erase(expected.begin() + 95);
  expected.insert(expected.begin() + 95, {"v", "u"});
  expected.erase(expected.begin() + 3, expected.begin() + 5);
  expected.insert(expected.begin() + 3, {"z", "y", "x", "w"});
  expected.emplace_back("a");
  EXPECT_EQ(NamesOf(List()), expected);
  for (const std::string& name : expected) EXPECT_TRUE(Find(name)) << name;
  EXPECT_EQ(Find("f000005")->entry, Entry("f000005", 7));
}

TEST_F(TreeTest, AbsorbedNamesLastAsLongAsTheirRows) {
  Apply({.append = {Entry("a"), Entry("b"), Entry("c")}});
  Apply({.compact = {{{"a", "b"}, Entry("ab")}}});
  Apply({.compact = {{{"c", "ab"}, Entry("abc")}}});
  const std::optional<NamedFile> found = Find("a");
  ASSERT_TRUE(found && found->absorbed);
  EXPECT_EQ(found->id, Entry("a").id);
  EXPECT_EQ(found->entry.name, "abc");
  EXPECT_EQ(Refusal({.remove = {"a"}}), "no_such_file");

  Apply({.remove = {"abc"}, .append = {Entry("abc", 1)}});
  EXPECT_FALSE(Find("a"));
  Apply({.append = {Entry("a")}});
  EXPECT_FALSE(Find("a")->absorbed);
}

TEST_F(TreeTest, ForgettingOneAbsorbedNameKeepsTheOthers) {
  Apply({.append = {Entry("a"), Entry("b")}});
  Apply({.compact = {{{"a", "b"}, Entry("ab")}}});
  EXPECT_EQ(Refusal({.forget = {"ab"}}), "not_absorbed");
  Apply({.compact = {{{"ab"}, Entry("only-b")}}, .forget = {"a"}});
  EXPECT_FALSE(Find("a"));
  EXPECT_EQ(Find("b")->entry.name, "only-b");
}

TEST_F(TreeTest, CompactionLeavesNoNearlyEmptyPages) {
  Append(0, 4000);
  TreeEdit edit;
  for (int64_t first = 0; first < 4000; first += 40) {
    edit.compact.push_back(
        {NamesOf(List(TimeIn(first, first + 39))), Entry(std::format("c{}", first))});
  }
  Apply(edit);
  pages_.pages_loaded = 0;
  EXPECT_EQ(List().size(), 100U);
  EXPECT_EQ(pages_.pages_loaded, 8U);
}

TEST_F(TreeTest, AddedColumnIsNullInOldFilesAndAWidenedOneIsUnknown) {
  Append(0, 300);
  columns_.push_back({1, "added", "BIGINT", 2});
  columns_.push_back({2, "widened", "DOUBLE", 1});
  FileEntry entry = Entry("new", 300, 2);
  const Bounds five{Int128{5}, Int128{5}, false, false, true};
  entry.bounds = BoundsSet({{1, five}, {2, Bounds{1.0, 1.0, false, false, true}}});
  Apply({.append = {entry}});
  EXPECT_EQ(tree_.summary.BoundsOf(columns_[1]), Union(five, Bounds::AllNull()));
  EXPECT_EQ(tree_.summary.BoundsOf(columns_[2]), Bounds{});
  EXPECT_EQ(List([&](const TreeNode& node) { return node.BoundsOf(columns_[1]).may_have_value; }),
            std::vector{entry});
}

TEST_F(TreeTest, WalkPassesOverPagesThatVersionsShare) {
  Append(0, 5000);
  std::set<Digest> seen = ReachablePages();
  const size_t old_pages = seen.size();
  const size_t made = Append(5000, 1);
  size_t files = 0;
  ASSERT_OK(WalkBlobs(
      tree_, pages_, [&](const Digest& page) { return seen.insert(page).second; },
      [&](const FileEntry&) { ++files; }));
  EXPECT_EQ(seen.size(), old_pages + made);
  EXPECT_EQ(files, 5001U % 16);
}

TEST_F(TreeTest, RandomEditsAgreeWithAPlainList) {
  std::mt19937 random(3);
  std::vector<FileEntry> model;
  int64_t time = 0;
  const auto fresh = [&] {
    ++time;
    return Entry(std::format("{}-{}", random(), time), time);
  };
  for (int round = 0; round < 300; ++round) {
    SCOPED_TRACE(round);
    TreeEdit edit;
    const size_t start = random() % (model.size() + 1);
    const size_t count =
        std::min<size_t>(random() % (round % 20 == 0 ? 600 : 20), model.size() - start);
    const auto first = model.begin() + static_cast<ptrdiff_t>(start);
    const std::vector<std::string> names = NamesOf({first, first + static_cast<ptrdiff_t>(count)});
    const auto gap = model.erase(first, first + static_cast<ptrdiff_t>(count));
    const bool compacts = count > 0 && random() % 2 == 0;
    if (compacts) {
      edit.compact.push_back({names, *model.insert(gap, fresh())});
    } else {
      edit.remove = names;
    }
    for (size_t left = random() % 50; left > 0; --left)
      edit.append.push_back(model.emplace_back(fresh()));
    Apply(edit);

    ASSERT_EQ(List(), model);
    ASSERT_EQ(tree_.summary.rows, 7 * model.size());
    for (const std::string& name : names) ASSERT_EQ(Find(name).has_value(), compacts);
    if (model.empty()) continue;
    const FileEntry& sought = model[random() % model.size()];
    ASSERT_EQ(Find(sought.name)->entry, sought);
    const auto at = static_cast<int64_t>(std::get<Int128>(*sought.bounds.Get(0).min));
    ASSERT_EQ(List(TimeIn(at, at)), std::vector{sought});
  }
}

TEST(Root, SurvivesEncodingAndIsBoundToItsToken) {
  TestTable table;
  table.Append(MakeTestFile());
  const Root root = table.Append(MakeTestFile({.seed = 2}));
  const std::string bytes = root.Encode();
  EXPECT_EQ(Root::Parse(bytes, root.token()).value(), root);
  EXPECT_FALSE(Root::Parse(bytes, table.roots[0].token()).ok());
  EXPECT_FALSE(Root::Parse(bytes, {"ticks", 3, root.token().root}).ok());
  EXPECT_FALSE(Root::Parse(bytes, {"other", 2, root.token().root}).ok());
  EXPECT_FALSE(Root::Parse(bytes + "x").ok());
  for (size_t length = 0; length < bytes.size(); ++length) {
    EXPECT_FALSE(Root::Parse(bytes.substr(0, length)).ok());
  }
}

TEST(Root, RefusesAColumnThatNoPublishCouldHaveMade) {
  const auto parses = [](uint32_t id, uint64_t added_at) {
    const Root root{
        .table = "t", .number = 3, .columns = {{id, "x", "DATE", added_at}}, .next_column_id = 2};
    return Root::Parse(root.Encode()).ok();
  };
  EXPECT_TRUE(parses(1, 3));
  EXPECT_FALSE(parses(2, 3));
  EXPECT_FALSE(parses(1, 4));
}

TEST(Tree, RefusesCountsThatThePagesDoNotBearOut) {
  const PagePtr leaf =
      Page::Make(std::vector<Page::File>{{0, {.name = "a", .stored_rows = 5, .row_groups = 1}}});
  struct OnePage : PageSource {
    PagePtr page;
    Result<std::vector<PagePtr>> Load(std::span<const Digest> /*ids*/) override {
      return std::vector{page};
    }
  } source;
  source.page = leaf;
  Tree tree{.files = leaf->id(), .summary = {.files = 1, .rows = 5, .row_groups = 1}};
  EXPECT_OK(ListFiles(tree, source));
  tree.summary.rows = 6;
  EXPECT_FALSE(ListFiles(tree, source).ok());
}

TEST(Root, TakesFormatTwoOnlyForWhatFormatOneLacks) {
  const Root plain{
      .table = "ticks", .number = 3, .columns = {{0, "px", "DOUBLE", 1}}, .next_column_id = 1};
  EXPECT_EQ(plain.Encode()[4], 1);
  std::vector<Root> richer(5, plain);
  richer[0].columns[0].stored_names = {{"p", 1, 3}, {"px", 2}};
  richer[1].columns[0].type_chosen = true;
  richer[2].dropped_columns = {"secret"};
  richer[3].properties = {{"order", "sym"}, {"", ""}};
  richer[4].remarks = {{"source", "snapshot 7"}};
  for (const Root& root : richer) {
    EXPECT_EQ(root.Encode()[4], 2);
    EXPECT_EQ(Root::Parse(root.Encode()).value(), root);
  }
}

TEST(Root, OfAnUpgradedTableHasFormatFiveWithMovesAndWithout) {
  Root root{.table = "ticks", .number = 3};
  MarkUpgraded(root);
  for (const std::optional<Digest>& moves : {std::optional<Digest>(), std::optional(Sha256("m"))}) {
    root.tree.moves = moves;
    EXPECT_EQ(root.Encode()[4], 5);
    EXPECT_EQ(Root::Parse(root.Encode()).value(), root);
  }
  EXPECT_EQ(RulesSince(root), 3);
}

TEST(Root, NumberThatNoTokenCanNameIsRefused) {
  EXPECT_OK(Root::Parse(Root{.table = "ticks", .number = kVersionNumberMax}.Encode()));
  EXPECT_FALSE(Root::Parse(Root{.table = "ticks", .number = kVersionNumberMax + 1}.Encode()).ok());
  EXPECT_FALSE(Root::Parse(Root{.table = "ticks", .number = 0}.Encode()).ok());
}

TEST(FileEntry, BoundsFollowTheTablesColumns) {
  const TestFile file = MakeTestFile();
  const std::vector<Column> columns = {{0, "C0", "DOUBLE", 1},
                                       {1, "c1", "BIGINT", 5},
                                       {2, "absent", "BIGINT", 1},
                                       {3, "day", "DATE", 1, true}};
  const Bounds day{Int128{9}, Int128{9}, false, false, true};
  const FileEntry entry =
      DescribeFile("f", *file.footer, columns, 4, {{{{"day", "1970-01-10"}, day}}});
  // The entry rounds 199 outwards, and the footer does not.
  EXPECT_EQ(entry.BoundsOf(columns[0]), (Bounds{0.0, 200.0, false, false, true}));
  EXPECT_EQ(RowGroupBounds(entry, *file.footer, columns[0])[1],
            (Bounds{100.0, 199.0, false, false, true}));
  EXPECT_EQ(RowGroupBounds(entry, *file.footer, columns[3])[1], day);
  for (const Column& unsupplied : {columns[1], columns[2]}) {
    EXPECT_FALSE(SupplyingColumn(entry, *file.footer, unsupplied));
    EXPECT_EQ(entry.BoundsOf(unsupplied), Bounds::AllNull());
    EXPECT_EQ(RowGroupBounds(entry, *file.footer, unsupplied)[0], Bounds::AllNull());
  }
}

}  // namespace
}  // namespace lacuna::format
