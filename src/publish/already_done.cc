#include "publish/already_done.h"

#include <algorithm>
#include <set>
#include <utility>

#include "format/token.h"
#include "publish/contents.h"
#include "publish/extent.h"
#include "publish/merge/deletion.h"
#include "publish/places.h"
#include "publish/removals.h"
#include "publish/rows/evaluator.h"
#include "publish/sift.h"

namespace lacuna::publish {
namespace {

using format::NamedFile;
using Lookups = std::vector<std::optional<NamedFile>>;

// Whether publishing the file again would give the table values that its entry does not.
bool GivesMore(const format::Root& head, const ColumnEdits& edits, const StagedFile& file,
               const format::FileEntry& entry) {
  const auto is_new = [&](const auto& rename) {
    return format::FindColumn(head.columns, rename.second) == nullptr;
  };
  const auto is_dropped = [&](const std::string& name) {
    return std::ranges::any_of(head.dropped_columns, std::bind_front(format::SameColumnName, name));
  };
  const auto is_lost = [&](const format::PartitionValue& value) {
    return !is_dropped(value.column) && std::ranges::none_of(head.columns, [&](const auto& column) {
      return column.IsStoredAs(value.column, head.number) &&
             entry.PartitionValueOf(column) != nullptr;
    });
  };
  const auto is_unread = [&](const format::FileFacts::Column& own) {
    return !is_dropped(own.name) && std::ranges::none_of(head.columns, [&](const auto& column) {
      return column.IsStoredAs(own.name, head.number) &&
             column.IsStoredAs(own.name, entry.written_at);
    });
  };
  return (!edits.rename.empty() && is_new(edits.rename.back())) ||
         std::ranges::any_of(edits.add, is_dropped) ||
         std::ranges::any_of(file.entry.partition, is_lost) ||
         std::ranges::any_of(file.schema->columns, is_unread);
}

// Whether a version has the rows of all the change's files, and none of the files that it removes.
Result<bool> HasFiles(Table& table, const format::Root& root, const Change& change) {
  LACUNA_ASSIGN(const Arrivals arrivals, SiftFiles(table, root, change, {}));
  if (!arrivals.files.empty() || !arrivals.refused.empty()) return false;
  const std::vector<std::string> names = NamesOf(change.removals);
  LACUNA_ASSIGN(const Lookups removed, format::FindFiles(root.tree, table, names));
  for (size_t i = 0; i < removed.size(); ++i) {
    if (removed[i] && !arrivals.present.contains(names[i])) return false;
  }
  uint64_t rows = 0;
  for (const StagedFile& file : change.files)
    rows += arrivals.present.contains(file.entry.name) ? file.entry.rows : 0;
  if (!change.replace_all) return true;
  // A deletion could hide an append from the count of rows.
  LACUNA_ASSIGN(const Lookups own,
                format::FindFiles(root.tree, table,
                                  std::vector(arrivals.present.begin(), arrivals.present.end())));
  std::set<std::string> holders;
  for (const auto& named : own) holders.insert(named.value_or(NamedFile()).entry.name);
  return root.tree.summary.rows == rows && root.tree.summary.files == holders.size();
}

bool HasColumnEdits(const format::Root& root, const Change& change) {
  const ColumnEdits& edits = change.columns;
  const auto is = [](const std::string& name) {
    return std::bind_front(format::SameColumnName, name);
  };
  for (const std::string& name : edits.drop) {
    const bool reused = std::ranges::any_of(edits.rename, is(name), &PlaceComparer::Rename::second);
    if (!reused && format::FindColumn(root.columns, name) != nullptr) return false;
  }
  for (auto rename = edits.rename.begin(); rename != edits.rename.end(); ++rename) {
    const auto& [from, to] = *rename;
    if (std::ranges::any_of(rename + 1, edits.rename.end(), is(to), &PlaceComparer::Rename::first))
      continue;
    const format::Column* column = format::FindColumn(root.columns, to);
    if (column == nullptr || column->name != to) return false;
    if (!is(from)(to) &&
        std::ranges::none_of(column->stored_names, is(from), &format::StoredColumnName::name))
      return false;
  }
  for (const std::string& name : edits.add) {
    const auto has_it = [&](const format::Column& column) {
      return !is(name)(column.name) && column.IsStoredAs(name, format::kVersionNumberMax);
    };
    if (std::ranges::any_of(root.dropped_columns, is(name)) ||
        std::ranges::any_of(root.columns, has_it))
      return false;
  }
  return std::ranges::all_of(change.partition_types, [&](const auto& chosen) {
    const format::Column* column = format::FindColumn(root.columns, chosen.first);
    return column == nullptr || column->type == chosen.second;
  });
}

// Whether the change's files of those names have all their rows. Only the history can tell that of
// one whose rows were sorted together with others.
Result<bool> AreWhole(Table& table, const format::Root& root, const Change& change,
                      const std::set<std::string>& names, uint64_t made_at, uint64_t last) {
  LACUNA_ASSIGN(const bool may_have_lost, MayHaveLostRows(table, made_at, last));
  if (!may_have_lost) return true;
  std::vector<Published> files;
  std::vector<uint64_t> rows;
  for (const StagedFile& file : change.files) {
    if (!names.contains(file.entry.name)) continue;
    files.push_back({file.entry.name, file.published_id()});
    rows.push_back(file.entry.rows);
  }
  LACUNA_ASSIGN(const std::vector<Extent> extents, ExtentsOf(table, root, files));
  return std::ranges::none_of(extents, &Extent::is_shared) &&
         std::ranges::equal(extents, rows, {}, &Extent::rows);
}

// `root` with the names that its columns had in `before`. One that has been dropped since is null.
format::Root WithNamesOf(const format::Root& before, format::Root root) {
  std::vector<format::Column> named;
  std::set<uint32_t> ids;
  for (const format::Column& old : before.columns) {
    if (const format::Column* now = format::FindSameColumn(root.columns, old)) {
      named.emplace_back(*now).name = old.name;
      ids.insert(now->id);
    } else if (format::FindColumn(root.columns, old.name) == nullptr &&
               std::ranges::any_of(root.dropped_columns,
                                   std::bind_front(format::SameColumnName, old.name))) {
      named.push_back({root.next_column_id++, old.name, old.type, root.number + 1});
    }
  }
  std::erase_if(root.columns, [&](const format::Column& column) {
    return ids.contains(column.id) || format::FindColumn(named, column.name) != nullptr;
  });
  root.columns.insert(root.columns.end(), named.begin(), named.end());
  return root;
}

// What the condition of the commit that made `made_at` matches in `root`, if that can be told.
Result<std::optional<Deletion>> MatchAgain(Table& table, const format::Root& root,
                                           const std::string& condition, uint64_t made_at,
                                           const Workspace& workspace) {
  format::Root named = root;
  if (made_at > 1) {
    const Result<Snapshot> before = table.Open(std::to_string(made_at - 1));
    if (!before.ok() && before.error().code != Code::kStale) return before.error();
    if (before.ok()) named = WithNamesOf(before->root, root);
  }
  if (!workspace.evaluator->FilterFiles(condition, named.columns).ok()) return std::nullopt;
  LACUNA_ASSIGN(Deletion found, RowRemover(table, workspace).DeleteWhere(named, condition));
  return std::optional(std::move(found));
}

// Whether the rows that match the change's condition are just those of its own files.
Result<bool> MatchesOnlyOwnRows(Table& table, const format::Root& root, const Change& change,
                                uint64_t made_at, uint64_t last, const Workspace& workspace) {
  std::vector<std::string> names;
  names.reserve(change.files.size());
  for (const StagedFile& file : change.files) names.push_back(file.entry.name);
  LACUNA_ASSIGN(const Lookups own, format::FindFiles(root.tree, table, names));
  LACUNA_ASSIGN(auto found, MatchAgain(table, root, change.delete_where, made_at, workspace));
  if (!found) return false;
  Deletion& now = *found;
  bool merged = false;
  for (size_t i = 0; i < names.size(); ++i) {
    const std::optional<NamedFile>& named = own[i];
    if (!named) continue;
    if (!named->absorbed && named->entry.rows != change.files[i].entry.rows) return false;
    merged = merged || named->absorbed;
    now.matching_files.erase(named->entry.name);
  }
  if (!merged || !now.matching_files.empty()) return now.matching_files.empty();
  // Rows that came since may be in the same merged file.
  const Result<Snapshot> made = table.Open(std::to_string(made_at));
  if (!made.ok()) return made.error().code == Code::kStale ? Result<bool>(false) : made.error();
  LACUNA_ASSIGN(const bool whole,
                AreWhole(table, root, change, {names.begin(), names.end()}, made_at, last));
  LACUNA_ASSIGN(const auto then,
                MatchAgain(table, made->root, change.delete_where, made_at, workspace));
  return whole && then && then->rows == now.rows;
}

// A file that replaces itself brings deleted rows back, and its name and id don't show that.
Result<bool> HasRowsBack(Table& table, const format::Root& root, const Change& change,
                         uint64_t made_at) {
  const std::vector<std::string> names = NamesOf(change.removals);
  LACUNA_ASSIGN(const Lookups found, format::FindFiles(root.tree, table, names));
  bool merged = false;
  for (const std::optional<NamedFile>& named : found) {
    if (!named) continue;
    if (named->entry.written_at < made_at && !named->absorbed) return false;
    merged = merged || named->absorbed;
  }
  if (!merged) return true;
  return AreWhole(table, root, change, {names.begin(), names.end()}, made_at, root.number);
}

// The files whose rows the version once had, and --remove or --delete-where has taken out.
Result<std::set<const StagedFile*>> FindTakenOut(Table& table, const format::Root& root,
                                                 const Change& change) {
  LACUNA_ASSIGN(Contents contents, Contents::Open(root, table, {}, change.columns.rename));
  std::vector<Digest> ids;
  ids.reserve(change.files.size());
  for (const StagedFile& file : change.files) ids.push_back(file.published_id());
  LACUNA_TRY(contents.Load(ids));
  std::set<const StagedFile*> files;
  for (const StagedFile& file : change.files) {
    LACUNA_ASSIGN(const std::optional<Twin> twin,
                  contents.Find({file.entry.name, file.published_id()},
                                Place::Of(file.entry.partition, file.source)));
    if (twin && (twin->removed || twin->emptied) && file.entry.rows > 0) files.insert(&file);
  }
  return files;
}

}  // namespace

bool HasProperties(const format::Root& root, const Change& change) {
  return std::ranges::all_of(change.properties, [&](const auto& wanted) {
    const auto found = root.properties.find(wanted.first);
    return (found == root.properties.end() ? "" : found->second) == wanted.second;
  });
}

Result<bool> Reflects(Table& table, const format::Root& root, const Change& change,
                      uint64_t made_at, const Workspace& workspace) {
  if (!HasColumnEdits(root, change) || !HasProperties(root, change)) return false;
  LACUNA_ASSIGN(const bool has_files, HasFiles(table, root, change));
  if (!has_files) return false;
  if (change.delete_where.empty()) return HasRowsBack(table, root, change, made_at);
  return MatchesOnlyOwnRows(table, root, change, made_at, root.number, workspace);
}

Result<bool> LostFilesSince(Table& table, const format::Root& latest, const Change& change,
                            const net::Version& earlier) {
  LACUNA_ASSIGN(const auto now, FindTakenOut(table, latest, change));
  if (now.empty()) return false;
  // A folder may have had files that stayed out even then.
  if (earlier.expired)
    return now.size() == change.files.size() || !std::ranges::all_of(now, &StagedFile::from_folder);
  LACUNA_ASSIGN(const Snapshot made, table.Open(earlier));
  LACUNA_ASSIGN(const auto then, FindTakenOut(table, made.root, change));
  return !std::ranges::includes(then, now);
}

Result<Change> WithoutLaterFiles(Table& table, Change change, uint64_t made_at) {
  if (change.removed_folders.empty() || made_at <= 1) return change;
  const Result<Snapshot> before = table.Open(std::to_string(made_at - 1));
  if (!before.ok())
    return before.error().code == Code::kStale ? Result<Change>(change) : before.error();
  LACUNA_ASSIGN(const Lookups then,
                format::FindFiles(before->root.tree, table, NamesOf(change.removals)));
  const std::vector<Removal> all = std::exchange(change.removals, {});
  for (size_t i = 0; i < all.size(); ++i) {
    const auto holds_it = [&](const std::string& folder) {
      return all[i].name.starts_with(folder);
    };
    if (then[i] || std::ranges::none_of(change.removed_folders, holds_it))
      change.removals.push_back(all[i]);
  }
  return change;
}

// The head has the change's files, and what it removes was there just before they came. Without the
// second test a mistyped name would pass.
Result<bool> WasApplied(Table& table, const format::Root& head, const Change& change) {
  // A sync has compared each file with the table, and replaces one only for a cause.
  if (change.files.empty() || change.removals.empty() || change.operation == kSyncOperation)
    return false;
  LACUNA_ASSIGN(const bool has_files, HasFiles(table, head, change));
  if (!has_files) return false;
  std::vector<std::string> names;
  names.reserve(change.files.size());
  for (const StagedFile& file : change.files) names.push_back(file.entry.name);
  LACUNA_ASSIGN(const Lookups ours, format::FindFiles(head.tree, table, names));
  const std::vector<std::string> removed = NamesOf(change.removals);
  std::set<std::string> others(removed.begin(), removed.end());
  for (size_t i = 0; i < names.size(); ++i) {
    const auto& named = ours[i];
    // Replacing a file with itself is no retry if that sorts it, or brings rows or values back.
    // Of a merged file the entry can't tell.
    if (others.erase(names[i]) == 0 || !named) continue;
    if (named->absorbed || named->entry.id != change.files[i].entry.id ||
        GivesMore(head, change.columns, change.files[i], named->entry)) {
      return false;
    }
  }
  if (others.empty()) return true;
  const std::vector<std::string> gone(others.begin(), others.end());
  uint64_t came_at = 0;
  for (const auto& named : ours) came_at = std::max(came_at, named ? named->entry.written_at : 0);
  if (came_at <= 1) return false;
  const Result<Snapshot> before = table.Open(std::to_string(came_at - 1));
  if (!before.ok())
    return before.error().code == Code::kStale ? Result<bool>(false) : before.error();
  LACUNA_ASSIGN(const Lookups theirs, format::FindFiles(before->root.tree, table, gone));
  return std::ranges::all_of(theirs, &Lookups::value_type::has_value);
}

// A deletion that is repeated beside its files would take their rows out, and then skip them.
Result<bool> DeletionWasApplied(Table& table, const format::Root& head, const Change& change,
                                const Workspace& workspace) {
  LACUNA_ASSIGN(const Arrivals arrivals, SiftFiles(table, head, change, {}));
  std::set<const StagedFile*> not_left_out(arrivals.files.begin(), arrivals.files.end());
  for (const auto& [file, error] : arrivals.refused) not_left_out.insert(file);
  const auto is_safe = [&](const StagedFile& file) {
    return file.entry.rows == 0 || not_left_out.contains(&file);
  };
  // With nothing new, this may be a repeat, which must not take later rows.
  const bool has_news = !not_left_out.empty() || change.files.empty();
  if (has_news && std::ranges::all_of(change.files, is_safe)) return false;
  if (arrivals.present.size() == change.files.size()) {
    LACUNA_ASSIGN(const Lookups found,
                  format::FindFiles(head.tree, table, {&*arrivals.present.begin(), 1}));
    const uint64_t came_at = found.front().value_or(NamedFile()).entry.written_at;
    const Result<Snapshot> came = table.Open(std::to_string(came_at));
    if (!came.ok() && came.error().code != Code::kStale) return came.error();
    if (came.ok() && came->root.remarks.contains(kWhereRemark) &&
        came->root.remarks.at(kWhereRemark) == change.delete_where) {
      LACUNA_ASSIGN(const bool applied,
                    MatchesOnlyOwnRows(table, head, change, came_at, head.number - 1, workspace));
      if (applied) return true;
    }
  }
  return Fail(Code::kConflict, Reason::kAlreadyPublished,
              "some of these files would be left out as published already, and --delete-where "
              "might take their rows away; give only new files, or delete first and then publish "
              "them with --allow-duplicates [already_published]");
}

}  // namespace lacuna::publish
