#include "publish/input/schema_change.h"

#include <algorithm>
#include <functional>
#include <optional>
#include <utility>
#include <vector>

#include "base/text.h"
#include "format/columns/partition.h"
#include "format/token.h"
#include "publish/columns/choices.h"
#include "publish/columns/passed_names.h"
#include "publish/input/dropped_columns.h"
#include "publish/input/second_reading.h"

namespace lacuna::publish {
namespace {

using format::Bounds;
using format::Column;
using format::FoldCase;

// The names under which new files may store the column.
std::vector<std::string> OpenNames(const Column& column) {
  if (column.stored_names.empty()) return {column.name};
  std::vector<std::string> names;
  for (const format::StoredColumnName& stored : column.stored_names) {
    if (stored.until == format::StoredColumnName::kOpen) names.push_back(stored.name);
  }
  return names;
}

bool SomeFileHas(std::span<const StagedFile> files, const std::string& name) {
  const auto same = std::bind_front(format::SameColumnName, name);
  return std::ranges::any_of(files, [&](const StagedFile& file) {
    return std::ranges::any_of(file.schema->columns, same, &format::FileFacts::Column::name) ||
           std::ranges::any_of(file.entry.partition, same, &format::PartitionValue::column);
  });
}

// pandas stores the row numbers of a filtered frame. An upsert's rows are known by their keys.
std::set<std::string> FindRowNumbers(std::span<const StagedFile> files) {
  std::set<std::string> numbers;
  std::set<std::string> others;
  for (const StagedFile& file : files) {
    if (!file.intent.upserts) return {};
    for (const auto& column : file.schema->columns) {
      if (column.name.starts_with("__index_level_"))
        (format::RangeOf(column.type) ? numbers : others).insert(column.name);
    }
  }
  std::erase_if(numbers, [&](const std::string& name) { return others.contains(name); });
  return numbers;
}

std::string AwaitedKey(const std::string& name) { return "awaited_column/" + FoldCase(name); }

}  // namespace

void AwaitColumn(format::Root& root, const std::string& name) {
  root.properties[AwaitedKey(name)] = "true";
}

bool AwaitsColumn(const format::Root& root, const std::string& name) {
  return root.properties.contains(AwaitedKey(name));
}

Result<Column> RequireColumn(std::span<const Column> columns, const std::string& name) {
  if (const Column* column = format::FindColumn(columns, name)) return *column;
  std::vector<std::string> names;
  names.reserve(columns.size());
  for (const Column& column : columns) names.push_back(column.name);
  const std::string guess = DidYouMean(name, names);
  return Fail(Code::kNotFound, Reason::kNoSuchColumn, "the table has no column '{}'{}", name,
              guess.empty() ? "; `lacuna schema` lists them" : guess);
}

SchemaChange::SchemaChange(format::Root& root, Int96Test is_all_int96)
    : root_(root), is_all_int96_(std::move(is_all_int96)) {
  Index();
}

void SchemaChange::Index() {
  places_.clear();
  tallies_.clear();
  dropped_.clear();
  for (const std::string& name : root_.dropped_columns) dropped_.insert(FoldCase(name));
  for (size_t place = 0; place < root_.columns.size(); ++place) {
    const Column& column = root_.columns[place];
    for (const std::string& name : OpenNames(column)) places_[FoldCase(name)] = place;
  }
}

const Column* SchemaChange::Find(const std::string& name) const {
  const auto found = places_.find(FoldCase(name));
  return found == places_.end() ? nullptr : &root_.columns[found->second];
}

const Column* SchemaChange::FindFor(const StagedFile& file, const std::string& name) const {
  const Column* today = Find(name);
  const uint64_t written_at = file.entry.written_at;
  if (written_at == 0 || (today != nullptr && today->IsStoredAs(name, written_at))) return today;
  const auto then = std::ranges::find_if(
      root_.columns, [&](const Column& column) { return column.IsStoredAs(name, written_at); });
  return then == root_.columns.end() ? nullptr : &*then;
}

void SchemaChange::Add(std::string name, std::string type, bool partition) {
  places_[FoldCase(name)] = root_.columns.size();
  root_.properties.erase(AwaitedKey(name));
  root_.columns.push_back(
      {root_.next_column_id++, std::move(name), std::move(type), root_.number, partition});
  Column& column = root_.columns.back();
  const ColumnChoice choice = FindChoice(root_, column.name);
  ForgetChoice(root_, choice);
  if (choice.stored_names.size() > 1) {
    for (const std::string& stored : choice.stored_names) {
      column.stored_names.push_back({stored, root_.number});
      places_[FoldCase(stored)] = root_.columns.size() - 1;
    }
    column.name = choice.name;
  }
  if (partition && column.type.empty()) column.type = choice.partition_type;
  ForgetNullKey(column, root_);
}

void SchemaChange::Edit(const ColumnEdits& edits, std::span<const StagedFile> incoming,
                        Problems& problems) {
  for (const std::string& name : edits.drop) {
    problems.Check("--drop-column " + name, Drop(name, incoming));
  }
  for (auto rename = edits.rename.begin(); rename != edits.rename.end(); ++rename) {
    const auto& [from, to] = *rename;
    // An earlier run has taken the column through this name to that of a later rename.
    const Column* known = Find(from);
    const auto leads_there = [&](const auto& later) { return later.second == known->name; };
    if (known != nullptr && known == Find(to) && !format::SameColumnName(known->name, from) &&
        std::any_of(rename + 1, edits.rename.end(), leads_there)) {
      continue;
    }
    problems.Check(std::format("--rename-column {}={}", from, to), Rename(from, to, incoming));
  }
  for (const std::string& name : edits.add) {
    problems.Check("--add-column " + name, Revive(name, incoming));
  }
  if (!root_.columns.empty()) row_numbers_ = FindRowNumbers(incoming);
  for (const std::string& name : edits.add) row_numbers_.erase(name);
  for (const auto& [from, to] : edits.rename) row_numbers_.erase(from);
}

Status SchemaChange::Drop(const std::string& name, std::span<const StagedFile> incoming) {
  asked_to_drop_.insert(FoldCase(name));
  if (dropped_.contains(FoldCase(name))) return {};
  const Result<Column> column = RequireColumn(root_.columns, name);
  if (column.ok()) {
    std::ranges::copy(OpenNames(*column), std::back_inserter(root_.dropped_columns));
    std::erase(root_.columns, *column);
  } else if (const Column* renamed = Find(name)) {
    return Fail(Code::kNotFound, Reason::kNoSuchColumn, "that column is now named '{}'",
                renamed->name);
  } else if (const ColumnChoice choice = FindChoice(root_, name); !choice.stored_names.empty()) {
    std::ranges::copy(choice.stored_names, std::back_inserter(root_.dropped_columns));
    ForgetChoice(root_, choice);
  } else {
    if (!SomeFileHas(incoming, name)) return column.error();
    root_.dropped_columns.push_back(name);
  }
  Index();
  return {};
}

// Frees a name that was dropped, or that a column had before it was renamed.
bool SchemaChange::Release(const std::string& name) {
  bool released =
      std::erase_if(root_.dropped_columns, std::bind_front(format::SameColumnName, name)) > 0;
  for (Column& column : root_.columns) {
    if (format::SameColumnName(column.name, name)) continue;
    for (format::StoredColumnName& stored : column.stored_names) {
      if (stored.until <= root_.number || !format::SameColumnName(stored.name, name)) continue;
      stored.until = root_.number;
      released = true;
    }
  }
  if (ColumnChoice choice = FindChoice(root_, name); !format::SameColumnName(choice.name, name)) {
    ForgetChoice(root_, choice);
    std::erase_if(choice.stored_names, std::bind_front(format::SameColumnName, name));
    KeepChoice(root_, choice);
    released = true;
  }
  if (released) NoteNamePassed(root_, name);
  Index();
  return released;
}

// Makes a name free for another column.
void SchemaChange::Vacate(const std::string& name) {
  Release(name);
  ForgetChoice(root_, FindChoice(root_, name));
}

Status SchemaChange::Rename(const std::string& from, const std::string& to,
                            std::span<const StagedFile> incoming) {
  if (to.empty() || Printable(from + to) != from + to) {
    return Fail(Code::kInvalid, Reason::kBadRename, "it is not OLD=NEW, in printable text");
  }
  const Column* known = Find(from);
  if (known != nullptr && known->name == to) return {};
  ColumnChoice choice = FindChoice(root_, from);
  if (known == nullptr && Find(to) == nullptr && !dropped_.contains(FoldCase(from)) &&
      (SomeFileHas(incoming, from) || !choice.stored_names.empty())) {
    ForgetChoice(root_, choice);
    Vacate(to);
    choice.name = to;
    choice.stored_names.insert(choice.stored_names.end(), {from, to});
    KeepChoice(root_, choice);
    return {};
  }
  LACUNA_TRY(RequireColumn(root_.columns, from));
  Column& column = root_.columns[places_.at(FoldCase(from))];
  if (const Column* other = format::FindColumn(root_.columns, to);
      other != nullptr && other != &column) {
    return Fail(Code::kConflict, Reason::kColumnExists,
                "the table already has a column '{}'; rename or drop that one first", other->name);
  }
  if (Find(to) != &column) {
    Vacate(to);
    if (column.stored_names.empty()) column.stored_names.push_back({column.name, column.added_at});
    column.stored_names.push_back({to, root_.number});
  }
  column.name = to;
  Index();
  return {};
}

Status SchemaChange::Revive(const std::string& name, std::span<const StagedFile> incoming) {
  if (asked_to_drop_.contains(FoldCase(name))) {
    return Fail(Code::kInvalid, Reason::kDropAndAdd,
                "a command that drops a column can't also add it, since running it twice would "
                "lose values; use two commands");
  }
  const bool released = Release(name);
  if (SomeFileHas(incoming, name)) return {};
  if (!released) return RequireColumn(root_.columns, name).status();
  AwaitColumn(root_, name);
  notes_.insert(std::format("the next file that has a column '{}' will add it", name));
  return {};
}

bool SchemaChange::IsLeftOut(const std::string& name) {
  if (row_numbers_.contains(name) && Find(name) == nullptr && !AwaitsColumn(root_, name)) {
    notes_.insert(std::format(
        "leaving out '{0}', which pandas writes for row numbers; `--add-column {0}` keeps it",
        name));
    return true;
  }
  if (dropped_.empty() || !dropped_.contains(FoldCase(name))) return false;
  if (!asked_to_drop_.contains(FoldCase(name))) {
    notes_.insert(std::format(
        "leaving out the column '{0}', which was dropped; `--add-column {0}` starts it again",
        name));
  }
  return true;
}

std::vector<std::string> SchemaChange::Notes() const { return {notes_.begin(), notes_.end()}; }

void SchemaChange::Clear(const ColumnEdits& edits) {
  for (const Column& column : root_.columns) {
    KeepAsNullKey(column, root_);
    std::vector<std::string> names = OpenNames(column);
    if (names.size() == 1) names.clear();
    KeepChoice(root_, {column.name, std::move(names), column.type_chosen ? column.type : ""});
  }
  for (const auto& [from, to] : edits.rename) {
    if (format::SameColumnName(from, to)) KeepChoice(root_, {to, {from, to}});
  }
  root_.columns.clear();
  Index();
}

Status SchemaChange::Refit(const std::function<Result<std::vector<std::string>>()>& refit) {
  LACUNA_ASSIGN(const std::vector<std::string> notes, refit());
  notes_.insert(notes.begin(), notes.end());
  Index();
  return {};
}

// Names may be swapped, and an old one used for a new column, all at once.
void SchemaChange::Declare(std::span<const DeclaredColumn> columns) {
  const std::vector<Column> before = std::exchange(root_.columns, {});
  ForgetAllChoices(root_);
  std::vector<std::string> types;
  for (const DeclaredColumn& declared : columns) {
    const auto same = std::bind_front(format::SameColumnName, declared.name);
    if (declared.dropped) {
      if (std::ranges::none_of(root_.dropped_columns, same))
        root_.dropped_columns.push_back(declared.name);
      continue;
    }
    std::erase_if(root_.dropped_columns, same);
    types.push_back(declared.type);
    const Column* old = declared.was ? format::FindColumn(before, *declared.was) : nullptr;
    if (old == nullptr) {
      Add(declared.name, declared.type, declared.partition);
    } else if (Column& column = root_.columns.emplace_back(*old); column.name != declared.name) {
      if (column.stored_names.empty())
        column.stored_names.push_back({column.name, column.added_at});
      for (auto& stored : column.stored_names) stored.until = std::min(stored.until, root_.number);
      column.stored_names.push_back({declared.name, root_.number});
      column.name = declared.name;
    }
    root_.columns.back().partition = root_.columns.back().type_chosen = declared.partition;
  }
  std::unordered_set<uint32_t> staying;
  for (const Column& column : root_.columns) staying.insert(column.id);
  for (const Column& column : before) {
    if (!staying.contains(column.id)) KeepAsNullKey(column, root_);
  }
  Index();
  for (size_t place = 0; place < types.size(); ++place) {
    const format::ColumnValues& values = TallyOf(place).values;
    if (format::HoldsWithoutLoss(types[place], values.type, values.bounds))
      Retype(place, types[place]);
  }
  declared_ = true;
}

// A file, with its folders, must give a renamed column under one name only.
Status SchemaChange::CheckNames(const StagedFile& file) {
  std::unordered_map<const Column*, std::string> used;
  const auto check = [&](const std::string& name) -> Status {
    const Column* column = Find(name);
    if (column == nullptr || column->stored_names.empty()) return {};
    const auto [other, first] = used.emplace(column, name);
    if (!first) {
      const bool current = format::SameColumnName(name, column->name);
      return Fail(Code::kInvalid, Reason::kColumnTwice,
                  "it has both '{}' and '{}', which are names of one column; add `--add-column {}` "
                  "to make that a column of its own",
                  other->second, name, current ? other->second : name);
    }
    if (!format::SameColumnName(name, column->name)) {
      notes_.insert(
          std::format("reading the column '{}' as '{}', its new name", name, column->name));
    }
    return {};
  };
  for (const auto& column : file.schema->columns) LACUNA_TRY(check(column.name));
  for (const format::PartitionValue& value : file.entry.partition) LACUNA_TRY(check(value.column));
  return {};
}

Status SchemaChange::Admit(const StagedFile& file) {
  const bool is_new = file.entry.written_at == 0;
  if (is_new) LACUNA_TRY(CheckNames(file));
  const size_t known_columns = root_.columns.size();
  const auto& columns = file.schema->columns;
  const std::vector<format::ColumnValues> given = ValuesOf(file);
  for (size_t i = 0; i < columns.size(); ++i) {
    const Column* known = is_new ? nullptr : FindFor(file, columns[i].name);
    if (is_new ? IsLeftOut(columns[i].name) : known == nullptr) continue;
    if (!IsStored(columns[i])) continue;  // CheckDroppedColumns refuses the file.
    if (declared_ && Find(columns[i].name) == nullptr) continue;  // It only keeps the file's rows.
    const std::string name = known != nullptr ? known->name : columns[i].name;
    LACUNA_TRY(AdmitColumn(name, given[i]));
  }
  // The first file of a renamed column has only now made its names one.
  return is_new && root_.columns.size() > known_columns ? CheckNames(file) : Status();
}

// Of published files, only the footers tell whether they have a second reading, and only for INT96.
Result<std::optional<std::string>> SchemaChange::TypeFor(const Tally& tally,
                                                         const format::ColumnValues& given) const {
  if (!tally.had_values) return format::CommonType(tally.values, given);
  const format::ColumnValues& ours = tally.values;
  if (auto type = format::CommonType({ours.type, ours.bounds}, given)) return type;
  if (!ours.second || ours.type.find("TIMESTAMP") == std::string::npos) return std::nullopt;
  const std::optional<std::string> type =
      format::CommonType({ours.type, ours.bounds, ours.bounds}, given);
  LACUNA_ASSIGN(const bool int96, type ? is_all_int96_(tally.before) : false);
  return int96 ? type : std::nullopt;
}

SchemaChange::Tally& SchemaChange::TallyOf(size_t place) {
  if (!tallies_.contains(place)) {
    const Column& column = root_.columns[place];
    if (!published_) published_.emplace(root_.tree.summary);
    const Bounds published = published_->Of(column);
    tallies_[place] = {
        column, format::HasValues(published), {column.type, published, Bounds::NoRows()}};
  }
  return tallies_[place];
}

void SchemaChange::Retype(size_t place, const std::string& type) {
  Column& column = root_.columns[place];
  Tally& tally = TallyOf(place);
  // A folder's text is another number as a DOUBLE than as a FLOAT.
  const bool is_alike =
      format::HoldBoundsAlike(column.type, type) && (column.type != "FLOAT" || type == "FLOAT");
  if (tally.had_values && !is_alike) column.id = root_.next_column_id++;
  tally.values.bounds = format::ConvertBounds(std::move(tally.values.bounds), column.type, type);
  tally.values.type = column.type = type;
}

Status SchemaChange::AdmitColumn(const std::string& name, const format::ColumnValues& given) {
  if (Find(name) == nullptr) Add(name, given.type, false);
  const size_t place = places_.at(FoldCase(name));
  const Column& column = root_.columns[place];
  Tally& tally = TallyOf(place);
  if (declared_ && !format::HoldsWithoutLoss(column.type, given.type, given.bounds)) {
    return Fail(Code::kInvalid, Reason::kTypeMismatch,
                "its column '{}' is {}, but the source's schema says {}, which can't hold its "
                "values; have the source rewrite the file",
                name, given.type, column.type);
  }
  if (!declared_ && column.type != given.type) {
    LACUNA_ASSIGN(const std::optional<std::string> type, TypeFor(tally, given));
    if (!type) {
      return Fail(
          Code::kInvalid, Reason::kTypeMismatch,
          "its column '{0}' is {1}, but the table's is {2}, and no type holds the values of "
          "both; give it another name, or write it as {2} if that keeps its values. If the "
          "table's older files were misread, `lacuna check` finds them",
          name, given.type, column.type);
    }
    Retype(place, *type);
  }
  format::AddValues(given, tally.values);
  return {};
}

Status SchemaChange::CarryBounds(const StayingFiles& staying) const {
  for (const auto& [place, tally] : tallies_) {
    const Column& column = root_.columns[place];
    if (column.id == tally.before.id) continue;
    LACUNA_ASSIGN(const std::span<format::FileEntry> files, staying());
    for (format::FileEntry& file : files) {
      auto all = file.bounds.All();
      all.emplace_back(column.id, format::ConvertBounds(file.BoundsOf(tally.before),
                                                        tally.before.type, column.type));
      if (const format::PartitionValue* folder = file.PartitionValueOf(column);
          folder != nullptr && tally.before.type == "FLOAT") {
        LACUNA_ASSIGN(auto typed, format::ReadPartitionValue(*folder, column.type));
        all.back().second = std::move(typed.bounds);
      }
      std::erase_if(all, [&](const auto& known) { return known.first == tally.before.id; });
      file.bounds = format::BoundsSet(std::move(all));
    }
  }
  return {};
}

void SchemaChange::FitPartitionColumns(std::span<const StagedFile* const> files,
                                       const std::map<std::string, std::string>& types,
                                       const StayingFiles& staying, Problems& problems) {
  const size_t old_columns = root_.columns.size();
  std::map<size_t, FolderValues> values;  // by place
  for (const StagedFile* file : files) {
    for (const format::PartitionValue& value : file->entry.partition) {
      if (file->entry.written_at == 0 && Find(value.column) == nullptr &&
          !IsLeftOut(value.column)) {
        Add(value.column, "", true);
      }
      if (const Column* column = FindFor(*file, value.column)) {
        values[column - root_.columns.data()].texts.push_back(value.text.value_or(""));
      }
    }
  }
  for (const auto& [name, type] : types) {
    if (places_.contains(name)) {
      values[places_.at(name)].chosen_type = type;
    } else if (files.empty()) {
      problems.Check("--partition-type " + name, RequireColumn(root_.columns, name).status());
    }
  }
  for (const auto& [place, given] : values) {
    Column& column = root_.columns[place];
    if (place >= old_columns) {
      const std::vector<std::string_view> texts(given.texts.begin(), given.texts.end());
      if (!given.chosen_type.empty()) column.type = given.chosen_type;
      column.type_chosen = !column.type.empty();
      if (!column.type_chosen) column.type = format::InferPartitionType(texts);
      continue;
    }
    const Result<std::string> note = FitFolderType(root_, column, given, staying);
    if (problems.Check(column.name + "=", note.status()) && !note->empty()) notes_.insert(*note);
  }
}

Result<format::FileEntry> SchemaChange::Describe(const StagedFile& file) const {
  const auto& given = file.schema->columns;
  std::vector<Bounds> own(given.size());
  for (auto& [index, bounds] : file.entry.bounds.All()) {
    if (index < own.size()) own[index] = std::move(bounds);
  }
  std::vector<std::pair<uint32_t, Bounds>> bounds;
  bounds.reserve(root_.columns.size());
  const Bounds absent = file.entry.stored_rows == 0 ? Bounds::NoRows() : Bounds::AllNull();
  for (const Column& column : root_.columns) bounds.emplace_back(column.id, absent);
  const auto bounds_of = [&](const Column* column) -> Bounds& {
    return bounds[static_cast<size_t>(column - root_.columns.data())].second;
  };
  for (size_t i = 0; i < given.size(); ++i) {
    if (const Column* column = FindFor(file, given[i].name)) {
      bounds_of(column) = format::ConvertBounds(std::move(own[i]), given[i].type, column->type);
    }
  }
  format::FileEntry entry = file.entry;
  const bool is_new = entry.written_at == 0;
  if (is_new) entry.written_at = root_.number;
  entry.partition.clear();
  for (const format::PartitionValue& value : file.entry.partition) {
    const Column* column = FindFor(file, value.column);
    if (column == nullptr) continue;
    const std::string& stored = is_new ? column->name : value.column;
    LACUNA_ASSIGN(auto typed, format::ReadPartitionValue({stored, value.text}, column->type));
    bounds_of(column) = std::move(typed.bounds);
    entry.partition.push_back(std::move(typed.value));
  }
  entry.bounds = format::BoundsSet(std::move(bounds));
  return entry;
}

}  // namespace lacuna::publish
