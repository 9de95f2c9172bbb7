#include "publish/record/earlier_exports.h"

#include <algorithm>
#include <iterator>
#include <set>
#include <string_view>
#include <vector>

#include "format/tree/name_prefix.h"
#include "format/tree/notes.h"
#include "format/tree/tree.h"
#include "publish/input/provenance.h"
#include "publish/merge/merge_files.h"
#include "publish/rows/parts.h"

namespace lacuna::publish {

Result<std::vector<rules::Published>> ListMergedElsewhere(Table& table, const format::Tree& tree) {
  LACUNA_ASSIGN(const auto records, format::RecordsWithPrefix(tree, table, ""));
  std::set<std::string_view> absorbers;
  std::vector<rules::Published> files;
  for (const format::Page::Name& record : records) {
    if (format::IsNoteName(record.name)) continue;
    absorbers.insert(record.absorber_name);
    if (IsMergedName(record.name)) files.push_back({record.name, record.id});
  }
  std::erase_if(files, [&](const rules::Published& file) { return absorbers.contains(file.name); });
  return files;
}

std::vector<Part> PartsWithin(const rules::Published& file, const format::NamedFile& holder,
                              const format::Footer& footer) {
  std::vector<Part> parts = PartsOf(footer);
  if (!holder.absorbed) return parts;
  const auto own = std::ranges::find(parts, file.name, &Part::name);
  if (own == parts.end()) return {};
  std::vector<Part> within;
  std::copy_if(own + 1, parts.end(), std::back_inserter(within),
               [&](const Part& part) { return Contains(*own, part); });
  return within;
}

Status LinkEarlierExports(Table& table, const format::Root& root, rules::Contents& contents) {
  LACUNA_ASSIGN(const auto noted, contents.Untold());
  if (noted) return {};
  std::vector<rules::Published> untold;
  LACUNA_ASSIGN(const std::vector<rules::Published> merged, ListMergedElsewhere(table, root.tree));
  for (const rules::Published& file : merged) {
    LACUNA_ASSIGN(const auto found, format::FindFiles(root.tree, table, {&file.name, 1}));
    const std::optional<format::NamedFile>& holder = found.front();
    if (!holder) continue;
    const rules::Place place = rules::Place::Of(holder->entry.partition);
    LACUNA_TRY(contents.Load({&file.id, 1}));
    LACUNA_ASSIGN(const rules::Twin published, contents.Find(file, place));
    if (published.fate == rules::Fate::kNew) continue;
    LACUNA_ASSIGN(const auto footers, table.Footers({&holder->entry, 1}));
    const std::vector<Part> parts = PartsWithin(file, *holder, *footers.front());
    if (parts.empty()) untold.push_back(file);
    Provenance ancestors;
    for (const Part& part : parts) ancestors.push_back({part.name, part.id, Ancestor::Role::kPart});
    const std::string above = FoldersAboveExport(file.name, ancestors);
    for (const Part& part : parts) {
      const rules::Published own{above + part.name, part.id};
      LACUNA_TRY(contents.Load({&own.id, 1}));
      LACUNA_ASSIGN(const rules::Twin known, contents.Find(own, place));
      if (known.fate < rules::Fate::kRemoved) continue;
      contents.Recall(own, place);
      LACUNA_TRY(contents.Adopt(own, {file}, ""));
    }
  }
  contents.SetUntold(untold);
  return {};
}

}  // namespace lacuna::publish
