#include "host/follow/tree_diff.h"

#include <algorithm>
#include <iterator>
#include <set>
#include <utility>

namespace lacuna::host::follow {
namespace {

// On one level of one tree.
constexpr size_t kPagesMax = 256;

// The pages of one tree that are left to compare. They are all on one level.
struct Side {
  std::vector<Digest> ids;
  std::vector<format::PagePtr> pages;  // once loaded
  std::vector<format::FileEntry> files;

  explicit Side(const format::Tree& tree) {
    if (tree.files) ids.push_back(*tree.files);
  }

  Status Load(format::PageSource& source) {
    if (ids.empty() || !pages.empty()) return {};
    LACUNA_ASSIGN(pages, source.Load(ids));
    std::erase(pages, nullptr);
    return {};
  }

  int level() const { return pages.empty() ? -1 : pages.front()->level(); }

  void Descend(uint64_t written_since = 0) {
    ids.clear();
    for (const format::PagePtr& page : std::exchange(pages, {})) {
      for (const format::Page::Child& child : page->children()) {
        if (child.summary.written_at_max >= written_since) ids.push_back(child.page);
      }
      for (const format::Page::File& file : page->files()) {
        if (file.entry.written_at >= written_since) files.push_back(file.entry);
      }
    }
  }

  void Drop(const std::set<Digest>& shared) {
    std::erase_if(ids, [&](const Digest& id) { return shared.contains(id); });
    std::erase_if(pages, [&](const format::PagePtr& page) { return shared.contains(page->id()); });
  }
};

std::vector<format::FileEntry> Except(const Side& side, const Side& other) {
  std::set<Digest> ids;
  for (const format::FileEntry& file : other.files) ids.insert(file.id);
  std::vector<format::FileEntry> rest;
  std::ranges::copy_if(side.files, std::back_inserter(rest),
                       [&](const format::FileEntry& file) { return !ids.contains(file.id); });
  return rest;
}

}  // namespace

Result<TreeDiff> DiffTrees(const format::Tree& before, const format::Tree& after,
                           format::PageSource& source) {
  Side old(before);
  Side now(after);
  while (!old.ids.empty() || !now.ids.empty()) {
    const std::set old_ids(old.ids.begin(), old.ids.end());
    old.Drop({now.ids.begin(), now.ids.end()});
    now.Drop(old_ids);
    if (std::max(old.ids.size(), now.ids.size()) > kPagesMax) return TreeDiff();
    LACUNA_TRY(old.Load(source));
    LACUNA_TRY(now.Load(source));
    // The trees may differ in height.
    const int level = std::max(old.level(), now.level());
    if (old.level() == level) old.Descend();
    if (now.level() == level) now.Descend();
  }
  return TreeDiff{Except(now, old), Except(old, now)};
}

Result<std::vector<format::FileEntry>> FilesSince(const format::Tree& tree, uint64_t version,
                                                  format::PageSource& source) {
  Side side(tree);
  while (!side.ids.empty() && side.ids.size() <= kPagesMax) {
    LACUNA_TRY(side.Load(source));
    side.Descend(version);
  }
  return std::move(side.files);
}

Result<std::vector<format::FileEntry>> NewestFiles(const format::Tree& tree,
                                                   format::PageSource& source) {
  return FilesSince(tree, tree.summary.written_at_max, source);
}

}  // namespace lacuna::host::follow
