#include "format/tree/name_prefix.h"

#include "format/tree/page_search.h"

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

}  // namespace lacuna::format
