#include "publish/change/upsert.h"

#include <algorithm>
#include <ranges>
#include <set>

#include "base/text.h"
#include "format/columns/widening.h"
#include "publish/change/removals.h"
#include "publish/change/row_chooser.h"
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

// See rules::UpsertedFile::recorded.
Result<std::optional<Published>> RecordOf(rules::Contents& contents, const StagedFile& file) {
  const Digest& id = file.published_id();
  LACUNA_ASSIGN(const std::optional<Published> last, contents.LastFrom(file.source));
  if (last && last->id != id) return std::nullopt;
  LACUNA_TRY(contents.Load({&id, 1}));
  const rules::Place place = rules::Place::Of(file.entry.partition, file.source);
  for (const std::string& name : {last ? last->name : "", SecondName(file), file.entry.name}) {
    LACUNA_ASSIGN(const rules::Fate fate, contents.OwnFate({name, id}, place));
    if (fate != rules::Fate::kNew) return std::optional(Published{name, id});
  }
  return std::nullopt;
}

Result<bool> IsFromNewPath(rules::Contents& contents, const StagedFile& file) {
  LACUNA_ASSIGN(const std::optional<Published> last, contents.LastFrom(file.source));
  return !last;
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

bool Supplies(const StagedFile& file, const format::Column& column, uint64_t version) {
  const auto is_it = [&](const std::string& name) { return column.IsStoredAs(name, version); };
  return std::ranges::any_of(file.schema->columns, is_it, &format::FileFacts::Column::name) ||
         std::ranges::any_of(file.entry.partition, is_it, &format::PartitionValue::column);
}

bool IsEdited(const format::Column& column, const ColumnEdits& edits) {
  const auto is_it = std::bind_front(format::SameColumnName, column.name);
  return std::ranges::any_of(edits.drop, is_it) ||
         std::ranges::any_of(std::views::keys(edits.rename), is_it);
}

}  // namespace

Result<bool> UpsertPassesOver(Table& table, const format::Root& draft, const StagedFile& file) {
  if (!file.from_folder) return false;
  LACUNA_ASSIGN(rules::Contents contents, rules::Contents::Open(draft, table));
  LACUNA_ASSIGN(const std::optional<Published> record, RecordOf(contents, file));
  LACUNA_ASSIGN(const bool other_path, IsFromNewPath(contents, file));
  return record && !other_path;
}

Result<std::vector<const StagedFile*>> FindFilesToUpsert(Table& table, const format::Root& draft,
                                                         const Change& change,
                                                         const Workspace& workspace) {
  LACUNA_ASSIGN(rules::Contents contents, rules::Contents::Open(draft, table));
  std::map<const StagedFile*, Published> records;
  std::set<const StagedFile*> passed_over;
  for (const StagedFile& file : change.files) {
    LACUNA_ASSIGN(const std::optional<Published> record, RecordOf(contents, file));
    if (!record) continue;
    LACUNA_ASSIGN(const bool other_path, IsFromNewPath(contents, file));
    if (file.from_folder && !other_path) {
      passed_over.insert(&file);
    } else {
      records[&file] = *record;
    }
  }
  LACUNA_ASSIGN(const auto in_force, FindInForce(table, draft, change, records, workspace));
  std::vector<const StagedFile*> taken;
  for (const StagedFile& file : change.files) {
    const Verdict verdict =
        rules::JudgeUpsert({.intent = file.intent,
                            .named = !file.from_folder,
                            .recorded = records.contains(&file) || passed_over.contains(&file),
                            .other_path = file.from_folder && records.contains(&file),
                            .in_force = std::ranges::binary_search(in_force, &file)},
                           change.files.size());
    if (verdict == Verdict::kTake) taken.push_back(&file);
    if (!rules::Refuses(verdict)) continue;
    return Fail(Code::kConflict, Reason::kRowsInDoubt,
                "{} was published before, and the table now has other rows with its keys, or none. "
                "To leave such files out: `{}`. To apply them again: `{}` [rows_in_doubt]",
                file.source.string(), change.typed.With("--append").Text(),
                change.typed.With("--allow-duplicates").Text());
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
  LACUNA_ASSIGN(const std::optional<Published> record, RecordOf(contents, file));
  return record ? record->name : file.entry.name;
}

Status CheckUpsertLosesNothing(Table& table, const format::Root& draft, const Change& upsert,
                               const format::KeySet& keys, const Deletion& deletion) {
  const auto may_double = [](const StagedFile& file) { return file.intent.doubles; };
  if (!std::ranges::all_of(upsert.files, may_double))
    LACUNA_TRY(CheckOneRowEach(keys, deletion.keys));
  const std::vector names(deletion.matching_files.begin(), deletion.matching_files.end());
  LACUNA_ASSIGN(const auto holders, format::FindFiles(draft.tree, table, names));
  for (const format::Column& column : draft.columns) {
    const auto lacking = std::ranges::find_if(upsert.files, [&](const StagedFile& file) {
      return !file.allow_column_changes && file.entry.live_rows() > 0 &&
             !Supplies(file, column, draft.number);
    });
    const auto has_values = [&](const std::optional<format::NamedFile>& holder) {
      return holder && format::HasValues(holder->entry.BoundsOf(column));
    };
    if (lacking == upsert.files.end() || IsEdited(column, upsert.columns) ||
        std::ranges::none_of(holders, has_values))
      continue;
    return Fail(Code::kConflict, Reason::kColumnsChanged,
                "{} lacks the column '{}', and an upsert replaces whole rows; add that column, or "
                "--allow-column-changes to make it null in those rows [columns_changed]",
                lacking->source.string(), Printable(column.name));
  }
  return {};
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
