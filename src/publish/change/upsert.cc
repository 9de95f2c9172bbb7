#include "publish/change/upsert.h"

#include <algorithm>
#include <ranges>
#include <set>

#include "base/text.h"
#include "format/columns/widening.h"
#include "format/rollback.h"
#include "publish/change/removals.h"
#include "publish/change/row_chooser.h"
#include "publish/change/verdicts.h"
#include "publish/record/extent.h"
#include "rules/upserts.h"

namespace lacuna::publish {
namespace {

using rules::Published;
using rules::Verdict;

std::string SecondName(const StagedFile& file, std::string_view more = {}) {
  constexpr size_t kIdDigits = 12;
  Path name = file.entry.name;
  return name.replace_filename(std::format("{}-{}{}{}", name.stem().native(),
                                           file.published_id().Hex().substr(0, kIdDigits), more,
                                           name.extension().native()));
}

// See rules::UpsertedFile.
struct Record {
  Published file;
  bool other_path = false;
  bool was_undone = false;
};

Result<std::optional<Record>> RecordOf(rules::Contents& contents, const StagedFile& file) {
  const Digest& id = file.published_id();
  LACUNA_ASSIGN(const std::optional<Published> last, contents.LastFrom(file.source));
  LACUNA_TRY(contents.Load({&id, 1}));
  const rules::Place place = rules::Place::Of(file.entry.partition, file.source);
  LACUNA_ASSIGN(const uint64_t last_at, last ? contents.CameAt(*last) : uint64_t{0});
  // A file that came from its path since it was staged says nothing of this one.
  const bool is_overtaken = last && last->id != id && last_at > file.seen_in.value_or(UINT64_MAX);
  const bool is_written_again = last && last->id != id && !is_overtaken;
  for (const std::string& name : {last ? last->name : "", SecondName(file), file.entry.name}) {
    LACUNA_ASSIGN(const rules::Fate fate, contents.OwnFate({name, id}, place));
    if (fate != rules::Fate::kNew && !is_written_again)
      return std::optional(Record{{name, id}, !last || is_overtaken});
  }
  if (file.entry.live_rows() == 0) return std::nullopt;  // Such files all have the same bytes.
  LACUNA_ASSIGN(const rules::Twin twin, contents.Find({file.entry.name, id}, place));
  LACUNA_ASSIGN(const bool is_known,
                twin.fate == rules::Fate::kNew ? contents.WasUndone(id, place) : !is_written_again);
  if (!is_known) return std::nullopt;
  return std::optional(Record{
      {twin.name.empty() ? file.entry.name : twin.name, id}, true, twin.fate == rules::Fate::kNew});
}

// Whether another file has come from its path since the last rollback.
Result<bool> FollowsLaterFile(rules::Contents& contents, const format::Root& draft,
                              const StagedFile& file) {
  LACUNA_ASSIGN(const std::optional<Published> last, contents.LastFrom(file.source));
  if (!last || last->id == file.published_id()) return false;
  LACUNA_ASSIGN(const uint64_t came_at, contents.CameAt(*last));
  return came_at > format::LastPossibleRollback(draft);
}

Change WithFiles(Change change, std::span<const StagedFile* const> files) {
  change.files.clear();
  for (const StagedFile* file : files) change.files.push_back(*file);
  return change;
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
  for (const auto& [file, record] : records) {
    LACUNA_ASSIGN(const auto found, format::FindFiles(draft.tree, table, {&record.name, 1}));
    if (found.front().value_or(format::NamedFile()).id != record.id) continue;
    LACUNA_ASSIGN(const std::optional<uint64_t> left,
                  CountRowsOf(table, record.name, *found.front(), workspace));
    if (left != file->entry.live_rows()) continue;
    whole.push_back(file);
    rows += file->entry.live_rows();
  }
  if (whole.empty()) return whole;
  LACUNA_ASSIGN(const RowChoice choice, change.chooser->Choose(draft, WithFiles(change, whole)));
  LACUNA_ASSIGN(const Deletion matched,
                RowRemover(table, workspace).Delete(draft, choice, Means::kMark));
  if (matched.rows != rows) whole.clear();
  return whole;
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
  LACUNA_ASSIGN(const std::optional<Record> record, RecordOf(contents, file));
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
  for (const StagedFile& file : change.files) {
    LACUNA_ASSIGN(const std::optional<Record> record, RecordOf(contents, file));
    if (!record) continue;
    if (record->was_undone) {
      LACUNA_ASSIGN(const bool is_later, FollowsLaterFile(contents, draft, file));
      if (is_later) continue;
      const std::string& ruling = change.rulings.rolled_back;
      if (ruling == kSkipThem) skipped.insert(&file);
      if (!ruling.empty() || (!file.from_folder && change.files.size() == 1)) continue;
      return WithContext(file.source.native(), WasRolledBack(change.typed, " [rows_in_doubt]"));
    }
    if (file.from_folder && !record->other_path) {
      passed_over.insert(&file);
    } else {
      records[&file] = record->file;
      if (record->other_path && record->file.name != file.entry.name) elsewhere.insert(&file);
    }
  }
  LACUNA_ASSIGN(const auto in_force, FindInForce(table, draft, change, records, workspace));
  std::vector<const StagedFile*> taken;
  for (const StagedFile& file : change.files) {
    if (skipped.contains(&file)) continue;
    const Verdict verdict =
        rules::JudgeUpsert({.intent = file.intent,
                            .named = !file.from_folder,
                            .recorded = records.contains(&file) || passed_over.contains(&file),
                            .other_path = file.from_folder && records.contains(&file),
                            .in_force = std::ranges::binary_search(in_force, &file)},
                           change.files.size());
    // It changes no row. But without a record of its path, a later run would apply it.
    const bool needs_record =
        verdict == Verdict::kPresent && file.from_folder && file.intent.doubles;
    if (verdict == Verdict::kTake || needs_record) taken.push_back(&file);
    if (!rules::Refuses(verdict)) continue;
    return Fail(Code::kConflict, Reason::kRowsInDoubt,
                "{} was published before, and the table now has other rows with its keys, or none. "
                "To leave such files out: `{}`. To apply them again: `{}` [rows_in_doubt]",
                file.source.string(), change.typed.With("--append").Text(),
                change.typed.With("--allow-duplicates").Text());
  }
  // One that is in force only until the others are applied may be the newest correction. Together
  // with them it fails as duplicate_key.
  std::vector<const StagedFile*> all = taken;
  std::ranges::copy_if(in_force, std::back_inserter(all), [&](const StagedFile* file) {
    return elsewhere.contains(file) && !file->intent.appends &&
           !std::ranges::binary_search(taken, file);
  });
  if (!taken.empty() && all.size() > taken.size())
    LACUNA_TRY(change.chooser->Choose(draft, WithFiles(change, all)));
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
  LACUNA_ASSIGN(const std::optional<Record> record, RecordOf(contents, file));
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
