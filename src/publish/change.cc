#include "publish/change.h"

#include <algorithm>
#include <set>
#include <unordered_set>
#include <utility>

#include "format/tree/tree_edit.h"
#include "publish/merge/merge_files.h"
#include "publish/schema_change.h"

namespace lacuna::publish {
namespace {

using format::NamedFile;
using Lookups = std::vector<std::optional<NamedFile>>;

Result<Lookups> FindAdded(Table& table, const format::Tree& tree, const Change& change) {
  std::vector<std::string> names;
  names.reserve(change.files.size());
  for (const StagedFile& file : change.files) names.push_back(file.entry.name);
  return format::FindFiles(tree, table, names);
}

std::vector<std::string> RemovedNames(const Change& change) {
  std::vector<std::string> names;
  names.reserve(change.removals.size());
  for (const Removal& removal : change.removals) names.push_back(removal.name);
  return names;
}

std::unordered_set<std::string> AddedNames(const Change& change) {
  std::unordered_set<std::string> names;
  for (const StagedFile& file : change.files) names.insert(file.entry.name);
  return names;
}

bool SameFile(const StagedFile& file, const NamedFile& named) {
  const auto contradicted = [&](const format::PartitionValue& ours) {
    return std::ranges::any_of(named.entry.partition, [&](const format::PartitionValue& theirs) {
      return format::SameColumnName(ours.column, theirs.column) &&
             ours.text.value_or("") != theirs.text.value_or("");
    });
  };
  return named.id == file.entry.id && std::ranges::none_of(file.entry.partition, contradicted);
}

// Whether the change is a retry, with no id to go by: the head reflects it, and what it takes away
// was there just before its files came. Without the second test a mistyped name would pass.
Result<bool> WasApplied(Table& table, const format::Root& head, const Change& change) {
  if (change.files.empty() || change.replace_all) return false;
  LACUNA_ASSIGN(const bool reflected, Reflects(table, head, change));
  if (!reflected) return false;
  const std::unordered_set<std::string> added = AddedNames(change);
  std::vector<std::string> gone = RemovedNames(change);
  std::erase_if(gone, [&](const std::string& name) { return added.contains(name); });
  if (gone.empty() && change.drop_columns.empty()) return true;

  LACUNA_ASSIGN(const Lookups ours, FindAdded(table, head.tree, change));
  uint64_t came_at = 0;
  for (const auto& named : ours) came_at = std::max(came_at, named ? named->entry.written_at : 0);
  if (came_at <= 1) return false;
  const Result<Snapshot> before = table.Open(std::to_string(came_at - 1));
  if (!before.ok())
    return before.error().code == Code::kStale ? Result<bool>(false) : before.error();
  LACUNA_ASSIGN(const Lookups theirs, format::FindFiles(before->root.tree, table, gone));
  return std::ranges::all_of(theirs, &Lookups::value_type::has_value) &&
         std::ranges::all_of(change.drop_columns, [&](const std::string& name) {
           return format::FindColumn(before->root.columns, name) != nullptr;
         });
}

// Files made from an old version would bring back what has been taken away since.
Status CheckBasis(const format::Root& basis, const format::Root& head, bool replace_all) {
  if (replace_all && basis.tree.files != head.tree.files) {
    return Fail(Code::kConflict, "table_changed",
                "the table's files have changed since, and --replace-all would lose that; start "
                "again from the latest version");
  }
  for (const format::Column& column : basis.columns) {
    const format::Column* now = format::FindColumn(head.columns, column.name);
    if (now != nullptr && now->added_at == column.added_at) continue;
    return Fail(Code::kConflict, "table_changed",
                "the column '{}' has been dropped since; start again from the latest version",
                column.name);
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
                            Problems& problems) {
  const std::vector<std::string> names = RemovedNames(change);
  LACUNA_ASSIGN(const Lookups found, format::FindFiles(tree, table, names));
  Removed removed;
  for (size_t i = 0; i < names.size(); ++i) {
    const auto& named = found[i];
    const std::string subject = "--remove " + names[i];
    if (!problems.Check(subject, CheckRemovable(change.removals[i], named)) || !named) continue;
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

// The files that the tree lacks once the removals are applied.
Result<std::vector<const StagedFile*>> NewFiles(Table& table, const format::Tree& tree,
                                                const Change& change, Problems& problems) {
  const std::vector<std::string> names = RemovedNames(change);
  const std::set<std::string> leaving(names.begin(), names.end());
  LACUNA_ASSIGN(const Lookups existing, FindAdded(table, tree, change));
  std::vector<const StagedFile*> files;
  for (size_t i = 0; i < existing.size(); ++i) {
    const StagedFile& file = change.files[i];
    const auto& named = existing[i];
    const bool freed =
        leaving.contains(file.entry.name) || (named && leaving.contains(named->entry.name));
    const Result<bool> published = freed ? false : IsPublished(file, named);
    if (problems.Check(file.source.native(), published.status()) && !*published) {
      files.push_back(&file);
    }
  }
  return files;
}

std::vector<format::FileEntry> ChangeSchema(format::Root& root, const Change& change,
                                            std::vector<const StagedFile*> files,
                                            Problems& problems) {
  SchemaChange schema(root);
  for (const std::string& name : change.drop_columns) {
    problems.Check("--drop-column " + name, schema.Drop(name));
  }
  if (change.replace_all && !files.empty()) schema.Clear();
  std::erase_if(files, [&](const StagedFile* file) {
    return !problems.Check(file->source.native(), schema.Admit(*file));
  });
  schema.AddPartitionColumns(files, change.partition_types);
  std::vector<format::FileEntry> entries;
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
  if (change.replace_all) return "replace-all";
  if (!change.removals.empty()) return adds ? "replace" : "remove";
  return adds ? "append" : "drop-column";
}

}  // namespace

Result<bool> IsPublished(const StagedFile& file, const std::optional<NamedFile>& named) {
  if (!named) return false;
  if (SameFile(file, *named)) return true;
  return Fail(Code::kConflict, "name_in_use",
              "the table already has a different file named '{0}'{1}; add `--remove {0}` to "
              "replace it, or give this one another name",
              file.entry.name, named->absorbed ? ", merged into " + named->entry.name : "");
}

Result<bool> Reflects(Table& table, const format::Root& root, const Change& change) {
  LACUNA_ASSIGN(const Lookups added, FindAdded(table, root.tree, change));
  for (size_t i = 0; i < added.size(); ++i) {
    const auto& named = added[i];
    if (!named || !SameFile(change.files[i], *named)) return false;
  }
  const std::unordered_set<std::string> added_names = AddedNames(change);
  const std::vector<std::string> names = RemovedNames(change);
  LACUNA_ASSIGN(const Lookups removed, format::FindFiles(root.tree, table, names));
  for (size_t i = 0; i < removed.size(); ++i) {
    if (removed[i] && !added_names.contains(names[i])) return false;
  }
  if (change.replace_all && root.tree.summary.files != change.files.size()) return false;
  return std::ranges::none_of(change.drop_columns, [&](const std::string& name) {
    return format::FindColumn(root.columns, name) != nullptr;
  });
}

Result<std::optional<Draft>> DraftChange(Table& table, const std::optional<Snapshot>& head,
                                         const Change& change, Problems& problems) {
  Draft draft = DraftAfter(table, head);
  format::Root& root = draft.root;
  LACUNA_ASSIGN(const bool applied, WasApplied(table, root, change));
  if (applied && problems.empty()) return std::nullopt;
  if (change.based_on) {
    problems.Check(std::format("--based-on {}", change.based_on->number),
                   CheckBasis(*change.based_on, root, change.replace_all));
  }
  root.files_removed = change.replace_all ? root.tree.summary.files : change.removals.size();
  if (change.replace_all) root.tree = {};
  LACUNA_ASSIGN(const Removed removed, FindRemoved(table, root.tree, change, problems));
  LACUNA_ASSIGN(std::vector<const StagedFile*> files, NewFiles(table, root.tree, change, problems));
  std::vector<format::FileEntry> entries = ChangeSchema(root, change, std::move(files), problems);
  LACUNA_TRY(problems.ToStatus());
  if (root.columns.empty()) {
    return Fail(Code::kInvalid, "no_columns",
                "that would leave '{}' with no column; publish a file, or drop fewer", root.table);
  }
  root.files_added = entries.size();
  root.operation = OperationOf(change, !entries.empty());
  format::TreeEdit edit = EditOf(change, removed.whole, std::move(entries));
  LACUNA_TRY(AddSplits(change, removed, root, edit));
  LACUNA_ASSIGN(format::EditedTree edited, format::EditTree(root.tree, root.columns, edit, table));
  root.tree = std::move(edited.tree);
  draft.pages = std::move(edited.pages);
  return draft;
}

}  // namespace lacuna::publish
