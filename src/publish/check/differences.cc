#include "publish/check/differences.h"

#include <algorithm>
#include <set>

#include "rules/record/contents.h"

namespace lacuna::publish {

using format::FileEntry;

Result<std::array<std::vector<FileEntry>, 2>> Differences(Table& table, const format::Tree& before,
                                                          const format::Tree& after) {
  std::array<std::vector<FileEntry>, 2> files;
  std::array<std::set<Digest>, 2> levels;
  if (before.files) levels[0].insert(*before.files);
  if (after.files) levels[1].insert(*after.files);
  while (!levels[0].empty() || !levels[1].empty()) {
    std::array<std::set<Digest>, 2> below;
    for (size_t side = 0; side < 2; ++side) {
      std::vector<Digest> own;
      std::ranges::set_difference(levels[side], levels[1 - side], std::back_inserter(own));
      LACUNA_ASSIGN(const auto pages, format::LoadPages(own, table));
      for (const format::PagePtr& page : pages) {
        for (const auto& child : page->children()) below[side].insert(child.page);
        for (const auto& file : page->files()) files[side].push_back(file.entry);
      }
    }
    levels = std::move(below);
  }
  std::array<std::set<rules::Published>, 2> seen;
  for (size_t side = 0; side < 2; ++side) {
    for (const FileEntry& file : files[side]) seen[side].insert({file.name, file.id});
  }
  for (size_t side = 0; side < 2; ++side) {
    std::erase_if(files[side], [&](const FileEntry& file) {
      return seen[1 - side].contains({file.name, file.id});
    });
  }
  return files;
}

}  // namespace lacuna::publish
