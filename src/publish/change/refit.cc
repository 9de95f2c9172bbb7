#include "publish/change/refit.h"

#include <algorithm>
#include <cmath>
#include <functional>
#include <ranges>
#include <set>

#include "format/columns/widening.h"
#include "format/token.h"
#include "publish/columns/folder_types.h"
#include "publish/input/second_reading.h"
#include "publish/merge/deletion.h"

namespace lacuna::publish {
namespace {

using format::Bounds;
using format::Column;
using format::FileEntry;

constexpr size_t kFootersAtOnce = 64;

bool MayBeWhole(const Bounds& bounds) {
  const auto is_whole = [](const std::optional<format::Value>& end) {
    const double* number = end ? std::get_if<double>(&*end) : nullptr;
    return number != nullptr && *number == std::trunc(*number);
  };
  return !bounds.may_have_nan && is_whole(bounds.min) && is_whole(bounds.max);
}

// The type that some files call for together, as SchemaChange::Admit would find it.
struct Common {
  std::optional<format::ColumnValues> values;  // once a file stores the column
  bool failed = false;

  void Add(const format::ColumnValues& given) {
    if (!values) values = format::ColumnValues{given.type, Bounds::NoRows(), Bounds::NoRows()};
    const std::optional<std::string> type = format::CommonType(*values, given);
    failed = failed || !type;
    if (!type) return;
    values->bounds = format::ConvertBounds(values->bounds, values->type, *type);
    values->type = *type;
    format::AddValues(given, *values);
  }
};

// What the files have of one of the table's columns.
struct Survey {
  Column* column = nullptr;
  std::vector<format::ColumnValues> arriving;
  std::vector<std::string> arriving_texts;  // from their folders
  std::vector<size_t> with_values;          // the first and the last such staying file
  bool from_folders = false;
  bool has_values = false;
  bool has_seen_values = false;  // in a staying file's footer
  Common proven;                 // by the files that call for their type whatever the others are
  Common all;                    // in the table's order
  std::vector<Bounds> bounds;    // of each staying file, in the type at the same place of `types`
  std::vector<std::string> types;

  void Prove(const format::ColumnValues& given, bool is_staying) {
    // Floats that come first make a column of floats, even whole ones.
    const bool follows =
        is_staying && format::HasValues(given.bounds) && std::exchange(has_seen_values, true);
    const bool may_be_integers =
        format::IsFloating(given.type) && (given.second || (follows && MayBeWhole(given.bounds)));
    // The type of a file with no values is its writer's guess, and whole floats may be integers.
    if (!has_values || (may_be_integers && format::HasValues(given.bounds) &&
                        (format::RangeOf(column->type) || column->type.starts_with("DECIMAL")))) {
      proven.Add({column->type});
    } else if (format::HasValues(given.bounds) && !may_be_integers) {
      proven.Add(given);
    }
  }

