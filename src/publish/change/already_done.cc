#include "publish/change/already_done.h"

#include <algorithm>
#include <set>
#include <utility>

#include "format/rows/evaluator.h"
#include "publish/change/removals.h"
#include "publish/change/row_chooser.h"
#include "publish/change/sift.h"
#include "publish/head/history.h"
#include "publish/merge/deletion.h"
#include "publish/record/extent.h"
#include "rules/record/contents.h"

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
  return true;
}

// Whether the change's files of those names have all their rows. Only the history can tell that of
// one whose rows were sorted together with others.
Result<bool> AreWhole(Table& table, const format::Root& root, const Change& change,
                      const std::set<std::string>& names, uint64_t made_at, uint64_t last) {
  LACUNA_ASSIGN(const auto effects, EffectsBetween(table, made_at, last, format::kCutsFiles));
  if (!format::HasAny(effects, format::kCutsFiles)) return true;
  std::vector<rules::Published> files;
  std::vector<uint64_t> rows;
  for (const StagedFile& file : change.files) {
    if (!names.contains(file.entry.name)) continue;
    files.push_back({file.entry.name, file.published_id()});
    rows.push_back(file.entry.live_rows());
  }
  LACUNA_ASSIGN(const std::vector<Extent> extents, ExtentsOf(table, root, files));
  return std::ranges::none_of(extents, &Extent::is_shared) &&
         std::ranges::equal(extents, rows, {}, &Extent::rows);
}

// What the condition matches in `root`, unless its columns have changed too much for that.
Result<std::optional<Deletion>> MatchAgain(Table& table, const format::Root& root,
                                           const Change& change, const Workspace& workspace) {
  const Result<RowChoice> choice = change.chooser->Choose(root, change);
  if (!choice.ok()) return std::nullopt;
  LACUNA_ASSIGN(Deletion found, RowRemover(table, workspace).Delete(root, *choice, Means::kMark));
  return std::optional(std::move(found));
}

// Whether the rows that match the change's condition are just those of its own files.
Result<bool> MatchesOnlyOwnRows(Table& table, const format::Root& root, const Change& change,
                                uint64_t made_at, uint64_t last, const Workspace& workspace) {
  std::vector<std::string> names;
  names.reserve(change.files.size());
  for (const StagedFile& file : change.files) names.push_back(file.entry.name);
  LACUNA_ASSIGN(const Lookups own, format::FindFiles(root.tree, table, names));
  LACUNA_ASSIGN(auto found, MatchAgain(table, root, change, workspace));
  if (!found) return false;
  Deletion& now = *found;
  bool merged = false;
  for (size_t i = 0; i < names.size(); ++i) {
    const std::optional<NamedFile>& named = own[i];
    if (!named) continue;
    if (!named->absorbed && named->entry.live_rows() != change.files[i].entry.live_rows())
      return false;
    merged = merged || named->absorbed;
    now.matching_files.erase(named->entry.name);
  }
  if (!merged || !now.matching_files.empty()) return now.matching_files.empty();
  // Rows that came since may be in the same merged file.
  const Result<Snapshot> made = table.Open(std::to_string(made_at));
  if (!made.ok()) return made.error().code == Code::kStale ? Result<bool>(false) : made.error();
  LACUNA_ASSIGN(const bool whole,
                AreWhole(table, root, change, {names.begin(), names.end()}, made_at, last));
  LACUNA_ASSIGN(const auto then, MatchAgain(table, made->root, change, workspace));
  return whole && then && then->rows == now.rows;
}

// The head has the change's files, and what it removes was there just before they came. Without the
// second test a mistyped name would pass.
Result<bool> ReplacementWasApplied(Table& table, const format::Root& head, const Change& change) {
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
    const bool moves = change.files[i].intent.appends && !change.growing.contains(names[i]);
    if (moves || named->absorbed || named->entry.state() != change.files[i].entry.state() ||
        GivesMore(head, change.columns, change.files[i], named->entry)) {
      return false;
    }
  }
  if (others.size() < removed.size()) {
    // Or the command may not ask for those files back.
    LACUNA_ASSIGN(const Arrivals again, SiftFiles(table, head, change, change.removals));
    if (!again.refused.empty() || again.files.size() + others.size() != removed.size())
      return false;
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

// The last commit to bring the change's files had its condition, and no other rows match that.
Result<bool> DeletionWasApplied(Table& table, const format::Root& head, const Change& change,
                                const Workspace& workspace) {
  // With --append the table's own files lose rows too.
  const auto is_appended = [](const StagedFile& file) {
    return file.intent.appends && file.from_folder;
  };
  if (!change.replaces_rows && std::ranges::any_of(change.files, is_appended)) return false;
  LACUNA_ASSIGN(const Arrivals arrivals, SiftFiles(table, head, change, {}));
  if (change.files.empty() || arrivals.present.size() != change.files.size()) return false;
  LACUNA_ASSIGN(const Lookups found,
                format::FindFiles(head.tree, table, {&*arrivals.present.begin(), 1}));
  const uint64_t came_at = found.front().value_or(NamedFile()).entry.written_at;
  const Result<Snapshot> came = table.Open(std::to_string(came_at));
  if (!came.ok()) return came.error().code == Code::kStale ? Result<bool>(false) : came.error();
  const auto [key, text] = change.RemarkOnDeletion();
  const auto condition = came->root.remarks.find(key);
  if (condition == came->root.remarks.end() || condition->second != text) return false;
  return MatchesOnlyOwnRows(table, head, change, came_at, head.number - 1, workspace);
}

}  // namespace

Result<bool> WasApplied(Table& table, const format::Root& head, const Change& change,
                        const Workspace& workspace) {
  if (change.upserts())
    return change.files.empty() && change.aliases.empty();  // It has been narrowed.
  return change.deletes() ? DeletionWasApplied(table, head, change, workspace)
                          : ReplacementWasApplied(table, head, change);
}

Result<bool> ReplacementStands(Table& table, const format::Root& head, const Change& change,
                               const Workspace& workspace) {
  if (change.files.empty() || change.removals.empty() || !change.columns.empty()) return false;
  const auto is_only_removed = [](const Removal& each) { return each.id && !each.is_replaced; };
  const bool removes = std::ranges::any_of(change.removals, is_only_removed);
  for (const StagedFile& file : change.files) {
    if (file.intent.appends || (removes && file.intent.replaces)) return false;
    LACUNA_ASSIGN(const Lookups found, format::FindFiles(head.tree, table, {&file.entry.name, 1}));
    const std::optional<NamedFile>& named = found.front();
    if (!named || GivesMore(head, change.columns, file, named->entry)) return false;
    LACUNA_ASSIGN(const auto rows, CountRowsOf(table, file.entry.name, *named, workspace));
    if (rows != file.entry.live_rows()) return false;
  }
  return HasFiles(table, head, change);
}

}  // namespace lacuna::publish
