#include "publish/change/upsert.h"

#include <algorithm>
#include <array>
#include <ranges>
#include <set>

#include "base/text.h"
#include "format/columns/widening.h"
#include "publish/change/removals.h"
#include "publish/change/row_chooser.h"
#include "publish/change/verdicts.h"
#include "publish/record/applied_files.h"
#include "publish/record/extent.h"
#include "rules/upserts.h"

namespace lacuna::publish {
namespace {

using rules::Published;
using rules::Verdict;

Change WithFiles(Change change, std::span<const StagedFile* const> files) {
  change.files.clear();
  for (const StagedFile* file : files) change.files.push_back(*file);
  return change;
}

// Whether the table has all the file's rows, under that record.
Result<bool> IsWhole(Table& table, const format::Root& draft, const StagedFile& file,
                     const Published& record, const Workspace& workspace) {
  LACUNA_ASSIGN(const auto found, format::FindFiles(draft.tree, table, {&record.name, 1}));
  if (found.front().value_or(format::NamedFile()).id != record.id) return false;
  LACUNA_ASSIGN(const std::optional<uint64_t> left,
                CountRowsOf(table, record.name, *found.front(), workspace));
  return left == file.entry.live_rows();
}

// Of recorded files, those that are whole. But none is in force if other rows have their keys too.
Result<std::vector<const StagedFile*>> FindInForce(
    Table& table, const format::Root& draft, const Change& change,
    const std::map<const StagedFile*, Published>& records, const Workspace& workspace) {
  std::vector<const StagedFile*> whole;
  // A column that the change starts may get values from any of them.
  const auto is_new = [&](const std::string& name) {
    return format::FindColumn(draft.columns, name) == nullptr;
  };
  if (std::ranges::any_of(change.columns.add, is_new)) return whole;
  uint64_t rows = 0;
  std::set<Published> seen;
  std::vector<const StagedFile*> distinct;
  for (const auto& [file, record] : records) {
    LACUNA_ASSIGN(const bool is_whole, IsWhole(table, draft, *file, record, workspace));
    if (!is_whole) continue;
    whole.push_back(file);
    if (!seen.insert(record).second) continue;
    distinct.push_back(file);
    rows += file->entry.live_rows();
  }
  if (whole.empty()) return whole;
  LACUNA_ASSIGN(const RowChoice choice, change.chooser->Choose(draft, WithFiles(change, distinct)));
  LACUNA_ASSIGN(const Deletion matched,
                RowRemover(table, workspace).Delete(draft, choice, Means::kMark));
  if (matched.rows != rows) whole.clear();
  return whole;
}

Error MayComeBack(const TypedCommand& typed, const StagedFile& file, bool has_moved) {
  const TypedCommand again = has_moved ? typed.Without({"--id"}).Naming(std::array{&file})
                                       : typed.With("--allow-duplicates");
  return Fail(Code::kConflict, Reason::kRowsInDoubt,
              "{} was published before, and the table now has other rows with its keys, or none. "
              "To leave such files out: `{}`. To apply {} again: `{}` [rows_in_doubt]",
              file.source.string(), typed.With("--append").Text(), has_moved ? "this one" : "them",
              again.Text());
}

// With its rows still there, both meanings of such a file are the same.
Status CheckWrittenAgain(Table& table, const format::Root& draft, const Change& change,
                         const StagedFile& file, const Published& record,
                         const Workspace& workspace) {
  LACUNA_ASSIGN(const bool is_whole, IsWhole(table, draft, file, record, workspace));
  if (!is_whole && !file.intent.appends) return MayComeBack(change.typed, file, true);
  workspace.note(std::format("leaving out {}, which was written again with the same bytes",
                             file.source.string()));
  return {};
}

// A key that is not unique would replace rows that the user never thought of.
Status CheckOneRowEach(const format::KeySet& keys, std::vector<uint32_t> matched) {
  std::ranges::sort(matched);
  const auto twice = std::ranges::adjacent_find(matched);
  if (twice == matched.end()) return {};
  return Fail(
      Code::kConflict, Reason::kDuplicateKey,
      "the table has {} rows with {}, so nothing was committed; add a key that tells them "
      "apart, or --allow-duplicates to put one row in the place of them all [duplicate_key]",
      WithCommas(std::ranges::count(matched, *twice)), keys.TextOf(*twice));
}

// The column, or one of its struct's fields, that the file gives no values for. Empty if there is
// none.
std::string FindLacking(const StagedFile& file, const format::Column& column, uint64_t version,
                        const ColumnEdits& edits) {
  const auto is_it = [&](const std::string& name) {
    return column.IsStoredAs(name, version) ||
           std::ranges::any_of(edits.rename, [&](const auto& rename) {
             return column.IsStoredAs(rename.first, version) &&
                    format::SameColumnName(rename.second, name);
           });
  };
  if (std::ranges::any_of(file.entry.partition, is_it, &format::PartitionValue::column)) return "";
  const auto own =
      std::ranges::find_if(file.schema->columns, is_it, &format::FileFacts::Column::name);
  if (own == file.schema->columns.end()) return column.name;
  const std::vector<std::string> given = format::PathsIn(column.name, own->type);
  if (given.size() == 1) return "";  // A column of only nulls has no fields.
  for (const std::string& path : format::PathsIn(column.name, column.type)) {
    if (std::ranges::none_of(given, std::bind_front(format::SameColumnName, path))) return path;
  }
  return "";
}

}  // namespace

Result<bool> UpsertPassesOver(Table& table, const format::Root& draft, const StagedFile& file) {
  if (!file.from_folder) return false;
  LACUNA_ASSIGN(rules::Contents contents, rules::Contents::Open(draft, table));
  LACUNA_ASSIGN(const std::optional<Applied> record, FindApplied(draft, contents, file));
  return record && !record->other_path;
}

Result<std::vector<const StagedFile*>> FindFilesToUpsert(Table& table, const format::Root& draft,
                                                         const Change& change,
                                                         const Workspace& workspace) {
  LACUNA_ASSIGN(rules::Contents contents, rules::Contents::Open(draft, table));
  std::map<const StagedFile*, Published> records;
  std::set<const StagedFile*> passed_over;
  std::set<const StagedFile*> skipped;
  std::set<const StagedFile*> elsewhere;  // They are recorded under another path.
  std::set<const StagedFile*> moved;
  LeftOut left_out(table);
  LACUNA_ASSIGN(const StagedFile* const written_again,
                FindWrittenAgain(contents, change.files, left_out));
  for (const StagedFile& file : change.files) {
    LACUNA_ASSIGN(const auto record, FindApplied(draft, contents, file, &left_out));
    if (!record) continue;
    if (record->was_undone) {
      const std::string& ruling = change.rulings.rolled_back;
      const bool is_alone = !file.from_folder && change.files.size() == 1;
      if (ruling == kSkipThem) {
        LACUNA_ASSIGN(const bool may_be_new, MayBeNewThoughUndone(contents, file, left_out));
        if (may_be_new && is_alone) continue;
        if (may_be_new && !file.intent.appends) return MayComeBack(change.typed, file, true);
        if (may_be_new) elsewhere.insert(&file);
        skipped.insert(&file);
      }
      if (!ruling.empty() || is_alone) continue;
      return WithContext(file.source.native(), WasRolledBack(change.typed, " [rows_in_doubt]"));
    }
    if (file.from_folder && !record->other_path) {
      passed_over.insert(&file);
      if (&file == written_again)
        LACUNA_TRY(CheckWrittenAgain(table, draft, change, file, record->file, workspace));
    } else {
      records[&file] = record->file;
      if (record->other_path) elsewhere.insert(&file);
      if (record->has_moved && file.from_folder) moved.insert(&file);
    }
  }
  LACUNA_ASSIGN(const auto in_force, FindInForce(table, draft, change, records, workspace));
  std::vector<const StagedFile*> taken;
  for (const StagedFile& file : change.files) {
    if (skipped.contains(&file)) continue;
    // The flag is for other files with the same bytes, and a job may always have it.
    rules::Intent intent = file.intent;
    intent.doubles = intent.doubles && !moved.contains(&file);
    const Verdict verdict =
        rules::JudgeUpsert({.intent = intent,
                            .named = !file.from_folder,
                            .recorded = records.contains(&file) || passed_over.contains(&file),
                            .other_path = file.from_folder && records.contains(&file),
                            .in_force = std::ranges::binary_search(in_force, &file)},
                           change.files.size());
    if (rules::Refuses(verdict)) return MayComeBack(change.typed, file, moved.contains(&file));
    if (verdict == Verdict::kTake) elsewhere.erase(taken.emplace_back(&file));
  }
  // One that is in force only until the others are applied may be the newest correction. Together
  // with them it fails as duplicate_key.
  std::vector<const StagedFile*> all = taken;
  std::ranges::copy_if(in_force, std::back_inserter(all), [&](const StagedFile* file) {
    const bool has_new_name = records.at(file).name != file->entry.name;
    return elsewhere.contains(file) && !moved.contains(file) &&
           (file->intent.doubles || (has_new_name && !file->intent.appends));
  });
  if (!taken.empty() && all.size() > taken.size())
    LACUNA_TRY(change.chooser->Choose(draft, WithFiles(change, all)));
  if (!elsewhere.empty()) {
    workspace.note(std::format("leaving out {} whose bytes came from another path, such as {}",
                               Count(elsewhere.size(), "file"),
                               (*elsewhere.begin())->source.string()));
  }
  return taken;
}

Result<Change> NarrowUpsert(Table& table, const format::Root& draft, const Change& change,
                            const Workspace& workspace) {
  LACUNA_ASSIGN(const auto taken, FindFilesToUpsert(table, draft, change, workspace));
  if (taken.empty() && !change.files.empty())
    workspace.note("each file was published before; to apply one again, name it alone");
  Change narrowed = WithFiles(change, taken);
  for (StagedFile& file : narrowed.files) file.intent.appends = true;
  return narrowed;
}

Result<std::string> NameInTable(Table& table, const format::Root& draft, const StagedFile& file) {
  LACUNA_ASSIGN(rules::Contents contents, rules::Contents::Open(draft, table));
  LACUNA_ASSIGN(const std::optional<Applied> record, FindApplied(draft, contents, file));
  return record ? record->file.name : file.entry.name;
}

Status CheckUpsertLosesNothing(Table& table, const format::Root& draft, const Change& upsert,
                               const format::KeySet& keys, const Deletion& deletion) {
  const auto may_double = [](const StagedFile& file) { return file.intent.doubles; };
  if (!std::ranges::all_of(upsert.files, may_double))
    LACUNA_TRY(CheckOneRowEach(keys, deletion.keys));
  const auto matching = std::views::keys(deletion.matching_files);
  const std::vector<std::string> names(matching.begin(), matching.end());
  LACUNA_ASSIGN(const auto holders, format::FindFiles(draft.tree, table, names));
  for (const format::Column& column : draft.columns) {
    const auto has_values = [&](const std::optional<format::NamedFile>& holder) {
      return holder && format::HasValues(holder->entry.BoundsOf(column));
    };
    if (std::ranges::any_of(upsert.columns.drop,
                            std::bind_front(format::SameColumnName, column.name)) ||
        std::ranges::none_of(holders, has_values))
      continue;
    for (const StagedFile& file : upsert.files) {
      if (file.allow_column_changes || file.entry.live_rows() == 0) continue;
      const std::string lacking = FindLacking(file, column, draft.number, upsert.columns);
      if (lacking.empty()) continue;
      return Fail(
          Code::kConflict, Reason::kColumnsChanged,
          "{} lacks the column '{}', and an upsert replaces whole rows; add that column, or "
          "--allow-column-changes to make it null in those rows [columns_changed]",
          file.source.string(), Printable(lacking));
    }
  }
  return {};
}

Result<std::vector<std::set<Published>>> FindCorrected(Table& table, const format::Tree& tree,
                                                       const Change& upsert,
                                                       const Deletion& deletion,
                                                       const Workspace& workspace) {
  std::vector<uint64_t> ends;  // Keys are numbered through the rows of all the files.
  ends.reserve(upsert.files.size());
  for (const StagedFile& file : upsert.files)
    ends.push_back((ends.empty() ? 0 : ends.back()) + file.entry.stored_rows);
  std::vector<std::set<Published>> corrected(upsert.files.size());
  for (const auto& [name, chosen] : deletion.matching_files) {
    std::map<size_t, std::vector<uint64_t>> rows_by_file;
    auto key = chosen.keys.begin();
    for (const format::Marks::Run& run : chosen.rows.runs()) {
      for (uint64_t row = run.first; row < run.end(); ++row)
        rows_by_file[std::ranges::upper_bound(ends, *key++) - ends.begin()].push_back(row);
    }
    LACUNA_ASSIGN(const auto found, format::FindFiles(tree, table, {&name, 1}));
    const format::NamedFile holder = found.front().value_or(format::NamedFile());
    for (const auto& [file, rows] : rows_by_file) corrected.at(file).insert({name, holder.id});
    if (!IsMergedName(name)) continue;
    LACUNA_ASSIGN(PartialCopy copy, PartialCopy::Open(table, holder.entry, workspace.temp_dir));
    for (const auto& [file, rows] : rows_by_file) {
      LACUNA_ASSIGN(const std::vector<Part> parts, PartsWith(copy, format::Marks::OfRows(rows)));
      for (const Part& part : parts) corrected[file].insert({part.name, part.id});
    }
  }
  return corrected;
}

Status GiveFreeNames(Table& table, const format::Tree& tree, std::span<const Removal> removals,
                     Change& upsert, const Workspace& workspace) {
  std::set<std::string_view> leaving;
  for (const Removal& removal : removals) leaving.insert(removal.name);
  const auto is_free = [&](const std::string& name) -> Result<bool> {
    LACUNA_ASSIGN(const auto found, format::FindFiles(tree, table, {&name, 1}));
    const std::optional<format::NamedFile>& other = found.front();
    return !other || leaving.contains(name) || leaving.contains(other->entry.name);
  };
  for (StagedFile& file : upsert.files) {
    std::string& name = file.entry.name;
    LACUNA_ASSIGN(const bool keeps_name, is_free(name));
    if (keeps_name) continue;
    // The same bytes stay if they have no rows, or other values from their folders.
    LACUNA_ASSIGN(const bool id_suffices, is_free(SecondName(file)));
    const std::string second =
        SecondName(file, id_suffices ? "" : std::format("-{}", tree.next_position));
    workspace.note(std::format("the table keeps rows of another '{}', so this one is named '{}'",
                               name, second));
    name = second;
  }
  return {};
}

}  // namespace lacuna::publish
