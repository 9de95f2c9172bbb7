#include "publish/folder_removals.h"

#include <algorithm>

#include "base/text.h"
#include "format/tree/name_prefix.h"
#include "format/tree/notes.h"
#include "publish/columns/partition.h"

namespace lacuna::publish {
namespace {

// Those of `names` that stand for a file of the tree, with it.
Result<std::vector<std::pair<std::string, format::NamedFile>>> Present(
    const format::Tree& tree, format::PageSource& pages, std::vector<std::string> names) {
  LACUNA_ASSIGN(auto found, format::FindFiles(tree, pages, names));
  std::vector<std::pair<std::string, format::NamedFile>> files;
  for (size_t i = 0; i < names.size(); ++i) {
    if (auto& file = found[i]) files.emplace_back(std::move(names[i]), *std::move(file));
  }
  return files;
}

// A file that was published by itself has its folders' values, but only its last name.
Status CheckNoneStays(const format::Tree& tree, format::PageSource& pages, PlaceComparer& places,
                      const std::string& folder, const std::set<std::string>& going) {
  const auto values = PartitionOf(folder + "file");
  if (!values.ok() || std::ssize(*values) != std::ranges::count(folder, '/')) return {};
  LACUNA_ASSIGN(std::vector<std::string> names, format::NamesWithPrefix(tree, pages, ""));
  std::erase_if(names, [&](const std::string& name) {
    return name.find('/') != name.npos || format::IsNoteName(name) || going.contains(name);
  });
  LACUNA_ASSIGN(const auto files, Present(tree, pages, std::move(names)));
  for (const auto& [name, file] : files) {
    if (file.entry.rows == 0 ||
        !places.IsWithin(Place::Of(*values), Place::Of(file.entry.partition))) {
      continue;
    }
    return Fail(Code::kConflict, Reason::kRowsInDoubt,
                "'{}' has the values of {} too, but its name has no folder; give it a --remove of "
                "its own, or name the files that are to leave",
                Printable(name), Printable(folder));
  }
  return {};
}

}  // namespace

Result<std::set<std::string>> ExpandRemovals(const format::Tree& tree, format::PageSource& pages,
                                             PlaceComparer& places,
                                             std::span<const std::string> asked) {
  std::set<std::string> removed;
  std::set<std::string> holders;
  std::vector<std::string> matched;
  for (const std::string& folder : asked) {
    std::vector<std::string> names;
    if (folder.ends_with('/')) {
      const size_t value = folder.find('=');
      const size_t plain = value == folder.npos ? folder.size() : folder.rfind('/', value) + 1;
      LACUNA_ASSIGN(names, format::NamesWithPrefix(tree, pages, folder.substr(0, plain)));
      std::erase_if(names, [&](const auto& name) { return !places.SpellingOf(folder, name); });
    }
    LACUNA_ASSIGN(const auto files, Present(tree, pages, std::move(names)));
    for (const auto& [name, file] : files) {
      removed.insert(name);
      holders.insert(file.entry.name);
    }
    if (files.empty()) {
      removed.insert(folder);
    } else {
      matched.push_back(folder);
    }
  }
  holders.insert(removed.begin(), removed.end());
  for (const std::string& folder : matched)
    LACUNA_TRY(CheckNoneStays(tree, pages, places, folder, holders));
  return removed;
}

std::vector<std::string> RemovedFolders(PlaceComparer& places, std::span<const std::string> asked,
                                        const std::set<std::string>& removed) {
  std::set<std::string> folders;
  for (const std::string& folder : asked) {
    if (!folder.ends_with('/')) continue;
    folders.insert(folder);
    for (const std::string& name : removed)
      folders.insert(places.SpellingOf(folder, name).value_or(folder));
  }
  return {folders.begin(), folders.end()};
}

}  // namespace lacuna::publish
