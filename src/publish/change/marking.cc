#include "publish/change/marking.h"

#include <ranges>

#include "publish/rows/sort_order.h"

namespace lacuna::publish {

Means MeansOf(const format::Root& root, Means usual) {
  const auto chosen = root.properties.find(kMarksProperty);
  if (chosen == root.properties.end()) return usual;
  return chosen->second == kMarksOn ? Means::kMark : Means::kErase;
}

Result<bool> KeepsRowNumbers(Table& table, const format::NamedFile& file, uint64_t rows) {
  if (file.absorbed || file.entry.stored_rows != rows) return false;
  if (file.id == file.entry.id) return true;
  LACUNA_ASSIGN(const auto footers, table.Footers({&file.entry, 1}));
  return FindKeyValue(*footers.front(), kOrderKey).empty();
}

Status SetMarks(Table& table, const format::Tree& tree, const Change& change, Removed& removed) {
  const auto keys = std::views::keys(change.marks);
  const std::vector<std::string> names(keys.begin(), keys.end());
  LACUNA_ASSIGN(auto found, format::FindFiles(tree, table, names));
  for (size_t i = 0; i < names.size(); ++i) {
    const auto& [state, marks] = change.marks.at(names[i]);
    std::optional<format::NamedFile>& named = found[i];
    if (!named || named->absorbed || named->entry.state() != state) {
      return Fail(Code::kConflict, Reason::kFileReplaced,
                  "another commit has changed '{}'; start again from the latest version", names[i]);
    }
    if (named->entry.marks == marks) continue;
    removed.rows += marks.Without(named->entry.marks).count();
    named->entry.marks = marks;
    removed.thinned[names[i]] = std::move(named->entry);
  }
  return {};
}

}  // namespace lacuna::publish
