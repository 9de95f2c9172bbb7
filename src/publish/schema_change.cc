#include "publish/schema_change.h"

#include <algorithm>
#include <optional>
#include <utility>
#include <vector>

#include "base/text.h"
#include "format/token.h"
#include "publish/columns/partition.h"
#include "publish/columns/widening.h"

namespace lacuna::publish {
namespace {

using format::Bounds;
using format::Column;
using format::FoldCase;

bool IsTimestamp(const std::string& type) { return type.starts_with("TIMESTAMP"); }

}  // namespace

Result<Column> RequireColumn(std::span<const Column> columns, const std::string& name) {
  if (const Column* column = format::FindColumn(columns, name)) return *column;
  std::vector<std::string> names;
  names.reserve(columns.size());
  for (const Column& column : columns) names.push_back(column.name);
  const std::string guess = DidYouMean(name, names);
  return Fail(Code::kNotFound, "no_such_column", "the table has no column '{}'{}", name,
              guess.empty() ? "; `lacuna schema` lists them" : guess);
}

SchemaChange::SchemaChange(format::Root& root) : root_(root) { Index(); }

void SchemaChange::Index() {
  places_.clear();
  timestamps_.clear();
  for (size_t place = 0; place < root_.columns.size(); ++place) {
    const Column& column = root_.columns[place];
    places_[FoldCase(column.name)] = place;
    if (IsTimestamp(column.type)) timestamps_[place] = root_.tree.summary.BoundsOf(column);
  }
}

const Column* SchemaChange::Find(const std::string& name) const {
  const auto found = places_.find(FoldCase(name));
  return found == places_.end() ? nullptr : &root_.columns[found->second];
}

void SchemaChange::Add(std::string name, std::string type, bool partition) {
  places_[FoldCase(name)] = root_.columns.size();
  root_.columns.push_back(
      {root_.next_column_id++, std::move(name), std::move(type), root_.number, partition});
}

Status SchemaChange::Drop(const std::string& name) {
  if (dropped_.contains(FoldCase(name))) return {};
  LACUNA_ASSIGN(const Column column, RequireColumn(root_.columns, name));
  std::erase(root_.columns, column);
  dropped_.insert(FoldCase(name));
  Index();
  return {};
}

void SchemaChange::Clear() {
  root_.columns.clear();
  Index();
}

Status SchemaChange::Admit(const StagedFile& file) {
  const auto& columns = file.schema->columns;
  for (uint32_t i = 0; i < columns.size(); ++i) {
    if (!dropped_.empty() && dropped_.contains(FoldCase(columns[i].name))) continue;
    const bool timestamp = IsTimestamp(columns[i].type);
    LACUNA_TRY(AdmitColumn(columns[i], timestamp ? file.entry.bounds.Get(i) : Bounds::NoRows()));
  }
  return {};
}

Status SchemaChange::AdmitColumn(const format::FileFacts::Column& given, const Bounds& values) {
  if (Find(given.name) == nullptr) Add(given.name, given.type, false);
  const size_t place = places_.at(FoldCase(given.name));
  Column& column = root_.columns[place];
  if (column.type == given.type && !IsTimestamp(given.type)) return {};
  Bounds& seen = timestamps_.try_emplace(place, Bounds::NoRows()).first->second;
  if (!HoldsWithoutLoss(column.type, given.type, values)) {
    if (!HoldsWithoutLoss(given.type, column.type, seen)) {
      return Fail(Code::kInvalid, "type_mismatch",
                  "its column '{}' is {}, but the table's is {}, and neither holds all the other's "
                  "values; write it as {}, or drop the column first with --drop-column",
                  given.name, given.type, column.type, column.type);
    }
    if (!format::HoldBoundsAlike(column.type, given.type)) column.id = root_.next_column_id++;
    column.type = given.type;
  }
  seen = format::Union(seen, values);
  return {};
}

void SchemaChange::AddPartitionColumns(std::span<const StagedFile* const> files,
                                       const std::map<std::string, std::string>& types) {
  std::vector<std::string> names;
  std::unordered_map<std::string, std::vector<std::string_view>> texts;
  for (const StagedFile* file : files) {
    for (const format::PartitionValue& value : file->entry.partition) {
      const std::string folded = FoldCase(value.column);
      if (places_.contains(folded) || dropped_.contains(folded)) continue;
      if (!texts.contains(folded)) names.push_back(value.column);
      texts[folded].push_back(value.text ? std::string_view(*value.text) : "");
    }
  }
  for (const std::string& name : names) {
    const auto chosen = types.find(FoldCase(name));
    Add(name, chosen == types.end() ? InferPartitionType(texts[FoldCase(name)]) : chosen->second,
        true);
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
  const Bounds absent = file.entry.rows == 0 ? Bounds::NoRows() : Bounds::AllNull();
  for (const Column& column : root_.columns) bounds.emplace_back(column.id, absent);
  const auto bounds_of = [&](const Column* column) -> Bounds& {
    return bounds[static_cast<size_t>(column - root_.columns.data())].second;
  };
  for (size_t i = 0; i < given.size(); ++i) {
    if (const Column* column = Find(given[i].name)) {
      bounds_of(column) = format::ConvertBounds(std::move(own[i]), given[i].type, column->type);
    }
  }
  format::FileEntry entry = file.entry;
  entry.written_at = root_.number;
  entry.partition.clear();
  for (const format::PartitionValue& value : file.entry.partition) {
    const Column* column = Find(value.column);
    if (column == nullptr) continue;
    LACUNA_ASSIGN(auto typed, ReadPartitionValue({column->name, value.text}, column->type));
    bounds_of(column) = std::move(typed.bounds);
    entry.partition.push_back(std::move(typed.value));
  }
  entry.bounds = format::BoundsSet(std::move(bounds));
  return entry;
}

}  // namespace lacuna::publish