  bool IsSettled() const {
    return from_folders ||
           (proven.values && format::HoldsWithoutLoss(proven.values->type, column->type, {}));
  }
};

void AddArriving(const StagedFile& file, uint64_t number, std::span<Survey> surveys) {
  const uint64_t written_at = file.entry.written_at == 0 ? number : file.entry.written_at;
  const auto survey_of = [&](const std::string& name) {
    return std::ranges::find_if(
        surveys, [&](const Survey& each) { return each.column->IsStoredAs(name, written_at); });
  };
  std::vector<format::ColumnValues> values = ValuesOf(file);
  for (size_t i = 0; i < values.size(); ++i) {
    const auto survey = survey_of(file.schema->columns[i].name);
    if (survey == surveys.end()) continue;
    survey->has_values = survey->has_values || format::HasValues(values[i].bounds);
    survey->arriving.push_back(std::move(values[i]));
  }
  for (const format::PartitionValue& value : file.entry.partition) {
    if (const auto survey = survey_of(value.column); survey != surveys.end())
      survey->arriving_texts.push_back(value.text.value_or(""));
  }
}

// What the entries tell, once the arriving files have been added.
void AddEntries(std::span<const FileEntry> staying, Survey& survey) {
  const Column& column = *survey.column;
  survey.from_folders =
      !survey.arriving_texts.empty() || std::ranges::any_of(staying, [&](const FileEntry& file) {
        return file.PartitionValueOf(column) != nullptr;
      });
  const auto has_values = [&](size_t i) { return format::HasValues(staying[i].BoundsOf(column)); };
  const auto places = std::views::iota(size_t{0}, staying.size());
  if (const auto first = std::ranges::find_if(places, has_values); first != places.end()) {
    survey.with_values = {*first, *std::ranges::find_if(places | std::views::reverse, has_values)};
    survey.has_values = true;
  }
  for (const format::ColumnValues& given : survey.arriving) survey.Prove(given, false);
}

// Gives `take` what each file has of each surveyed column, in the files' order.
Status ReadFooters(
    Table& table, std::span<const FileEntry> files, std::span<Survey* const> surveys,
    const std::function<void(Survey&, const std::optional<format::ColumnValues>&)>& take) {
  while (!files.empty() && !surveys.empty()) {
    const auto batch = files.first(std::min(files.size(), kFootersAtOnce));
    LACUNA_ASSIGN(const std::vector<format::FooterPtr> footers, table.Footers(batch));
    for (size_t i = 0; i < batch.size(); ++i) {
      for (Survey* survey : surveys)
        take(*survey, ValuesOf(batch[i], *footers[i], *survey->column));
    }
    files = files.subspan(batch.size());
  }
  return {};
}

// Whether a floating column has had its last fraction taken out, and begins with a file of
// integers. No footer says that floats are whole, so it reads that column of those files, up to a
// fraction.
Result<bool> HasOnlyWholeFloats(const format::Root& draft, const Survey& survey,
                                std::span<const FileEntry> staying, const RowRemover& reader) {
  const Column* column = survey.column;
  if (!format::IsFloating(column->type) || survey.with_values.empty()) return false;
  const auto is_whole = [](const format::ColumnValues& given) {
    return !format::IsFloating(given.type) || !format::HasValues(given.bounds) || given.second;
  };
  const auto may_be_whole = [&](size_t i) {
    return !format::IsFloating(survey.types[i]) || !format::HasValues(survey.bounds[i]) ||
           MayBeWhole(survey.bounds[i]);
  };
  if (!std::ranges::all_of(std::views::iota(size_t{0}, staying.size()), may_be_whole) ||
      format::IsFloating(survey.types[survey.with_values.front()]) ||
      !std::ranges::all_of(survey.arriving, is_whole)) {
    return false;
  }
  std::string name = "\"";
  for (const char letter : column->name) name.append(letter == '"' ? 2 : 1, letter);
  const std::string is_fraction =
      std::format("{0}\" != trunc({0}\") OR NOT abs({0}\") < 9223372036854775808", name);
  for (size_t i = 0; i < staying.size(); ++i) {
    if (!format::IsFloating(survey.types[i]) || !format::HasValues(survey.bounds[i])) continue;
    LACUNA_ASSIGN(const bool found, reader.HasRow(draft, staying[i], is_fraction));
    if (found) return false;
  }
  return true;
}

// Takes the staying files' floats as the whole numbers that they are.
void CountFloatsAsWhole(Survey& survey) {
  survey.all = {};
  for (size_t i = 0; i < survey.types.size(); ++i) {
    if (!format::HasValues(survey.bounds[i])) continue;
    format::ColumnValues given{survey.types[i], survey.bounds[i]};
    if (format::IsFloating(given.type))
      given.second = format::ConvertBounds(given.bounds, given.type, "BIGINT");
    survey.all.Add(given);
  }
  for (const format::ColumnValues& given : survey.arriving) survey.all.Add(given);
}

// Returns the surveys that are still not settled, which have then seen every file.
Result<std::vector<Survey*>> Complete(Table& table, std::span<Survey> surveys,
                                      std::span<const FileEntry> staying) {
  std::vector<Survey*> open;
  std::set<size_t> likely;
  for (Survey& survey : surveys) {
    if (survey.IsSettled()) continue;
    open.push_back(&survey);
    likely.insert(survey.with_values.begin(), survey.with_values.end());
    if (!survey.has_values && !staying.empty()) likely.insert({0, staying.size() - 1});
  }
  std::vector<FileEntry> some;
  some.reserve(likely.size());
  for (const size_t place : likely) some.push_back(staying[place]);
  LACUNA_TRY(ReadFooters(table, some, open, [](Survey& survey, const auto& given) {
    if (given) survey.Prove(*given, true);
  }));
  std::erase_if(open, std::mem_fn(&Survey::IsSettled));
  LACUNA_TRY(ReadFooters(table, staying, open, [](Survey& survey, const auto& given) {
    if (given) survey.all.Add(*given);
    survey.bounds.push_back(given ? given->bounds : Bounds::AllNull());
    survey.types.push_back(given ? given->type : survey.column->type);
  }));
  for (Survey* survey : open) {
    for (const format::ColumnValues& given : survey->arriving) survey->all.Add(given);
  }
  return open;
}

// The bounds come from the footers, since those of a wider type may have been rounded.
void Retype(format::Root& draft, const Survey& survey, const std::string& type,
            std::span<FileEntry> staying) {
  Column& column = *survey.column;
  if (!format::HoldBoundsAlike(column.type, type)) {
    const uint32_t id = draft.next_column_id++;
    const auto replace = [&](format::BoundsSet& set, Bounds bounds) {
      auto all = set.All();
      std::erase_if(all, [&](const auto& known) { return known.first == column.id; });
      all.emplace_back(id, std::move(bounds));
      set = format::BoundsSet(std::move(all));
    };
    Bounds total = Bounds::NoRows();
    for (size_t i = 0; i < staying.size(); ++i) {
      const Bounds bounds = format::ConvertBounds(survey.bounds[i], survey.types[i], type);
      total = format::Union(total, bounds);
      replace(staying[i].bounds, bounds);
    }
    replace(draft.tree.summary.bounds, total);
    column.id = id;
  }
  column.type = type;
}

std::string LeftKey(const std::string& path) { return "left_column/" + format::FoldCase(path); }

void NoteLeavingPaths(const Column& before, const Column* after, format::Root& draft) {
  const auto staying =
      after == nullptr ? std::vector<std::string>() : format::PathsIn(after->name, after->type);
  for (const std::string& path : format::PathsIn(before.name, before.type)) {
    if (std::ranges::count(staying, path) == 0) draft.properties[LeftKey(path)] = "true";
  }
}

}  // namespace

bool HasLeftWithItsFiles(const format::Root& root, const std::string& path) {
  return root.properties.contains(LeftKey(path));
}

Result<std::vector<std::string>> RefitColumns(Table& table, format::Root& draft,
                                              const Change& change,
                                              std::span<const StagedFile* const> arriving,
                                              std::span<FileEntry> staying) {
  const std::vector<Column> before = draft.columns;
  std::vector<Survey> surveys;
  surveys.reserve(draft.columns.size());
  for (Column& column : draft.columns) surveys.push_back({&column});
  for (const StagedFile* file : arriving) AddArriving(*file, draft.number, surveys);
  for (Survey& survey : surveys) AddEntries(staying, survey);
  LACUNA_ASSIGN(const std::vector<Survey*> open,
                Complete(table, change.refit_columns ? surveys : std::span<Survey>(), staying));
  std::vector<std::string> notes;
  std::set<uint32_t> gone;
  for (Survey* survey : open) {
    LACUNA_ASSIGN(const bool is_whole,
                  HasOnlyWholeFloats(draft, *survey, staying, *change.remover));
    if (is_whole) CountFloatsAsWhole(*survey);
    const Column& column = *survey->column;
    if (const std::optional<format::ColumnValues>& common = survey->all.values) {
      if (!survey->all.failed && survey->has_values) Retype(draft, *survey, common->type, staying);
    } else if (column.stored_names.empty() && !column.type_chosen) {
      gone.insert(column.id);
      KeepAsNullKey(column, draft);
      notes.push_back(std::format("the column '{}' has left with its last file", column.name));
    }
  }
  for (size_t i = 0; i < surveys.size(); ++i) {
    Column& column = draft.columns[i];
    if (surveys[i].from_folders && surveys[i].arriving.empty())
      LACUNA_TRY(InferFolderType(draft, column, surveys[i].arriving_texts, staying));
    NoteLeavingPaths(before[i], gone.contains(column.id) ? nullptr : &column, draft);
    if (column.type == before[i].type) continue;
    notes.push_back(std::format("the column '{}' was {}, and is now {} to suit the folder's files",
                                column.name, before[i].type, column.type));
  }
  std::erase_if(draft.columns, [&](const Column& column) { return gone.contains(column.id); });
  return notes;
}

}  // namespace lacuna::publish
