#include "format/tree/name_prefix.h"

#include <algorithm>

#include "format/tree/notes.h"
#include "format/tree/page_search.h"
#include "format/tree/tree.h"

namespace lacuna::format {

Result<std::vector<Page::Name>> RecordsWithPrefix(const Tree& tree, PageSource& source,
                                                  const std::string& prefix) {
  std::vector<Page::Name> records;
  std::vector<Digest> level;
  if (tree.names) level.push_back(*tree.names);
  while (!level.empty()) {
    LACUNA_ASSIGN(const std::vector<PagePtr> pages, LoadPages(level, source));
    level.clear();
    for (const PagePtr& page : pages) {
      for (const Page::Name& record : page->names()) {
        if (record.name.starts_with(prefix)) records.push_back(record);
      }
      const std::vector<Page::Child>& children = page->children();
      if (children.empty()) continue;
      const size_t first = ChildFor(children, prefix);
      for (size_t i = first; i < children.size(); ++i) {
        if (i > first && !children[i].first_key.starts_with(prefix)) break;
        level.push_back(children[i].page);
      }
    }
  }
  return records;
}

Result<std::vector<std::string>> NamesWithPrefix(const Tree& tree, PageSource& source,
                                                 const std::string& prefix) {
  LACUNA_ASSIGN(std::vector<Page::Name> records, RecordsWithPrefix(tree, source, prefix));
  std::vector<std::string> names;
  names.reserve(records.size());
  for (Page::Name& record : records) names.push_back(std::move(record.name));
  return names;
}

Result<std::set<std::string>> HoldersOfPrefix(const Tree& tree, PageSource& source,
                                              const std::string& prefix) {
  constexpr size_t kNamesAtOnce = 4096;
  LACUNA_ASSIGN(std::vector<std::string> names, NamesWithPrefix(tree, source, prefix));
  std::erase_if(names, IsNoteName);
  std::set<std::string> holders;
  for (size_t first = 0; first < names.size(); first += kNamesAtOnce) {
    const auto some = std::span(names).subspan(first, std::min(kNamesAtOnce, names.size() - first));
    LACUNA_ASSIGN(const auto found, FindFiles(tree, source, some));
    for (const std::optional<NamedFile>& named : found) {
      if (named) holders.insert(named->entry.name);
    }
  }
  return holders;
}

Result<std::vector<std::string>> PrefixesInUse(const Tree& tree, PageSource& source,
                                               std::vector<std::string> prefixes) {
  std::vector<std::string> used;
  if (!tree.names) return used;
  std::ranges::sort(prefixes);
  PageSearch search(source);
  for (std::string& prefix : prefixes) {
    const std::string* next = nullptr;  // the first name that is not below the prefix
    for (std::optional<Digest> id = tree.names; id;) {
      if (!search.IsLoaded(*id)) LACUNA_TRY(search.Load({*id}));
      const Page& page = search.Loaded(*id);
      const auto record = std::ranges::lower_bound(page.names(), prefix, {}, &Page::Name::name);
      if (record != page.names().end()) next = &record->name;
      const std::vector<Page::Child>& children = page.children();
      id.reset();
      if (children.empty()) continue;
      const size_t child = ChildFor(children, prefix);
      if (child + 1 < children.size()) next = &children[child + 1].first_key;
      id = children[child].page;
    }
    if (next != nullptr && next->starts_with(prefix)) used.push_back(std::move(prefix));
  }
  return used;
}

}  // namespace lacuna::format
