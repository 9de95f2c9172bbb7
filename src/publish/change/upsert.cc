#include "publish/change/upsert.h"

#include <algorithm>
#include <ranges>

#include "base/text.h"
#include "format/columns/widening.h"

namespace lacuna::publish {
namespace {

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

}  // namespace lacuna::publish
