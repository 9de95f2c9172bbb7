#include "sync/places.h"

#include <algorithm>
#include <map>
#include <utility>

#include "base/name_order.h"
#include "format/tree/page_search.h"
#include "publish/rows/parts.h"
#include "sync/rewrites.h"

namespace lacuna::sync {
namespace {

using Names = std::set<std::string>;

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

void TraceByCommits(std::span<const SourceCommit> commits, const Difference& difference,
                    publish::Change& change) {
  const auto forebears = TraceForebears(commits, difference.Unwanted());
  std::map<const Names*, std::shared_ptr<Names>> all_holders;
  for (publish::StagedFile& file : change.files) {
    if (change.predecessors.contains(file.entry.name)) continue;
    const auto found = forebears.find(file.entry.name);
    if (found == forebears.end()) {
      file.intent.appends = true;
      continue;
    }
    std::shared_ptr<Names>& holders = all_holders[found->second.get()];
    if (!holders) {
      holders = std::make_shared<Names>();
      for (const std::string& name : *found->second) holders->insert(difference.HolderOf(name));
    }
    change.forebears[file.entry.name] = holders;
  }
}

void TraceByNames(const Difference& difference, AfterPoint reading, publish::Change& change) {
  std::vector<std::string> names;
  std::map<Digest, std::shared_ptr<Names>> by_bytes;
  for (const auto& [name, id] : difference.All()) {
    names.push_back(name);
    if (difference.IdOfEqual(name) != nullptr) continue;
    by_bytes.try_emplace(id, std::make_shared<Names>())
        .first->second->insert(difference.HolderOf(name));
  }
  for (const publish::StagedFile& file : change.files) {
    if (difference.Has(file.entry.name)) continue;
    names.push_back(file.entry.name);
    if (const auto moved = by_bytes.find(file.published_id()); moved != by_bytes.end())
      change.forebears[file.entry.name] = moved->second;
  }
  SortByName(names, {}, reading);
  auto neighbours = std::make_shared<Names>();
  for (const std::string& name : names) {
    if (difference.IdOfEqual(name) != nullptr) {
      neighbours = std::make_shared<Names>();
    } else if (difference.Has(name)) {
      neighbours->insert(difference.HolderOf(name));
    } else {
      change.forebears.try_emplace(name, neighbours);
    }
  }
}

}  // namespace lacuna::sync
