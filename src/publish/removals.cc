#include "publish/removals.h"

#include <algorithm>
#include <set>

#include "format/rollback.h"
#include "format/tree/added_files.h"
#include "publish/merge/deletion.h"
#include "publish/sift.h"

namespace lacuna::publish {
namespace {

using format::NamedFile;
using Lookups = std::vector<std::optional<NamedFile>>;

std::vector<std::string> NamesOf(std::span<const Removal> removals) {
  std::vector<std::string> names;
  names.reserve(removals.size());
  for (const Removal& removal : removals) names.push_back(removal.name);
  return names;
}

Error Changed(std::string_view how) {
  return Fail(Code::kConflict, Reason::kFileReplaced,
              "another commit has {} that file; start again from the latest version", how);
}

Status CheckRemovable(const Removal& removal, const std::optional<NamedFile>& named) {
  if (!removal.id) {
    return Fail(Code::kNotFound, Reason::kNoSuchFile,
                "the table has no file of that name; `lacuna files` lists them");
  }
  if (named && named->id == *removal.id) return {};
  return Changed(named ? "replaced" : "removed");
}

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

}  // namespace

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
    for (const std::string& name : again) problems.Check("--remove " + name, Changed("replaced"));
  }
  return {};
}

Result<Removed> DeleteRows(Table& table, const format::Root& root, const Change& change,
                           std::vector<Removal>& removals) {
  // A sync goes by names and ids, which stay, so it would call the table equal to its source.
  LACUNA_ASSIGN(const bool synced, IsSynced(table, root.tree));
  if (synced) {
    return Fail(Code::kInvalid, Reason::kSyncedTable,
                "'{}' is a copy that `lacuna sync` keeps; delete the rows at its source",
                root.table);
  }
  LACUNA_ASSIGN(Deletion deletion, change.remover->DeleteWhere(root, change.delete_where));
  Removed removed{.whole = std::move(deletion.emptied),
                  .emptied_parts = std::move(deletion.emptied_parts),
                  .rows = deletion.rows};
  for (format::FileEntry& file : deletion.updated) removed.thinned[file.name] = std::move(file);
  for (const std::vector<std::string>* names : {&removed.whole, &removed.emptied_parts}) {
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
    if (now != nullptr && now->IsStoredAs(column.name, head.number)) continue;
    return Fail(Code::kConflict, Reason::kTableChanged,
                "the column '{}' has been {} since; start again from the latest version",
                column.name, now == nullptr ? "dropped" : "renamed");
  }
  return {};
}

// A file keeps its name and id when it loses rows, so only the history tells that it has.
Status CheckNoRowsDeleted(Table& table, const format::Root& basis, const format::Root& head,
                          std::span<const Removal> removals) {
  const uint64_t last = head.number - 1;
  if (last <= basis.number || removals.empty()) return {};
  LACUNA_ASSIGN(const auto since, table.tier().History(table.name(), {last, last - basis.number}));
  if (std::ranges::none_of(since, [](const net::Version& version) {
        return version.operation == kDeleteOperation || format::RollbackTarget(version.operation);
      })) {
    return {};
  }
  const std::vector<std::string> names = NamesOf(removals);
  LACUNA_ASSIGN(const Lookups then, format::FindFiles(basis.tree, table, names));
  LACUNA_ASSIGN(const Lookups now, format::FindFiles(head.tree, table, names));
  for (size_t i = 0; i < names.size(); ++i) {
    const auto& before = then[i];
    const auto& after = now[i];
    if (!before || !after || before->id != after->id) continue;
    if (before->entry.id == after->entry.id && before->entry.written_at == after->entry.written_at)
      continue;
    return Fail(Code::kConflict, Reason::kFileReplaced,
                "the rows of '{}' may have changed since; start again from the latest version",
                names[i]);
  }
  return {};
}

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

// The head has the change's files, and what it removes was there just before they came. Without the
// second test a mistyped name would pass.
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
    // Replacing a file with itself is no retry if that sorts it, or brings rows or values back.
    // Of a merged file the entry can't tell, so a command that may split it does.
    if (others.erase(names[i]) == 0 || !named) continue;
    if (named->absorbed ? change.split != nullptr
                        : named->entry.id != change.files[i].entry.id ||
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
  return Fail(Code::kConflict, Reason::kAlreadyPublished,
              "some of these files would be left out as published already, and --delete-where "
              "might take their rows away; give only new files, or none");
}

}  // namespace lacuna::publish
