#include "mirror/upkeep/tree_view.h"

#include <algorithm>
#include <map>
#include <ranges>
#include <set>
#include <span>
#include <utility>

namespace lacuna::mirror {
namespace {

// A leaf of a wide table takes tens of kilobytes.
constexpr size_t kPagesAtOnceMax = 256;

// The pages of one tree that are still to be compared, by level.
using Frontier = std::map<int, std::set<Digest>>;

std::vector<Digest> FilesOf(const format::Page& page) {
  std::vector<Digest> ids;
  for (const format::Page::File& file : page.files()) {
    std::ranges::copy(file.entry.sealed_ids(), std::back_inserter(ids));
  }
  return ids;
}

Status Start(const format::Tree& tree, format::PageSource& pages, Frontier& frontier) {
  if (!tree.files) return {};
  LACUNA_ASSIGN(const auto top, pages.Load({&*tree.files, 1}));
  frontier[top.front()->level()].insert(*tree.files);
  return {};
}

// Visits the level's pages that `other` lacks, and adds their children to `own`.
Status Descend(int level, Frontier& own, Frontier& other, format::PageSource& pages,
               size_t pages_max, const std::function<void(const format::Page&)>& visit) {
  std::vector<Digest> ids;
  std::ranges::set_difference(own[level], other[level], std::back_inserter(ids));
  if (ids.size() > pages_max) {
    return Fail(Code::kCancelled, Reason::kCancelled, "{} pages differ", ids.size());
  }
  for (size_t first = 0; first < ids.size(); first += kPagesAtOnceMax) {
    const size_t count = std::min(kPagesAtOnceMax, ids.size() - first);
    LACUNA_ASSIGN(const auto loaded, pages.Load(std::span(ids).subspan(first, count)));
    for (const format::PagePtr& page : loaded) {
      for (const format::Page::Child& child : page->children()) own[level - 1].insert(child.page);
      visit(*page);
    }
  }
  return {};
}

}  // namespace

Result<std::vector<Digest>> TreeView::Advance(const format::Tree& tree, format::PageSource& pages,
                                              size_t pages_max) {
  std::vector<Digest> changed;
  if (tree.files == tree_.files) return changed;
  Frontier old = {{0, {}}};
  Frontier now = old;
  LACUNA_TRY(Start(tree_, pages, old));
  LACUNA_TRY(Start(tree, pages, now));
  std::map<Digest, int64_t> gains;
  for (int level = std::max(old.rbegin()->first, now.rbegin()->first); level >= 0; --level) {
    LACUNA_TRY(Descend(level, old, now, pages, pages_max, [&](const format::Page& page) {
      for (const Digest& id : FilesOf(page)) --gains[id];
      Forget(page);
    }));
    LACUNA_TRY(Descend(level, now, old, pages, pages_max, [&](const format::Page& page) {
      for (const Digest& id : FilesOf(page)) ++gains[id];
      if (page.level() == 0) Open(page);
    }));
  }
  tree_ = tree;
  for (const auto& [file, gain] : gains) {
    if (gain != 0) changed.push_back(file);
  }
  return changed;
}

void TreeView::Open(const format::Page& leaf) {
  if (!opened_.insert(leaf.id()).second) return;
  for (const Digest& id : FilesOf(leaf)) ++copies_[id.Prefix()];
}

void TreeView::Forget(const format::Page& page) {
  if (opened_.erase(page.id()) == 0) return;
  for (const Digest& id : FilesOf(page)) {
    const auto copies = copies_.find(id.Prefix());
    LACUNA_CHECK(copies != copies_.end());
    if (--copies->second == 0) copies_.erase(copies);
  }
}

Status TreeView::Seek(const Digest& file, const Stretch& stretch, format::PageSource& pages) {
  return tree_.files ? SeekBelow(*tree_.files, file, stretch, pages) : Status();
}

// NOLINTNEXTLINE(misc-no-recursion): as deep as the tree
Status TreeView::SeekBelow(const Digest& page_id, const Digest& file, const Stretch& stretch,
                           format::PageSource& pages) {
  if (HasSeen(file) || opened_.contains(page_id)) return {};
  LACUNA_ASSIGN(const auto loaded, pages.Load({&page_id, 1}));
  const format::PagePtr& page = loaded.front();
  if (!page) return {};
  bool all_opened = true;
  for (const format::Page::Child& child : std::views::reverse(page->children())) {
    if (stretch.MayMeet(child.summary)) LACUNA_TRY(SeekBelow(child.page, file, stretch, pages));
    all_opened = all_opened && opened_.contains(child.page);
  }
  if (all_opened) Open(*page);
  return {};
}

Status TreeView::List(const Stretch& stretch, format::PageSource& pages,
                      const std::function<bool(const format::FileEntry&)>& take) const {
  std::vector<Digest> ahead;
  if (tree_.files) ahead.push_back(*tree_.files);
  while (!ahead.empty()) {
    LACUNA_ASSIGN(const auto loaded, pages.Load({&ahead.back(), 1}));
    ahead.pop_back();
    for (const format::Page::Child& child : loaded.front()->children()) {
      if (stretch.MayMeet(child.summary)) ahead.push_back(child.page);
    }
    for (const format::Page::File& file : std::views::reverse(loaded.front()->files())) {
      if (stretch.MayMeet(file.entry) && !take(file.entry)) return {};
    }
  }
  return {};
}

}  // namespace lacuna::mirror
