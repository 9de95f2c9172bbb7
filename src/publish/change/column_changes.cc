#include "publish/change/column_changes.h"

#include <algorithm>
#include <set>

#include "format/columns/widening.h"
#include "format/rows/evaluator.h"
#include "publish/change/refit.h"
#include "publish/change/row_chooser.h"
#include "publish/columns/drift.h"
#include "publish/columns/passed_names.h"

namespace lacuna::publish {
namespace {

using format::FileEntry;

constexpr size_t kNotesMax = 10;

// The last file with rows that is not removed whole.
Result<std::optional<FileEntry>> LastStaying(Table& table, const format::Tree& tree,
                                             const Removed& removed) {
  const std::set<std::string> gone(removed.whole.begin(), removed.whole.end());
  std::vector<format::TreeNode> nodes;
  if (tree.files) nodes.emplace_back(tree);
  while (!nodes.empty()) {
    const format::TreeNode node = std::move(nodes.back());
    nodes.pop_back();
    if (node.rows() == 0) continue;
    if (node.file() == nullptr) {
      LACUNA_ASSIGN(const auto children, format::OpenNodes({&node, 1}, table));
      nodes.insert(nodes.end(), children.begin(), children.end());
    } else if (!gone.contains(node.file()->name)) {
      return *node.file();
    }
  }
  return std::nullopt;
}

// What the table had before the files came, or the user has asked for by name.
Supply KnownColumns(const format::Root& head, const format::Root& draft, const Change& change) {
  Supply known;
  for (const format::Column& column : draft.columns) {
    const format::Column* old = format::FindSameColumn(head.columns, column);
    const bool asked = std::ranges::any_of(change.columns.add,
                                           std::bind_front(format::SameColumnName, column.name));
    for (const std::string& path : format::PathsIn(column.name, column.type)) {
      if (HasLeftWithItsFiles(head, path)) known[format::FoldCase(path)] = path;
    }
    if (old == nullptr && !asked) continue;
    for (const std::string& path : format::PathsIn(column.name, asked ? column.type : old->type))
      known[format::FoldCase(path)] = path;
  }
  return known;
}

Result<Supply> SupplyOfPublished(Table& table, const format::Root& draft, const FileEntry& file) {
  LACUNA_ASSIGN(const auto footers, table.Footers({&file, 1}));
  return SupplyOf(draft.columns, file, *footers.front());
}

// What the files that stay have had since a new column last came. The first of them speaks for
// fields, and bounds tell of the other files' columns.
Result<Supply> RecentSupply(Table& table, const format::Root& head, const format::Root& draft,
                            const Removed& removed) {
  uint64_t since = 0;
  for (const format::Column& column : head.columns) since = std::max(since, column.added_at);
  since = std::max(since, LastAccepted(head, head.number) + 1);
  const std::set<std::string> gone(removed.whole.begin(), removed.whole.end());
  LACUNA_ASSIGN(std::vector<FileEntry> files, format::ListFiles(head.tree, table));
  std::erase_if(files, [&](const FileEntry& file) {
    return file.written_at < since || file.live_rows() == 0 || gone.contains(file.name);
  });
  if (files.empty()) return Supply();
  LACUNA_ASSIGN(Supply recent, SupplyOfPublished(table, draft, files.front()));
  for (const format::Column& column : draft.columns) {
    const format::Column* old = format::FindSameColumn(head.columns, column);
    const auto has_values = [&](const FileEntry& file) {
      return file.BoundsOf(*old).may_have_value;
    };
    if (old != nullptr && std::ranges::any_of(files, has_values))
      recent[format::FoldCase(column.name)] = column.name;
  }
  return recent;
}

bool HasName(const StagedFile& file, const std::string& name) {
  const auto same = std::bind_front(format::SameColumnName, name);
  return std::ranges::any_of(file.schema->columns, same, &format::FileFacts::Column::name) ||
         std::ranges::any_of(file.entry.partition, same, &format::PartitionValue::column);
}

// What names stood for in the versions that a change's files and options go by.
struct ColumnsOfVersions {
  std::span<const std::string> added;                     // by the change itself
  std::map<uint64_t, std::optional<format::Root>> roots;  // empty for one that has expired
};

// Whether the name stood for a column in that version, even a dropped one, or that has expired.
Result<bool> MayHaveHad(Table& table, const std::string& name, uint64_t seen_in,
                        ColumnsOfVersions& versions) {
  const auto [known, first] = versions.roots.try_emplace(seen_in);
  if (first) {
    const Result<Snapshot> seen = table.Open(std::to_string(seen_in));
    if (!seen.ok() && seen.error().reason != Reason::kVersionExpired) return seen.error();
    if (seen.ok()) known->second = seen->root;
  }
  const std::optional<format::Root>& then = known->second;
  const auto is_it = std::bind_front(format::SameColumnName, name);
  return !then || ColumnTaking(then->columns, name) != nullptr ||
         (std::ranges::any_of(then->dropped_columns, is_it) &&
          std::ranges::none_of(versions.added, is_it));
}

// A column that is newer than the file may have the name of one that has been dropped since.
Status CheckNotReplaced(Table& table, const format::Column& column, uint64_t seen_in,
                        ColumnsOfVersions& versions) {
  LACUNA_ASSIGN(const bool had_name, MayHaveHad(table, column.name, seen_in, versions));
  if (!had_name) return {};
  return Fail(Code::kConflict, Reason::kTableChanged,
              "since it was staged, version {} has started a new column '{}', and it may "
              "mean an earlier one of that name; check that, and publish or stage it again",
              column.added_at, column.name);
}

// A name that has passed to another column since it was given may mean either.
Status CheckNamesKept(Table& table, const format::Root& head, uint64_t seen_in,
                      const std::function<bool(const std::string&)>& uses,
                      ColumnsOfVersions& versions) {
  for (const format::Column& column : head.columns) {
    for (const format::StoredColumnName& stored : column.stored_names) {
      if (stored.until > head.number || stored.until <= seen_in || !uses(stored.name)) continue;
      return Fail(Code::kConflict, Reason::kTableChanged,
                  "since it was staged, version {} has taken the name '{}' from the column that is "
                  "now '{}'; check which one it means, and publish or stage it again",
                  stored.until, stored.name, column.name);
    }
  }
  const auto is_newer = [&](const format::Column& column) { return column.added_at > seen_in; };
  // --replace-all starts every column anew, and gives no name another meaning.
  const bool are_all_newer = std::ranges::all_of(head.columns, is_newer);
  for (const format::Column& column : head.columns) {
    if (!are_all_newer && is_newer(column) && uses(column.name))
      LACUNA_TRY(CheckNotReplaced(table, column, seen_in, versions));
  }
  if (seen_in == 0) return {};
  for (const auto& [name, number] : PassedNames(head)) {
    if (number <= seen_in || !uses(name)) continue;
    LACUNA_ASSIGN(const bool had_name, MayHaveHad(table, name, seen_in, versions));
    if (!had_name) continue;
    return Fail(Code::kConflict, Reason::kTableChanged,
                "since it was staged, version {} has taken the name '{}' from its column; check "
                "which one it means, and publish or stage it again",
                number, name);
  }
  return {};
}

Error MayBeRenamed(const format::Root& draft, const Drift& drift) {
  const std::string remedy =
      format::FindColumn(draft.columns, drift.added.front()) == nullptr
          ? "If a field was renamed, write the file with its old name"
          : std::format("If a column was renamed, add `{}`", drift.RenameFlag());
  return Fail(Code::kInvalid, Reason::kColumnsChanged,
              "{}. {}, which keeps its values together. To accept "
              "both changes, with nulls where a file lacks a column, add --allow-column-changes",
              drift.Text(), remedy);
}

}  // namespace

Status CheckOptionsKeepColumns(Table& table, const format::Root& head, const Change& change,
                               const Workspace& workspace) {
  const uint64_t seen_in = change.options_seen_in.value_or(head.number);
  if (seen_in >= head.number) return {};
  std::vector<std::string> names = change.columns.drop;
  for (const auto& [from, to] : change.columns.rename) names.push_back(from);
  for (const auto& [name, type] : change.partition_types) names.push_back(name);
  if (!change.delete_where.empty()) {
    const format::Clause condition{format::Clause::Kind::kCondition, change.delete_where,
                                   KeyColumns(head, {}, {})};
    LACUNA_ASSIGN(const auto used, workspace.evaluator->ColumnsUsed(condition));
    for (const size_t place : used) names.push_back(condition.columns[place].name);
  } else if (change.deletes()) {
    LACUNA_ASSIGN(const std::vector<std::string> keys,
                  change.chooser->KeyNames(change, head.columns));
    std::ranges::copy(keys, std::back_inserter(names));
  }
  const auto uses = [&](const std::string& name) {
    return std::ranges::any_of(names, std::bind_front(format::SameColumnName, name));
  };
  ColumnsOfVersions versions{.added = change.columns.add};
  return CheckNamesKept(table, head, seen_in, uses, versions);
}

Result<std::vector<std::string>> JudgeColumnChanges(Table& table, const format::Root& head,
                                                    format::Root& draft, const Change& change,
                                                    const Removed& removed,
                                                    std::span<const StagedFile* const> files,
                                                    Problems& problems) {
  if (change.columns.allow_changes && change.files.empty() && change.operation.empty() &&
      change.removals.empty() && !change.deletes()) {
    Accept(draft, Accepted::kAllSoFar);
  }
  std::vector<std::string> notes;
  if (files.empty() || change.declared_columns) return notes;
  Supply known = KnownColumns(head, draft, change);
  LACUNA_ASSIGN(const std::optional<FileEntry> last,
                LastStaying(table, change.replace_all ? format::Tree() : head.tree, removed));
  std::optional<Supply> before;
  Supply recent;
  bool looked_back = !last;
  std::set<std::string> told;
  bool accepted = false;
  ColumnsOfVersions versions{.added = change.columns.add};
  for (const StagedFile* file : files) {
    if (file->entry.written_at != 0) continue;  // It was judged when it first came.
    problems.Check(file->source.native(),
                   CheckNamesKept(table, head, file->seen_in.value_or(head.number),
                                  std::bind_front(HasName, std::cref(*file)), versions));
    const FileEntry entry{.written_at = draft.number, .partition = file->entry.partition};
    Supply supply = SupplyOf(draft.columns, entry, file->schema->columns);
    // A file that has every known column lacks none, so an hourly job reads no footer.
    if (!before && last && std::ranges::includes(supply, known)) before = known;
    if (!before && last) {
      LACUNA_ASSIGN(before, SupplyOfPublished(table, draft, *last));
    }
    if (!looked_back && !std::ranges::includes(known, supply)) {
      looked_back = true;
      if (!std::ranges::includes(supply, known)) {
        LACUNA_ASSIGN(Supply published, RecentSupply(table, head, draft, removed));
        recent.merge(published);
      }
    }
    const Drift drift = FindDrift(before.value_or(Supply()), supply, known, recent);
    if (before && drift.ambiguous() && !change.columns.allow_changes &&
        !file->allow_column_changes) {
      problems.Check(file->source.native(), MayBeRenamed(draft, drift));
    } else if (before && !(drift.absent.empty() && drift.added.empty())) {
      accepted =
          accepted || drift.ambiguous() || (!drift.absent.empty() && !change.columns.add.empty());
      if (told.size() < kNotesMax && told.insert(drift.Text()).second) {
        notes.push_back(std::format("{}: {}; a file that lacks a column reads as null there",
                                    file->source.string(), drift.Text()));
      }
    }
    if (!before || file->entry.live_rows() > 0) before = std::move(supply);
  }
  if (accepted) Accept(draft, Accepted::kThisVersion);
  return notes;
}

}  // namespace lacuna::publish
