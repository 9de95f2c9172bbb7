#include "format/tree/name_prefix.h"

#include <gtest/gtest.h>

#include <set>

#include "format/format_testing.h"
#include "format/tree/tree_edit.h"

namespace lacuna::format {
namespace {

TEST(NamesWithPrefix, FindsExactlyTheRangeAcrossPages) {
  std::set<std::string> all;
  TreeEdit edit;
  for (int i = 0; i < 20'000; ++i) {
    edit.append.push_back({.name = std::format("{}/{}", i % 37, i)});
    all.insert(edit.append.back().name);
  }
  MemoryPages pages;
  const EditedTree edited = *EditTree({}, {}, edit, pages);
  pages.Add(edited.pages);
  for (const std::string prefix : {"", "0/", "1", "1/", "36/", "9/", "!", "z", "5/5"}) {
    std::vector<std::string> expected(all.begin(), all.end());
    std::erase_if(expected, [&](const std::string& name) { return !name.starts_with(prefix); });
    EXPECT_EQ(*NamesWithPrefix(edited.tree, pages, prefix), expected) << prefix;
  }
}

TEST(PrefixesInUse, FindsTheFirstNameOfAnyPage) {
  TreeEdit edit;
  std::vector<std::string> asked = {"!", "z"};
  std::set<std::string> used;
  for (int i = 0; i < 40'000; ++i) {
    asked.push_back(std::format("{}/", i));
    if (i % 2 == 1) continue;
    edit.append.push_back({.name = asked.back() + "file"});
    used.insert(asked.back());
  }
  MemoryPages pages;
  const EditedTree edited = *EditTree({}, {}, edit, pages);
  pages.Add(edited.pages);
  EXPECT_EQ(*PrefixesInUse(edited.tree, pages, asked), std::vector(used.begin(), used.end()));
  EXPECT_TRUE(PrefixesInUse({}, pages, asked)->empty());
}

}  // namespace
}  // namespace lacuna::format
