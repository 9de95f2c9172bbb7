#include "publish/change/removals.h"

#include <algorithm>
#include <set>

#include "base/text.h"
#include "format/rollback.h"
#include "format/tree/added_files.h"
#include "format/tree/notes.h"
#include "publish/change/marking.h"
#include "publish/change/row_chooser.h"
#include "publish/change/upsert.h"
#include "publish/merge/deletion.h"
#include "publish/record/extent.h"

namespace lacuna::publish {
namespace {

using format::NamedFile;
using Lookups = std::vector<std::optional<NamedFile>>;

Error Changed(std::string_view how) {
  return Fail(Code::kConflict, Reason::kFileReplaced,
              "another commit has {} that file; start again from the latest version", how);
}

Error ColumnChanged(const format::Column& column, std::string_view how) {
  return Fail(Code::kConflict, Reason::kTableChanged,
              "the column '{}' has been {} since; start again from the latest version", column.name,
              how);
}

Status CheckRemovable(const Removal& removal, const std::optional<NamedFile>& named) {
  if (!removal.id) {
    return Fail(Code::kNotFound, Reason::kNoSuchFile,
                "the table has no file of that name; `lacuna files` lists them");
  }
  if (named && named->id == *removal.id) return {};
  return Changed(named ? "replaced" : "removed");
}

Result<bool> IsEmpty(Table& table, const std::string& name, const NamedFile& named) {
  if (!named.absorbed) return named.entry.live_rows() == 0;
  LACUNA_ASSIGN(const auto footers, table.Footers({&named.entry, 1}));
  const Part wanted{name, named.id};
  const auto parts = FindParts(*footers.front(), {&wanted, 1});
  return parts.ok() && HasNoRows(*footers.front(), parts->front());
}

// Without the earlier version, any deletion from the file may have come since.
Result<bool> HasLostRows(Table& table, const format::Tree& tree, const std::string& name,
                         const std::optional<NamedFile>& then, const NamedFile& now,
                         const Workspace& workspace) {
  if (!then) {
    const std::array keys = {rules::NoteOnCut(name).first, rules::NoteOnCut(now.entry.name).first};
    LACUNA_ASSIGN(const auto notes, format::FindNotes(tree, table, keys));
    return !std::ranges::all_of(notes, &std::string::empty);
  }
  if (then->entry.state() == now.entry.state()) return false;
  if (then->entry.id == now.entry.id && !now.absorbed)
    return !now.entry.marks.Without(then->entry.marks).empty();
  LACUNA_ASSIGN(const auto before, CountRowsOf(table, name, *then, workspace));
  LACUNA_ASSIGN(const auto after, CountRowsOf(table, name, now, workspace));
  return !before || !after || *after < *before;
}

void NoteKeysWithoutRows(const format::KeySet& keys, std::span<const uint32_t> matched,
                         const Workspace& workspace) {
  std::vector<bool> found(keys.size());
  for (const uint32_t key : matched) found[key] = true;
  const auto first = std::ranges::find(found, false);
  if (first == found.end()) return;
  workspace.note(std::format("keys that match no row: {}, such as {}",
                             std::ranges::count(found, false),
                             keys.TextOf(static_cast<uint32_t>(first - found.begin()))));
}

Result<Deletion> DeleteChosenRows(Table& table, const format::Root& root, const Change& change,
                                  const Workspace& workspace) {
  LACUNA_ASSIGN(const Means means,
                MeansOf(table, root, change.upserts() ? Means::kMark : Means::kErase));
  LACUNA_ASSIGN(const RowChoice choice, change.chooser->Choose(root, change));
  LACUNA_ASSIGN(Deletion deletion, change.remover->Delete(root, choice, means));
  if (change.upserts())
    LACUNA_TRY(CheckUpsertLosesNothing(table, root, change, *choice.keys, deletion));
  const char* flag = change.upserts() ? "upsert-by" : choice.keys ? "delete-keys" : "delete-where";
  workspace.note(std::format("rows that match --{}: {}", flag, deletion.rows));
  if (!change.keys.list.empty()) NoteKeysWithoutRows(*choice.keys, deletion.keys, workspace);
  const auto has_marks = [](const format::FileEntry& file) { return !file.marks.empty(); };
  if (!change.upserts() && std::ranges::any_of(deletion.updated, has_marks))
    workspace.note(
        std::format("marked rows stay in their files until `lacuna erase {}`", root.table));
  return deletion;
}

}  // namespace

std::vector<std::string> NamesOf(std::span<const Removal> removals) {
  std::vector<std::string> names;
  names.reserve(removals.size());
  for (const Removal& removal : removals) names.push_back(removal.name);
  return names;
}

Result<bool> MayHaveLostRows(Table& table, uint64_t after, uint64_t last) {
  if (last <= after) return false;
  LACUNA_ASSIGN(const auto since, table.tier().History(table.name(), {last, last - after}));
  return std::ranges::any_of(since, [](const net::Version& version) {
    return version.operation == kDeleteOperation || format::RollbackTarget(version.operation);
  });
}

Result<Removed> FindRemoved(Table& table, const format::Tree& tree, const Change& change,
                            std::span<const Removal> removals, Problems& problems) {
  const std::vector<std::string> names = NamesOf(removals);
  LACUNA_ASSIGN(const Lookups found, format::FindFiles(tree, table, names));
  Removed removed;
  for (size_t i = 0; i < names.size(); ++i) {
    const auto& named = found[i];
    const std::string subject = removals[i].AsTyped();
    if (!problems.Check(subject, CheckRemovable(removals[i], named)) || !named) continue;
    if (named->absorbed) {
      removed.splits[named->entry.name].merged = named->entry;
      removed.splits[named->entry.name].parts.push_back({names[i], named->id});
    } else {
      removed.whole.push_back(names[i]);
    }
  }
  for (const std::string& name : removed.whole) removed.splits.erase(name);
  if (change.split) return removed;
  for (const auto& [name, split] : removed.splits) {
    problems.Check(std::ranges::find(removals, split.parts.front().name, &Removal::name)->AsTyped(),
                   Fail(Code::kConflict, Reason::kFileCompacted,
                        "a compaction has merged that file into '{}'; add --split-compacted to "
                        "write that one again without it",
                        name));
  }
  return removed;
}

Status CheckNotPublishedAgain(Table& table, const format::Root& head,
                              std::span<const Removal> removals, Problems& problems) {
  LACUNA_ASSIGN(const Lookups found, format::FindFiles(head.tree, table, NamesOf(removals)));
  std::map<uint64_t, std::vector<std::string>> by_version;
  for (size_t i = 0; i < removals.size(); ++i) {
    const Removal& removal = removals[i];
    if (removal.seen_in != 0 && CheckRemovable(removal, found[i]).ok())
      by_version[removal.seen_in].push_back(removal.name);
  }
  const auto parent_of = [&](const format::Root& child) -> Result<format::Root> {
    Result<Snapshot> parent = table.Open(std::to_string(child.number - 1));
    if (parent.ok()) return std::move(parent->root);
    if (parent.error().code != Code::kStale) return parent.error();
    return Fail(Code::kConflict, Reason::kFileReplaced,
                "version {} has expired, so nothing tells whether the files to remove have "
                "changed; start again from the latest version",
                child.number - 1);
  };
  for (const auto& [number, names] : by_version) {
    LACUNA_ASSIGN(const auto again, format::PublishedAfter(number, head, names, table, parent_of));
    for (const std::string& name : again)
      problems.Check(std::ranges::find(removals, name, &Removal::name)->AsTyped(),
                     Changed("replaced"));
  }
  return {};
}

Status CheckNoRowsReturn(Table& table, const format::Root& head, const Change& change,
                         std::span<const Removal> removals, const Workspace& workspace,
                         Problems& problems) {
  const auto is_unstated = [](const StagedFile& file) { return !file.intent.is_stated(); };
  const bool may_replace_any = std::ranges::any_of(change.files, is_unstated);
  std::map<uint64_t, std::vector<Removal>> by_version;
  for (const Removal& removal : removals) {
    if (removal.seen_in != 0 && (removal.is_replaced || may_replace_any))
      by_version[removal.seen_in].push_back(removal);
  }
  for (const auto& [number, replaced] : by_version) {
    LACUNA_ASSIGN(const bool may_have, MayHaveLostRows(table, number, head.number));
    if (!may_have) continue;
    const std::vector<std::string> names = NamesOf(replaced);
    const Result<Snapshot> seen = table.Open(std::to_string(number));
    if (!seen.ok() && seen.error().code != Code::kStale) return seen.error();
    LACUNA_ASSIGN(const Lookups then, seen.ok() ? format::FindFiles(seen->root.tree, table, names)
                                                : Lookups(names.size()));
    LACUNA_ASSIGN(const Lookups now, format::FindFiles(head.tree, table, names));
    for (size_t i = 0; i < names.size(); ++i) {
      const std::optional<NamedFile>& file = now[i];
      if (!file || file->id != replaced[i].id) continue;
      LACUNA_ASSIGN(const bool has_lost,
                    HasLostRows(table, head.tree, names[i], then[i], *file, workspace));
      if (has_lost) problems.Check(replaced[i].AsTyped(), Changed("deleted rows of"));
    }
  }
  return {};
}

Status CheckScopesAreStillEmpty(Table& table, const format::Root& head, const Change& change,
                                Problems& problems) {
  std::set<rules::Published> given;
  for (const StagedFile& file : change.files) given.insert({file.entry.name, file.published_id()});
  const std::vector<std::string> leaving = NamesOf(change.removals);
  for (const auto& [folder, replaces] : change.terms) {
    const auto is_inside = [&](const std::string& name) { return name.starts_with(folder); };
    if (!replaces || !folder.ends_with('/') || std::ranges::any_of(leaving, is_inside)) continue;
    LACUNA_ASSIGN(auto contents,
                  rules::Contents::Open(head, table, {leaving.begin(), leaving.end()}));
    LACUNA_ASSIGN(const std::vector<rules::Published> files, contents.FilesBelow(folder));
    for (const rules::Published& file : files) {
      if (given.contains(file)) continue;
      LACUNA_ASSIGN(const rules::Heirs heirs, contents.HeirsOf(file));
      if (heirs.files.empty()) continue;
      problems.Check(
          "--replace " + folder,
          heirs.files.front() == file
              ? Fail(Code::kConflict, Reason::kFileReplaced,
                     "another commit has put files there; start again from the latest version")
              : Fail(Code::kConflict, Reason::kRowsInDoubt,
                     "its rows were rewritten or exported into files such as '{}'; "
                     "replace those, or take the rows out with --delete-where",
                     heirs.files.front().name));
      break;
    }
  }
  return {};
}

Result<Removed> DeleteRows(Table& table, const format::Root& root, const Change& change,
                           const Workspace& workspace, std::vector<Removal>& removals) {
  // A sync goes by names and ids, which stay, so it would call the table equal to its source.
  LACUNA_ASSIGN(const bool synced, IsSynced(table, root.tree));
  if (synced) {
    return Fail(Code::kInvalid, Reason::kSyncedTable,
                "'{}' is a copy that `lacuna sync` keeps; delete the rows at its source",
                root.table);
  }
  LACUNA_ASSIGN(Deletion deletion, DeleteChosenRows(table, root, change, workspace));
  // No condition matches a file with no rows, which must not keep its name from a new one.
  std::vector<std::string> arriving;
  arriving.reserve(change.files.size());
  for (const StagedFile& file : change.files) arriving.push_back(file.entry.name);
  LACUNA_ASSIGN(const Lookups namesakes, format::FindFiles(root.tree, table, arriving));
  std::vector<std::string> untouched_parts;
  for (size_t i = 0; i < arriving.size(); ++i) {
    const std::optional<NamedFile>& named = namesakes[i];
    if (!named || std::ranges::count(deletion.emptied, named->entry.name) > 0) continue;
    LACUNA_ASSIGN(const bool is_empty, IsEmpty(table, arriving[i], *named));
    if (!is_empty || std::ranges::count(deletion.emptied_parts, arriving[i]) > 0) continue;
    const bool is_thinned =
        std::ranges::count(deletion.updated, named->entry.name, &format::FileEntry::name) > 0;
    if (!named->absorbed) {
      deletion.emptied.push_back(arriving[i]);
    } else {
      (is_thinned ? deletion.emptied_parts : untouched_parts).push_back(arriving[i]);
    }
  }
  Removed removed{.whole = std::move(deletion.emptied),
                  .emptied_parts = std::move(deletion.emptied_parts),
                  .forgotten = std::move(untouched_parts),
                  .rows = deletion.rows};
  for (format::FileEntry& file : deletion.updated) removed.thinned[file.name] = std::move(file);
  for (const std::vector<std::string>* names :
       {&removed.whole, &removed.emptied_parts, &removed.forgotten}) {
    LACUNA_ASSIGN(const Lookups found, format::FindFiles(root.tree, table, *names));
    for (size_t i = 0; i < found.size(); ++i) {
      if (const auto& named = found[i]) removals.push_back({(*names)[i], named->id, true});
    }
  }
  return removed;
}

Status CheckBasis(const format::Root& basis, const format::Root& head, bool replace_all) {
  if (replace_all && basis.tree.files != head.tree.files) {
    return Fail(Code::kConflict, Reason::kTableChanged,
                "the table's files have changed since, and --replace-all would lose that; start "
                "again from the latest version");
  }
  for (const format::Column& column : basis.columns) {
    const format::Column* now = format::FindSameColumn(head.columns, column);
    if (now == nullptr) return ColumnChanged(column, "dropped");
    if (!now->IsStoredAs(column.name, head.number)) return ColumnChanged(column, "renamed");
    // A folder's text is read anew under another type, and the new files have only the old reading.
    if ((column.partition || now->partition || now->type_chosen) &&
        !format::HoldBoundsAlike(column.type, now->type))
      return ColumnChanged(column, "given another type");
  }
  // The files may have values of a column that a rollback has brought back.
  for (const format::Column& column : head.columns) {
    if (column.added_at <= basis.number && format::FindSameColumn(basis.columns, column) == nullptr)
      return ColumnChanged(column, "brought back");
  }
  return {};
}

// A file keeps its name and id when it loses rows, so only the history tells that it has.
Status CheckNoRowsDeleted(Table& table, const format::Root& basis, const format::Root& head,
                          std::span<const Removal> removals) {
  if (removals.empty()) return {};
  LACUNA_ASSIGN(const bool may_have, MayHaveLostRows(table, basis.number, head.number - 1));
  if (!may_have) return {};
  const std::vector<std::string> names = NamesOf(removals);
  LACUNA_ASSIGN(const Lookups then, format::FindFiles(basis.tree, table, names));
  LACUNA_ASSIGN(const Lookups now, format::FindFiles(head.tree, table, names));
  for (size_t i = 0; i < names.size(); ++i) {
    const auto& before = then[i];
    const auto& after = now[i];
    if (!before || !after || before->id != after->id) continue;
    if (before->entry.state() == after->entry.state() &&
        before->entry.written_at == after->entry.written_at)
      continue;
    return Fail(Code::kConflict, Reason::kFileReplaced,
                "the rows of '{}' may have changed since; start again from the latest version",
                names[i]);
  }
  return {};
}

}  // namespace lacuna::publish
