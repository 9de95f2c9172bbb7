// A series of pages, joined into trees that are then read and edited.
#include <set>

#include "base/bytes.h"
#include "format/format_testing.h"
#include "format/tree/tree.h"
#include "format/tree/tree_edit.h"
#include "fuzzer.h"

namespace lacuna::format {
namespace {

// No fuzzer can guess a hash, so a child's first byte picks one of the earlier pages.
PagePtr Link(const PagePtr& page, std::span<const PagePtr> earlier) {
  if (page->level() == 0 || earlier.empty()) return page;
  std::vector<Page::Child> children = page->children();
  for (Page::Child& child : children)
    child.page = earlier[child.page.bytes[0] % earlier.size()]->id();
  return Page::Make(page->kind(), page->level(), std::move(children));
}

void Use(const Tree& tree, MemoryPages& pages) {
  std::set<Digest> seen;
  std::vector<std::string> names = {"a", "b"};
  const Status walked = WalkBlobs(
      tree, pages, [&](const Digest& page) { return seen.insert(page).second; },
      [&](const FileEntry& file) { names.push_back(file.name); });
  if (!walked.ok()) return;
  const std::vector<Column> columns = {{0, "c0", "BIGINT", 1}, {1, "c1", "DOUBLE", 2}};
  const auto keep = [&](const TreeNode& node) { return node.BoundsOf(columns[0]).may_have_value; };
  std::ignore = ListFiles(tree, pages, keep);
  std::ignore = FindFiles(tree, pages, names);
  std::ignore =
      EditTree(tree, columns, {.remove = {names.back()}, .append = {{.name = "new"}}}, pages);
}

}  // namespace
}  // namespace lacuna::format

void lacuna::Fuzz(std::string_view input) {
  using namespace format;
  std::vector<PagePtr> linked;
  Tree tree;
  for (ByteReader in(input); !in.rest().empty();) {
    const Result<PagePtr> page = Page::Parse(std::string(in.String()));
    if (!page.ok()) continue;
    linked.push_back(Link(*page, linked));
    (linked.back()->kind() == Page::Kind::kFiles ? tree.files : tree.names) = linked.back()->id();
  }
  MemoryPages pages;
  pages.Add(linked);
  Use(tree, pages);
}
