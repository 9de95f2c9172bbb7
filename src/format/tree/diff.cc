#include "format/tree/diff.h"

#include <algorithm>
#include <iterator>
#include <set>
#include <utility>

namespace lacuna::format {
namespace {

// On one level of one tree.
constexpr size_t kPagesMax = 256;

// The pages of one tree that are left to compare. They are all on one level.
struct Side {
  std::vector<Digest> ids;
  std::vector<PagePtr> pages;  // once loaded
  std::vector<FileEntry> files;

  explicit Side(const Tree& tree) {
    if (tree.files) ids.push_back(*tree.files);
  }

  Status Load(PageSource& source) {
    if (ids.empty() || !pages.empty()) return {};
    LACUNA_ASSIGN(pages, source.Load(ids));
    std::erase(pages, nullptr);
    return {};
  }

  int level() const { return pages.empty() ? -1 : pages.front()->level(); }

  void Descend(uint64_t written_since = 0) {
    ids.clear();
    for (const PagePtr& page : std::exchange(pages, {})) {
      for (const Page::Child& child : page->children()) {
        if (child.summary.written_at_max >= written_since) ids.push_back(child.page);
      }
      for (const Page::File& file : page->files()) {
        if (file.entry.written_at >= written_since) files.push_back(file.entry);
      }
    }
  }

  void Drop(const std::set<Digest>& shared) {
    std::erase_if(ids, [&](const Digest& id) { return shared.contains(id); });
    std::erase_if(pages, [&](const PagePtr& page) { return shared.contains(page->id()); });
  }
};

std::vector<FileEntry> Except(const Side& side, const Side& other) {
  std::set<Digest> ids;
  for (const FileEntry& file : other.files) ids.insert(file.id);
  std::vector<FileEntry> rest;
  std::ranges::copy_if(side.files, std::back_inserter(rest),
                       [&](const FileEntry& file) { return !ids.contains(file.id); });
  return rest;
}

}  // namespace

Result<TreeDiff> DiffTrees(const Tree& before, const Tree& after, PageSource& source) {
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

Result<std::vector<FileEntry>> FilesSince(const Tree& tree, uint64_t version, PageSource& source) {
  Side side(tree);
  while (!side.ids.empty() && side.ids.size() <= kPagesMax) {
    LACUNA_TRY(side.Load(source));
    side.Descend(version);
  }
  return std::move(side.files);
}

Result<std::vector<FileEntry>> NewestFiles(const Tree& tree, PageSource& source) {
  return FilesSince(tree, tree.summary.written_at_max, source);
}

}  // namespace lacuna::format
