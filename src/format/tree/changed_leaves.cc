#include "format/tree/changed_leaves.h"

#include <set>

#include "format/tree/page_search.h"

namespace lacuna::format {
namespace {

using Level = std::vector<PagePtr>;

int HeightOf(const Level& pages) { return pages.empty() ? -1 : pages.front()->level(); }

Result<Level> LoadLevel(const std::set<Digest>& ids, int above, PageSource& source) {
  LACUNA_ASSIGN(Level pages, LoadPages(std::vector(ids.begin(), ids.end()), source));
  for (const PagePtr& page : pages) {
    if (page->level() != above - 1) return BadTree("a page is out of place");
  }
  return pages;
}

std::set<Digest> ChildrenOf(const Level& pages) {
  std::set<Digest> ids;
  for (const PagePtr& page : pages) {
    for (const Page::Child& child : page->children()) ids.insert(child.page);
  }
  return ids;
}

}  // namespace

Result<Level> ChangedLeaves(const std::optional<Digest>& earlier,
                            const std::optional<Digest>& later, PageSource& source) {
  if (!later || later == earlier) return Level();
  LACUNA_ASSIGN(Level ours, LoadPages({&*later, 1}, source));
  Level theirs;
  if (earlier) {
    LACUNA_ASSIGN(theirs, LoadPages({&*earlier, 1}, source));
  }
  while (HeightOf(ours) > 0) {
    const int height = HeightOf(ours);
    while (HeightOf(theirs) > height) {
      LACUNA_ASSIGN(theirs, LoadLevel(ChildrenOf(theirs), HeightOf(theirs), source));
    }
    std::set<Digest> our_children = ChildrenOf(ours);
    if (HeightOf(theirs) == height) {
      std::set<Digest> their_children = ChildrenOf(theirs);
      std::erase_if(our_children, [&](const Digest& id) { return their_children.erase(id) > 0; });
      if (height == 1) their_children.clear();  // Their leaves are of no use.
      LACUNA_ASSIGN(theirs, LoadLevel(their_children, height, source));
    }
    LACUNA_ASSIGN(ours, LoadLevel(our_children, height, source));
  }
  return ours;
}

}  // namespace lacuna::format
