#include "format/tree/added_files.h"

#include <algorithm>
#include <map>
#include <set>
#include <tuple>

#include "format/tree/notes.h"
#include "format/tree/page_search.h"
#include "format/tree/tree.h"

namespace lacuna::format {
namespace {

using Level = std::vector<PagePtr>;
using Found = std::vector<std::optional<NamedFile>>;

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

// The records in those leaves of `later` that `earlier` does not share, which may not all differ.
Result<std::vector<Page::Name>> ChangedNames(const Tree& earlier, const Tree& later,
                                             PageSource& source) {
  std::vector<Page::Name> names;
  if (!later.names || later.names == earlier.names) return names;
  LACUNA_ASSIGN(Level ours, LoadPages({&*later.names, 1}, source));
  Level theirs;
  if (earlier.names) {
    LACUNA_ASSIGN(theirs, LoadPages({&*earlier.names, 1}, source));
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
  for (const PagePtr& leaf : ours) std::ranges::copy(leaf->names(), std::back_inserter(names));
  std::erase_if(names, [](const Page::Name& record) { return IsNoteName(record.name); });
  std::ranges::sort(names, {},
                    [](const auto& record) { return std::tie(record.position, record.name); });
  return names;
}

// An added file whose rows are now in a file with older ones.
struct Buried {
  std::string name;
  NamedFile found;  // In the version that the search has reached.
  size_t place = 0;
};

Error RowsMixed(const Root& earlier, const Buried& file) {
  return Fail(Code::kInvalid, Reason::kRowsMixed,
              "the rows of '{}' can no longer be told from those of {}@{}, since '{}' has both and "
              "was changed; compare the two versions with EXCEPT ALL",
              file.name, earlier.table, earlier.number, file.found.entry.name);
}

Status Unearth(std::vector<Buried> buried, const Root& earlier, Root version, PageSource& pages,
               const ParentSource& parent_of, std::map<size_t, FileEntry>& files) {
  while (!buried.empty()) {
    // A rollback's files come from the version that it went back to, and not from its parent.
    const std::optional<Digest> files_now = version.tree.files;
    const bool went_back = version.operation.starts_with("rollback");
    do {
      if (!version.parent) return RowsMixed(earlier, buried.front());
      LACUNA_ASSIGN(version, parent_of(version));
    } while (went_back && version.tree.files != files_now);
    std::vector<std::string> names(buried.size());
    std::ranges::transform(buried, names.begin(), &Buried::name);
    LACUNA_ASSIGN(const Found found, FindFiles(version.tree, pages, names));
    for (size_t i = 0; i < buried.size(); ++i) {
      const NamedFile& after = buried[i].found;
      if (!found[i] || found[i]->id != after.id ||
          (found[i]->entry.name == after.entry.name && found[i]->entry.rows != after.entry.rows)) {
        return RowsMixed(earlier, buried[i]);
      }
      buried[i].found = *found[i];
      if (!found[i]->absorbed) files[buried[i].place] = found[i]->entry;
    }
    std::erase_if(buried, [](const Buried& file) { return !file.found.absorbed; });
  }
  return {};
}

}  // namespace

Result<std::vector<FileEntry>> FindAddedFiles(const Root& earlier, const Root& later,
                                              PageSource& pages, const ParentSource& parent_of) {
  LACUNA_ASSIGN(const std::vector<Page::Name> records,
                ChangedNames(earlier.tree, later.tree, pages));
  std::vector<std::string> names(records.size());
  std::ranges::transform(records, names.begin(), &Page::Name::name);
  LACUNA_ASSIGN(const Found before, FindFiles(earlier.tree, pages, names));
  LACUNA_ASSIGN(const Found now, FindFiles(later.tree, pages, names));

  // A compaction changes the records of its inputs, so all that it has absorbed since is here.
  std::set<std::pair<std::string, Digest>> merged;
  std::set<std::string> with_old_rows;
  const auto is_old = [&](size_t i) { return before[i] && before[i]->id == now[i]->id; };
  for (size_t i = 0; i < records.size(); ++i) {
    if (!now[i]) continue;
    if (now[i]->absorbed) merged.emplace(records[i].absorber_name, records[i].absorber_id);
    if (is_old(i)) with_old_rows.insert(now[i]->entry.name);
  }

  std::map<size_t, FileEntry> files;
  std::set<std::string> taken;
  std::vector<Buried> buried;
  for (size_t i = 0; i < records.size(); ++i) {
    if (!now[i] || is_old(i) || merged.contains({records[i].name, records[i].id})) continue;
    if (with_old_rows.contains(now[i]->entry.name)) {
      buried.push_back({names[i], *now[i], i});
    } else if (taken.insert(now[i]->entry.name).second) {
      files[i] = now[i]->entry;
    }
  }
  LACUNA_TRY(Unearth(std::move(buried), earlier, later, pages, parent_of, files));
  std::vector<FileEntry> ordered;
  ordered.reserve(files.size());
  for (auto& [place, file] : files) ordered.push_back(std::move(file));
  return ordered;
}

}  // namespace lacuna::format
