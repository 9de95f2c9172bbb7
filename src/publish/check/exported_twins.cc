#include "publish/check/exported_twins.h"

#include <algorithm>
#include <map>

#include "publish/change/advice.h"
#include "publish/export/export_paths.h"

namespace lacuna::publish {

void FindExportedTwins(const Table& table, const format::Root& root,
                       std::span<const format::FileEntry> files, std::vector<Finding>& findings) {
  std::map<std::string, const format::FileEntry*> originals;  // by their exports' names
  for (const format::FileEntry& file : files) {
    std::string exported = WithoutValueFolders(file.name);
    if (exported != file.name && file.live_rows() > 0)
      originals.emplace(std::move(exported), &file);
  }
  for (const format::FileEntry& file : files) {
    const auto found = originals.find(file.name);
    if (found == originals.end()) continue;
    const format::FileEntry& original = *found->second;
    const auto is_alike = [&](const format::Column& column) {
      const format::Bounds a = file.BoundsOf(column);
      const format::Bounds b = original.BoundsOf(column);
      return a.min == b.min && a.max == b.max;
    };
    if (file.live_rows() != original.live_rows() || !std::ranges::all_of(root.columns, is_alike))
      continue;
    findings.push_back(
        {file.name,
         {"doubled_rows", "",
          std::format("it has the name, row count and bounds of an export of '{}', so its rows may "
                      "count twice",
                      original.name),
          "take it out: " + Command(table, "--remove " + Quoted(file.name))}});
  }
}

}  // namespace lacuna::publish
