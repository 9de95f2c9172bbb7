#include "publish/columns/drift.h"

#include <algorithm>
#include <sstream>

#include "format/columns/widening.h"
#include "format/token.h"

namespace lacuna::publish {
namespace {

// Ranges of version numbers, as in "1-7 12-12".
constexpr const char* kAcceptedProperty = "column_changes_allowed";
constexpr size_t kNamedMax = 8;

std::string Listed(std::span<const std::string> names) {
  std::string text;
  for (const std::string& name : names.first(std::min(names.size(), kNamedMax)))
    text += std::format("{}'{}'", text.empty() ? "" : ", ", name);
  if (names.size() > kNamedMax) text += std::format(" and {} more", names.size() - kNamedMax);
  return text;
}

// What `all` has and `other` lacks, but for the fields of such a column.
std::vector<std::string> Lacking(const Supply& all, const Supply& other) {
  std::vector<std::string> names;
  for (const auto& [key, name] : all) {
    if (other.contains(key)) continue;
    const std::string outer = key.substr(0, key.rfind('.'));
    if (outer == key || !all.contains(outer) || other.contains(outer)) names.push_back(name);
  }
  return names;
}

}  // namespace

Supply SupplyOf(std::span<const format::Column> columns, const format::FileEntry& file,
                std::span<const format::FileFacts::Column> own) {
  std::map<std::string, std::string_view> types;
  for (const auto& column : own) types[format::FoldCase(column.name)] = column.type;
  for (const auto& value : file.partition) types.try_emplace(format::FoldCase(value.column));
  Supply supply;
  for (const format::Column& column : columns) {
    std::vector<std::string_view> names = {column.name};
    for (const auto& stored : column.stored_names) names.emplace_back(stored.name);
    for (const std::string_view name : names) {
      const auto type = types.find(format::FoldCase(name));
      if (type == types.end() || !column.IsStoredAs(name, file.written_at)) continue;
      for (const std::string& path : format::PathsIn(column.name, type->second))
        supply[format::FoldCase(path)] = path;
    }
  }
  return supply;
}

Supply SupplyOf(std::span<const format::Column> columns, const format::FileEntry& file,
                const format::Footer& footer) {
  std::vector<format::FileFacts::Column> own;
  for (const auto& column : footer.columns()) own.push_back({column.name, column.type});
  return SupplyOf(columns, file, own);
}

std::string Drift::Text() const {
  const std::string lacks = std::format("lacks {}, which an earlier file has", Listed(absent));
  const std::string brings = "brings the new " + Listed(added);
  if (ambiguous()) return std::format("it {}, and {}", lacks, brings);
  return "it " + (added.empty() ? lacks : brings);
}

std::string Drift::RenameFlag() const {
  if (absent.size() != 1 || added.size() != 1) return "--rename-column OLD=NEW";
  return std::format("--rename-column {}={}", absent.front(), added.front());
}

Drift FindDrift(const Supply& before, const Supply& file, Supply& known, Supply& recent) {
  Drift drift{.added = Lacking(file, known)};
  recent.insert(before.begin(), before.end());
  drift.absent = Lacking(drift.added.empty() ? before : recent, file);
  if (!drift.added.empty()) recent.clear();
  recent.insert(file.begin(), file.end());
  known.insert(file.begin(), file.end());
  return drift;
}

uint64_t LastAccepted(const format::Root& root, uint64_t up_to) {
  const auto property = root.properties.find(kAcceptedProperty);
  std::istringstream ranges(property == root.properties.end() ? "" : property->second);
  uint64_t first = 0;
  uint64_t last = 0;
  uint64_t found = 0;
  for (char dash = 0; ranges >> first >> dash >> last;) {
    if (first <= up_to) found = std::max(found, std::min(last, up_to));
  }
  return found;
}

bool WasAccepted(const format::Root& root, uint64_t written_at) {
  return written_at != 0 && LastAccepted(root, written_at) == written_at;
}

void Accept(format::Root& draft, Accepted what) {
  std::string& ranges = draft.properties[kAcceptedProperty];
  if (what == Accepted::kAllSoFar) {
    ranges = std::format("1-{}", std::max<uint64_t>(draft.tree.summary.written_at_max, 1));
  } else {
    ranges += std::format("{0}{1}-{1}", ranges.empty() ? "" : " ", draft.number);
  }
}

}  // namespace lacuna::publish
