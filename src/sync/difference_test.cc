#include "sync/difference.h"

#include <gtest/gtest.h>

#include "base/result_testing.h"
#include "format/format_testing.h"
#include "format/tree/tree_edit.h"

namespace lacuna::sync {
namespace {

TEST(Difference, KnowsAFileThatWasMergedOverAThousandTimes) {
  constexpr size_t kMerges = 1100;
  format::MemoryPages pages;
  format::Tree tree;
  const auto apply = [&](const format::TreeEdit& edit) {
    const format::EditedTree edited = *format::EditTree(tree, {}, edit, pages);
    pages.Add(edited.pages);
    tree = edited.tree;
  };
  const auto file = [](const std::string& name) {
    return format::FileEntry{.name = name, .id = Sha256(name)};
  };
  std::string grown = "first";
  apply({.append = {file(grown)}});
  for (size_t i = 0; i < kMerges; ++i) {
    const std::string added = std::format("hour-{}", i);
    const std::string merged = std::format("merged-{}", i);
    apply({.append = {file(added)}});
    apply({.compact = {{{grown, added}, file(merged)}}});
    grown = merged;
  }
  const Result<Difference> difference = Difference::Load(pages, tree);
  ASSERT_OK(difference);
  EXPECT_EQ(difference->size(), kMerges + 1);
  EXPECT_EQ(difference->Unwanted().at("first"), Sha256("first"));
}

}  // namespace
}  // namespace lacuna::sync
