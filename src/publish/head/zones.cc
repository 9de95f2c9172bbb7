#include "publish/head/zones.h"

#include <algorithm>
#include <map>
#include <tuple>

#include "format/column_zones.h"
#include "format/tree/page.h"
#include "mend/metadata.h"

namespace lacuna::publish {
namespace {

using File = format::Page::File;

// In the table's order. Each lies in a page that the draft has made.
std::vector<const File*> NewFiles(const Draft& draft) {
  std::vector<const File*> files;
  for (const format::PagePtr& page : draft.pages) {
    for (const File& file : page->files()) {
      if (file.entry.written_at == draft.root.number) files.push_back(&file);
    }
  }
  std::ranges::sort(files, {},
                    [](const File* file) { return std::tie(file->position, file->entry.name); });
  return files;
}

// A footer that Arrow can't read declares none.
format::ColumnZones DeclaredZones(const format::Footer& footer, const std::string& name) {
  const mend::ColumnOrigin column{name, name};
  format::ColumnZones zones;
  const Result<mend::Zones> declared = mend::ZonesIn(footer.bytes(), {&column, 1});
  if (!declared.ok()) return zones;
  for (const auto& [steps, zone] : *declared) {
    if (zone != "UTC") zones[std::vector(steps.begin() + 1, steps.end())] = zone;
  }
  return zones;
}

}  // namespace

Result<bool> RecordZones(Table& table, Draft& draft) {
  format::Root& root = draft.root;
  if (root.files_added == 0 || root.operation == "compact") return false;
  const bool starts_afresh = root.files_added == root.tree.summary.files;
  const std::vector<const File*> files = NewFiles(draft);
  if (files.empty()) return false;

  // This leaves out the zones of columns that the table no longer has.
  std::map<std::string, std::string> properties = root.properties;
  std::erase_if(properties, [](const auto& property) {
    return property.first.starts_with(format::kZonePropertyPrefix);
  });
  std::map<const File*, format::FooterPtr> footers;
  for (const format::Column& column : root.columns) {
    if (column.partition || !format::MayHaveZone(column.type)) continue;
    const std::string key = format::ZoneProperty(column);
    if (const auto known = root.properties.find(key); known != root.properties.end()) {
      properties.insert(*known);
      if (!starts_afresh) continue;
    }
    const auto with_values = std::ranges::find_if(
        files, [&](const File* file) { return file->entry.BoundsOf(column).may_have_value; });
    const File* const file = with_values == files.end() ? files.front() : *with_values;
    format::FooterPtr& footer = footers[file];
    if (!footer) {
      LACUNA_ASSIGN(const auto read, table.Footers({&file->entry, 1}));
      footer = read.front();
    }
    if (const auto place = format::SupplyingColumn(file->entry, *footer, column))
      properties[key] = format::EncodeZones(DeclaredZones(*footer, footer->columns()[*place].name));
  }
  if (properties == root.properties) return false;
  root.properties = std::move(properties);
  return true;
}

}  // namespace lacuna::publish
