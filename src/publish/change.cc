#include "publish/change.h"

#include <algorithm>
#include <set>
#include <unordered_set>
#include <utility>

#include "format/tree/name_prefix.h"
#include "format/tree/notes.h"
#include "format/tree/tree_edit.h"
#include "publish/columns/second_reading.h"
#include "publish/merge/merge_files.h"
#include "publish/rows/deletion.h"
#include "publish/sift.h"

namespace lacuna::publish {
namespace {

using format::NamedFile;
using Lookups = std::vector<std::optional<NamedFile>>;

const char* const kDeleteOperation = "delete";

std::vector<std::string> NamesOf(std::span<const Removal> removals) {
  std::vector<std::string> names;
  names.reserve(removals.size());
  for (const Removal& removal : removals) names.push_back(removal.name);
  return names;
}

std::unordered_set<std::string> AddedNames(const Change& change) {
  std::unordered_set<std::string> names;
  for (const StagedFile& file : change.files) names.insert(file.entry.name);
  return names;
}

// Whether a version has the rows of all the change's files, and none of the files that it removes.
Result<bool> HasFiles(Table& table, const format::Root& root, const Change& change) {
  LACUNA_ASSIGN(const Arrivals arrivals, SiftFiles(table, root.tree, change, {}));
  if (!arrivals.files.empty() || !arrivals.refused.empty()) return false;
  const std::vector<std::string> names = NamesOf(change.removals);
  LACUNA_ASSIGN(const Lookups removed, format::FindFiles(root.tree, table, names));
  for (size_t i = 0; i < removed.size(); ++i) {
    if (removed[i] && !arrivals.present.contains(names[i])) return false;
  }
  return !change.replace_all || root.tree.summary.files == arrivals.present.size();
}

// Whether the change is a retry, with no id to go by: the head has its files, and what it removes
// was there just before they came. Without the second test a mistyped name would pass.
Result<bool> WasApplied(Table& table, const format::Root& head, const Change& change) {
  if (change.files.empty() || change.removals.empty()) return false;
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
    // Replacing a file with itself is no retry if that sorts it, or brings deleted rows back.
    if (others.erase(names[i]) > 0 && named && !named->absorbed &&
        named->entry.id != change.files[i].entry.id) {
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

// Files made from an old version would bring back what has been taken away since.
Status CheckBasis(const format::Root& basis, const format::Root& head, bool replace_all) {
  if (replace_all && basis.tree.files != head.tree.files) {
    return Fail(Code::kConflict, "table_changed",
                "the table's files have changed since, and --replace-all would lose that; start "
                "again from the latest version");
  }
  for (const format::Column& column : basis.columns) {
    const format::Column* now = format::FindSameColumn(head.columns, column);
    if (now != nullptr && now->IsStoredAs(column.name, head.number)) continue;
    return Fail(Code::kConflict, "table_changed",
                "the column '{}' has been {} since; start again from the latest version",
                column.name, now == nullptr ? "dropped" : "renamed");
  }
  return {};
}

// How a change's removals fall in one version.
struct Removed {
  struct Split {
    format::FileEntry merged;
    std::vector<Part> parts;
  };
  std::vector<std::string> whole;
  std::map<std::string, Split> splits;  // by the merged file's name
  // For a deletion of rows.
  std::map<std::string, format::FileEntry> thinned;  // by name
  std::vector<std::string> emptied_parts;
  uint64_t rows = 0;
};

Status CheckRemovable(const Removal& removal, const std::optional<NamedFile>& named) {
  if (!removal.id) {
    return Fail(Code::kNotFound, "no_such_file",
                "the table has no file of that name; `lacuna files` lists them");
  }
  if (named && named->id == *removal.id) return {};
  return Fail(Code::kConflict, "file_replaced",
              "another commit has {} that file; start again from the latest version",
              named ? "replaced" : "removed");
}

Result<Removed> FindRemoved(Table& table, const format::Tree& tree, const Change& change,
                            std::span<const Removal> removals, Problems& problems) {
  const std::vector<std::string> names = NamesOf(removals);
  LACUNA_ASSIGN(const Lookups found, format::FindFiles(tree, table, names));
  Removed removed;
  for (size_t i = 0; i < names.size(); ++i) {
    const auto& named = found[i];
    const std::string subject = "--remove " + names[i];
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
    problems.Check("--remove " + split.parts.front().name,
                   Fail(Code::kConflict, "file_compacted",
                        "a compaction has merged that file into '{}'; add --split-compacted to "
                        "write that one again without it",
                        name));
  }
  return removed;
}

// A deletion that is repeated beside its files would take their rows out, and then skip them.
Result<bool> DeletionWasApplied(Table& table, const format::Root& head, const Change& change) {
  LACUNA_ASSIGN(const Arrivals arrivals, SiftFiles(table, head.tree, change, {}));
  if (arrivals.files.size() + arrivals.refused.size() == change.files.size()) return false;
  if (arrivals.present.size() == change.files.size()) {
    LACUNA_ASSIGN(const Lookups found,
                  format::FindFiles(head.tree, table, {&*arrivals.present.begin(), 1}));
    const Result<Snapshot> came =
        table.Open(std::to_string(found.front().value_or(NamedFile()).entry.written_at));
    if (came.ok() && came->root.remarks.contains(kWhereRemark) &&
        came->root.remarks.at(kWhereRemark) == change.delete_where) {
      return true;
    }
  }
  return Fail(Code::kConflict, "already_published",
              "some of these files would be left out as published already, and --delete-where "
              "might take their rows away; give only new files, or none");
}

// Adds to `removals` the names that no row is left under.
Result<Removed> DeleteRows(Table& table, const format::Root& root, const Change& change,
                           std::vector<Removal>& removals) {
  // A sync goes by names and ids, which stay, so it would call the table equal to its source.
  LACUNA_ASSIGN(const bool synced, IsSynced(table, root.tree));
  if (synced) {
    return Fail(Code::kInvalid, "synced_table",
                "'{}' is a copy that `lacuna sync` keeps; delete the rows at its source",
                root.table);
  }
  LACUNA_ASSIGN(Deletion deletion, change.remover->DeleteWhere(root, change.delete_where));
  Removed removed{.whole = std::move(deletion.emptied),
                  .emptied_parts = std::move(deletion.emptied_parts),
                  .rows = deletion.rows};
  for (format::FileEntry& file : deletion.updated) removed.thinned[file.name] = std::move(file);
  for (const std::string& name : removed.whole) removals.push_back({name});
  for (const std::string& name : removed.emptied_parts) removals.push_back({name});
  return removed;
}

// A file keeps its name and id when it loses rows, so only the history tells that it has.
Status CheckNoRowsDeleted(Table& table, const format::Root& basis, const format::Root& head,
                          std::span<const Removal> removals) {
  const uint64_t last = head.number - 1;
  if (last <= basis.number || removals.empty()) return {};
  LACUNA_ASSIGN(const auto since, table.tier().History(table.name(), {last, last - basis.number}));
  if (std::ranges::none_of(since, [](const net::Version& version) {
        return version.operation == kDeleteOperation || version.operation.starts_with("rollback");
      })) {
    return {};
  }
  const std::vector<std::string> names = NamesOf(removals);
  LACUNA_ASSIGN(const Lookups then, format::FindFiles(basis.tree, table, names));
  LACUNA_ASSIGN(const Lookups now, format::FindFiles(head.tree, table, names));
  for (size_t i = 0; i < names.size(); ++i) {
    const auto& before = then[i];
    const auto& after = now[i];
    if (!before || !after || before->id != after->id || before->entry.id == after->entry.id)
      continue;
    return Fail(Code::kConflict, "file_replaced",
                "the rows of '{}' may have changed since; start again from the latest version",
                names[i]);
  }
  return {};
}

// The entries of the files that a change leaves alone, listed only if they are asked for.
class Staying {
 public:
  Staying(Table& table, const format::Tree& tree, const Removed& removed)
      : table_(table), tree_(tree), removed_(removed) {}

  Result<std::span<format::FileEntry>> List() {
    if (!files_) {
      LACUNA_ASSIGN(files_, format::ListFiles(tree_, table_));
      const std::set<std::string> gone(removed_.whole.begin(), removed_.whole.end());
      std::erase_if(*files_, [&](const auto& file) { return gone.contains(file.name); });
      for (format::FileEntry& file : *files_) {
        if (removed_.thinned.contains(file.name)) file = removed_.thinned.at(file.name);
      }
    }
    return std::span(*files_);
  }

  // Hands the edit the entries that have lost rows, or all if a column's id has changed, and so
  // their bounds have.
  void Update(const format::Root& root, uint32_t first_new_id, Removed& removed,
              format::TreeEdit& edit) {
    if (!files_ || root.next_column_id == first_new_id) {
      for (const auto& [name, file] : removed.thinned) edit.update.push_back(file);
      return;
    }
    for (format::FileEntry& file : *files_) {
      const auto split = removed.splits.find(file.name);
      (split == removed.splits.end() ? edit.update.emplace_back() : split->second.merged) =
          std::move(file);
    }
  }

 private:
  Table& table_;
  const format::Tree& tree_;
  const Removed& removed_;
  std::optional<std::vector<format::FileEntry>> files_;
};

std::vector<format::FileEntry> AdmitFiles(SchemaChange& schema, const Change& change,
                                          std::vector<const StagedFile*> files, Staying& staying,
                                          Problems& problems) {
  schema.Edit(change.columns, change.files, problems);
  if (change.replace_all && !files.empty()) schema.Clear();
  if (change.declared_columns) schema.Declare(*change.declared_columns);
  std::erase_if(files, [&](const StagedFile* file) {
    return !problems.Check(file->source.native(), schema.Admit(*file));
  });
  problems.Check("the table's files", schema.CarryBounds([&] { return staying.List(); }));
  Problems folders;
  if (!change.declared_columns) {
    schema.FitPartitionColumns(
        files, change.partition_types, [&] { return staying.List(); }, folders);
  }
  std::vector<format::FileEntry> entries;
  if (problems.Take(folders)) return entries;
  for (const StagedFile* file : files) {
    Result<format::FileEntry> entry = schema.Describe(*file);
    if (problems.Check(file->source.native(), entry.status())) entries.push_back(*std::move(entry));
  }
  return entries;
}

// A correction or a re-sort takes the place of what it replaces, which keeps the tree in time
// order. Anything else, such as the new day of a rolling window, goes at the end.
format::TreeEdit EditOf(const Change& change, std::vector<std::string> removed,
                        std::vector<format::FileEntry> entries) {
  const std::unordered_set<std::string> added = AddedNames(change);
  const bool reuses_name =
      std::ranges::any_of(removed, [&](const std::string& name) { return added.contains(name); });
  format::TreeEdit edit;
  if (!removed.empty() && !entries.empty() && (reuses_name || change.based_on)) {
    edit.replace.push_back({std::move(removed), std::move(entries)});
  } else {
    edit.remove = std::move(removed);
    edit.append = std::move(entries);
  }
  return edit;
}

Status AddSplits(const Change& change, const Removed& removed, const format::Root& root,
                 format::TreeEdit& edit) {
  for (const auto& [name, split] : removed.splits) {
    const Result<format::FooterPtr> rest = change.split(split.merged, split.parts);
    if (!rest.ok()) return WithContext(name, rest.error());
    if (*rest) {
      edit.compact.push_back({{name}, DescribeMerged({&split.merged, 1}, **rest, root)});
    } else {
      edit.remove.push_back(name);
    }
    for (const Part& part : split.parts) edit.forget.push_back(part.name);
  }
  return {};
}

std::string OperationOf(const Change& change, bool adds) {
  if (!change.operation.empty()) return change.operation;
  if (!change.delete_where.empty()) return kDeleteOperation;
  if (change.replace_all) return "replace-all";
  if (!change.removals.empty()) return adds ? "replace" : "remove";
  if (adds) return "append";
  if (!change.columns.drop.empty()) return "drop-column";
  return change.columns.rename.empty() ? "alter" : "rename-column";
}

void SetProperties(const Change& change, format::Root& root) {
  for (const auto& [key, value] : change.properties) {
    root.properties[key] = value;
    if (value.empty()) root.properties.erase(key);
  }
  root.remarks.insert(change.remarks.begin(), change.remarks.end());
  if (!change.delete_where.empty()) root.remarks[kWhereRemark] = change.delete_where;
}

bool SameSettings(const format::Root& a, const format::Root& b) {
  return a.columns == b.columns && a.dropped_columns == b.dropped_columns &&
         a.properties == b.properties;
}

Status CheckColumns(const format::Root& root, const std::optional<Snapshot>& head,
                    const Workspace& workspace) {
  if (root.columns.empty()) {
    return Fail(Code::kInvalid, "no_columns",
                "that would leave '{}' with no column; publish a file, or drop fewer", root.table);
  }
  if (!head || head->root.columns != root.columns) LACUNA_TRY(workspace.bind(root.columns));
  const SortOrder order = SortOrder::Of(root.properties);
  if (order.keys.empty() || (head && order == SortOrder::Of(head->root.properties))) return {};
  return workspace.evaluator
      ->ColumnsUsed({Clause::Kind::kOrder, order.keys, KeyColumns(root, {}, {})})
      .status();
}

}  // namespace

Result<bool> IsSynced(Table& table, const format::Tree& tree) {
  LACUNA_ASSIGN(const auto notes,
                format::NamesWithPrefix(tree, table, format::NoteName(kSyncNotePrefix)));
  return !notes.empty();
}

Result<bool> Reflects(Table& table, const format::Root& root, const Change& change) {
  const auto has = [&](const std::string& name) {
    return format::FindColumn(root.columns, name) != nullptr;
  };
  const ColumnEdits& edits = change.columns;
  if (edits.rename.empty() ? std::ranges::any_of(edits.drop, has)
                           : !has(edits.rename.back().second)) {
    return false;
  }
  return HasFiles(table, root, change);
}

Result<std::optional<Draft>> DraftChange(Table& table, const std::optional<Snapshot>& head,
                                         const Change& change, const Workspace& workspace,
                                         Problems& problems) {
  Draft draft = DraftAfter(table, head);
  format::Root& root = draft.root;
  const bool deletes = !change.delete_where.empty();
  LACUNA_ASSIGN(const bool applied,
                (deletes ? DeletionWasApplied : WasApplied)(table, root, change));
  std::vector<Removal> removals = applied ? std::vector<Removal>() : change.removals;
  Status basis;
  if (change.based_on && !applied) {
    basis = CheckBasis(*change.based_on, root, change.replace_all);
    if (basis.ok()) basis = CheckNoRowsDeleted(table, *change.based_on, root, removals);
  }
  const uint64_t files_before = root.tree.summary.files;
  if (change.replace_all) root.tree = {};
  LACUNA_ASSIGN(Removed removed, deletes && !applied
                                     ? DeleteRows(table, root, change, removals)
                                     : FindRemoved(table, root.tree, change, removals, problems));
  root.files_removed = change.replace_all ? files_before : removals.size();
  LACUNA_ASSIGN(Arrivals arrivals, SiftFiles(table, root.tree, change, removals));
  for (const auto& [file, error] : arrivals.refused) problems.Check(file->source.native(), error);
  const bool same_files =
      arrivals.files.empty() && removals.empty() && removed.rows == 0 && !change.replace_all;
  if (change.based_on && (!same_files || change.files.empty())) {
    problems.Check(std::format("--based-on {}", change.based_on->number), basis);
  }

  // Types are judged by the values that stay, so that replacing files can also mend a type.
  LACUNA_ASSIGN(auto rest,
                format::EditTree(root.tree, root.columns, {.remove = removed.whole}, table));
  root.tree.summary = std::move(rest.tree.summary);
  Staying staying(table, root.tree, removed);
  SchemaChange schema(root, [&](const format::Column& column) -> Result<bool> {
    LACUNA_ASSIGN(const std::span<format::FileEntry> files, staying.List());
    return IsAllInt96(table, files, column);
  });
  const uint32_t first_new_id = root.next_column_id;
  auto entries = AdmitFiles(schema, change, arrivals.files, staying, problems);
  SetProperties(change, root);
  LACUNA_TRY(problems.ToStatus());
  LACUNA_TRY(CheckColumns(root, head, workspace));
  for (const std::string& note : arrivals.notes) workspace.note(note);
  for (const std::string& note : schema.Notes()) workspace.note(note);
  if (deletes && !applied) {
    workspace.note(std::format("rows that match --delete-where: {}", removed.rows));
  }
  if (head && same_files && SameSettings(root, head->root)) return std::nullopt;

  root.files_added = entries.size();
  root.operation = OperationOf(change, !entries.empty());
  format::TreeEdit edit = EditOf(change, removed.whole, std::move(entries));
  edit.notes = std::move(arrivals.index_notes);
  edit.notes.insert(change.index_notes.begin(), change.index_notes.end());
  edit.forget = removed.emptied_parts;
  for (const StagedFile* file : arrivals.files)
    edit.published_ids[file->entry.name] = file->published_id();
  staying.Update(root, first_new_id, removed, edit);
  LACUNA_TRY(AddSplits(change, removed, root, edit));
  LACUNA_ASSIGN(format::EditedTree edited, format::EditTree(root.tree, root.columns, edit, table));
  root.tree = std::move(edited.tree);
  draft.pages = std::move(edited.pages);
  return draft;
}

}  // namespace lacuna::publish
