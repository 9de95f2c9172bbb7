#include "sync/places.h"

#include <algorithm>
#include <map>
#include <utility>

#include "format/tree/page_search.h"
#include "publish/rows/parts.h"
#include "sync/snapshot.h"

namespace lacuna::sync {
namespace {

// For each file, the name under which the table may have its rows.
std::vector<std::string> FormerNames(const Difference& difference, bool is_lake,
                                     const publish::Change& change) {
  std::map<std::string, std::string, std::less<>> leaving;  // by stem
  if (is_lake) {
    for (const auto& [name, id] : difference.Unwanted()) leaving.emplace(StemOf(name), name);
  }
  std::vector<std::string> names;
  for (const publish::StagedFile& file : change.files) {
    const auto old = leaving.find(StemOf(file.entry.name));
    names.push_back(old == leaving.end() ? file.entry.name : old->second);
  }
  return names;
}

// A file of the table, and the places in it of those that were merged into it.
struct Holder {
  uint64_t position = 0;
  std::map<std::string, size_t> parts;
};

Result<std::map<std::string, Holder>> FindHolders(
    publish::Table& table, const format::Tree& tree,
    std::span<const std::optional<format::NamedFile>> files) {
  std::map<std::string, Holder> holders;
  std::vector<std::string> names;
  std::vector<format::FileEntry> merged;
  for (const std::optional<format::NamedFile>& file : files) {
    if (!file || !holders.try_emplace(file->entry.name).second) continue;
    names.push_back(file->entry.name);
    if (file->absorbed) merged.push_back(file->entry);
  }
  format::PageSearch search(table);
  LACUNA_ASSIGN(const auto records, search.Find<format::Page::Name>(tree.names, names));
  for (const format::Page::Name* record : records) {
    LACUNA_CHECK(record != nullptr);
    holders[record->name].position = record->position;
  }
  for (const format::FileEntry& entry : merged) {
    LACUNA_ASSIGN(const auto footers, table.Footers({&entry, 1}));
    std::map<std::string, size_t>& places = holders[entry.name].parts;
    for (const publish::Part& part : publish::PartsOf(*footers.front()))
      places.emplace(part.name, places.size());
  }
  return holders;
}

}  // namespace

Status KeepPlaces(publish::Table& table, const format::Tree& tree, const Difference& difference,
                  bool is_lake, publish::Change& change) {
  const std::vector<std::string> names = FormerNames(difference, is_lake, change);
  LACUNA_ASSIGN(const auto found, format::FindFiles(tree, table, names));
  LACUNA_ASSIGN(auto holders, FindHolders(table, tree, found));
  // A folder's new files keep their turn among the others, since its names are in order.
  std::vector<size_t> turns;
  std::multimap<std::pair<uint64_t, size_t>, publish::StagedFile> again;
  for (size_t i = 0; i < names.size(); ++i) {
    const std::optional<format::NamedFile>& former = found[i];
    if (!former) continue;
    change.predecessors[change.files[i].entry.name] = former->entry.name;
    Holder& holder = holders[former->entry.name];
    turns.push_back(i);
    again.emplace(std::pair(holder.position, holder.parts[names[i]]), std::move(change.files[i]));
  }
  auto turn = turns.begin();
  for (auto& [place, file] : again) change.files[*turn++] = std::move(file);
  // A lake's names are drawn at random.
  if (is_lake) {
    std::ranges::stable_partition(change.files, [&](const publish::StagedFile& file) {
      return change.predecessors.contains(file.entry.name);
    });
  }
  return {};
}

}  // namespace lacuna::sync
