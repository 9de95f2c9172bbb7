#include "publish/check/lost_folders.h"

#include <algorithm>
#include <array>
#include <map>
#include <set>

#include "publish/change/advice.h"
#include "publish/change/change.h"
#include "publish/columns/drift.h"
#include "rules/record/contents.h"

namespace lacuna::publish {
namespace {

using format::Column;

// One such folder above a whole lake, as in env=prod, is no loss unless it has one of these names.
constexpr auto kTimeFolders =
    std::to_array<std::string_view>({"date", "dt", "day", "hour", "month", "year"});

// Folders that give the table no column.
struct Unused {
  std::set<uint64_t> values;
  std::string first_file;

  bool accepted = false;
};

// By the hash of every name that the table knows. A dropped name has no column.
std::map<uint64_t, const Column*> ColumnsByHash(const format::Root& root) {
  std::map<uint64_t, const Column*> columns;
  for (const std::string& name : root.dropped_columns)
    columns[rules::Place::HashOf(name)] = nullptr;
  for (const Column& column : root.columns) {
    for (const auto& stored : column.stored_names)
      columns.emplace(rules::Place::HashOf(stored.name), &column);
  }
  for (const Column& column : root.columns) columns[rules::Place::HashOf(column.name)] = &column;
  return columns;
}

bool Lacks(const format::FileEntry& file, const Column& column, uint64_t hash) {
  const format::Bounds bounds = file.BoundsOf(column);
  const auto had = [&](const auto& value) { return rules::Place::HashOf(value.column) == hash; };
  return column.partition && file.live_rows() > 0 && !bounds.may_have_value &&
         !bounds.may_have_nan && file.PartitionValueOf(column) == nullptr &&
         std::ranges::none_of(file.partition, had);
}

std::string PublishWithFolder(const Table& table, const std::string& name) {
  return "publish it again, with the folder above its column=value folders as DIR: " +
         Command(table,
                 std::format("ORIGINAL --base DIR --remove {0} --before {0} --allow-duplicates",
                             Quoted(name)));
}

void ReportUnused(const Table& table, const std::map<uint64_t, Unused>& unused,
                  std::vector<Finding>& findings) {
  for (const auto& [hash, folders] : unused) {
    const auto* name = std::ranges::find(kTimeFolders, hash, rules::Place::HashOf);
    const bool named = name != kTimeFolders.end();
    if (folders.accepted || (!named && folders.values.size() < 2)) continue;
    findings.push_back(
        {folders.first_file,
         {"lost_partition", named ? std::string(*name) : "",
          "it lay in a column=value folder, as others may have, but the table has no such column",
          std::format("{}; or confirm that you don't want the column with {}",
                      PublishWithFolder(table, folders.first_file),
                      Command(table, "--allow-column-changes"))}});
  }
}

}  // namespace

Status FindLostFolders(Table& table, const format::Root& root,
                       std::span<const format::FileEntry> files, std::vector<Finding>& findings) {
  LACUNA_ASSIGN(const bool synced, IsSynced(table, root.tree));
  if (synced) return {};
  std::map<std::string_view, const format::FileEntry*> chosen;
  for (const format::FileEntry& file : files) chosen[file.name] = &file;
  LACUNA_ASSIGN(const auto all, rules::ListPublished(root.tree, table));
  LACUNA_ASSIGN(rules::Contents contents, rules::Contents::Open(root, table));
  std::vector<Digest> ids;
  ids.reserve(all.size());
  for (const auto& [name, named] : all) ids.push_back(named.id);
  LACUNA_TRY(contents.Load(ids));

  const std::map<uint64_t, const Column*> columns = ColumnsByHash(root);
  std::map<uint64_t, Unused> unused;
  for (const auto& [name, named] : all) {
    const auto holder = chosen.find(named.entry.name);
    if (holder == chosen.end()) continue;
    const rules::Place place = contents.PlaceOf({name, named.id});
    for (const rules::Place::Folder& folder : place.folders) {
      const auto column = columns.find(folder.column);
      if (column == columns.end()) {
        if (folder.gives_value) continue;
        Unused& folders = unused[folder.column];
        folders.values.insert(folder.value);
        if (folders.first_file.empty()) {
          folders.first_file = name;
        }
        folders.accepted = folders.accepted || WasAccepted(root, named.entry.written_at);
      } else if (column->second != nullptr &&
                 Lacks(*holder->second, *column->second, folder.column)) {
        findings.push_back(
            {name,
             {"lost_partition", column->second->name,
              "it lay in a folder that gives this column, but its rows are null there",
              PublishWithFolder(table, name)}});
      }
    }
  }
  ReportUnused(table, unused, findings);
  return {};
}

}  // namespace lacuna::publish
