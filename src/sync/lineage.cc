#include "sync/lineage.h"

#include <algorithm>
#include <functional>
#include <map>
#include <set>

#include "format/columns/widening.h"

namespace lacuna::sync {
namespace {

using mend::Field;

bool IsDropped(const format::Root& root, std::string_view name) {
  return std::ranges::any_of(root.dropped_columns, std::bind_front(format::SameColumnName, name));
}

// Delta gives and takes ids when its column mapping is turned on and off, and counts them afresh in
// a table that is replaced.
bool IsSameColumn(const Field& then, const Field& now) {
  const bool stored_alike = then.stored_names == now.stored_names;
  if (then.id && now.id) {
    return then.id == now.id && (now.is_found_by_id || then.stored_names.empty() || stored_alike);
  }
  if (now.id && !then.stored_names.empty() && stored_alike) return true;
  return format::SameColumnName(then.name, now.name);
}

// A FLOAT's partition value is text, which as a DOUBLE is another number.
bool CanBecome(const format::Column& column, const SourceColumn& now) {
  if (column.type == "FLOAT" && now.type != "FLOAT" && column.partition) return false;
  return format::HoldsWithoutLoss(now.type, column.type, {});
}

// The table's files have their structs' fields under the names of the time when they were copied.
bool FieldsServe(const std::set<StoredField>& stored, const Field& then, const Field& now) {
  if (then.fields.empty() && now.fields.empty()) return true;
  std::set<std::pair<const Field*, const Field*>> pairs;
  for (const auto& [name, id] : stored) {
    pairs.emplace(mend::FindField(then.fields, name, id), mend::FindField(now.fields, name, id));
  }
  return std::ranges::all_of(pairs, [&](const auto& pair) {
    const auto [was, is] = pair;
    if (was == nullptr || is == nullptr) return was == is;
    return was->name == is->name && FieldsServe(stored, *was, *is);
  });
}

// Each stored column must go where it went, unless that column has left and it now goes nowhere.
// `heirs` has the new name of each column that the table keeps, by its recorded name.
bool FilesServe(const Record& before, std::span<const Field> copied,
                const std::map<std::string, std::string>& heirs) {
  std::vector<Field> copied_before;
  for (const Record::Column& column : before.columns) {
    if (column.copied) copied_before.push_back(column.field);
  }
  return std::ranges::all_of(before.stored, [&](const auto& column) {
    const auto& [name, id] = column.first;
    const Field* then = mend::FindField(copied_before, name, id);
    const Field* now = mend::FindField(copied, name, id);
    const auto heir = then == nullptr ? heirs.end() : heirs.find(then->name);
    if (now == nullptr) return heir == heirs.end();
    return heir != heirs.end() && heir->second == now->name &&
           FieldsServe(column.second, *then, *now);
  });
}

const format::Column* ColumnStoredAs(const format::Root& root, std::string_view name,
                                     uint64_t version) {
  const auto found = std::ranges::find_if(
      root.columns, [&](const format::Column& column) { return column.IsStoredAs(name, version); });
  return found == root.columns.end() ? nullptr : &*found;
}

}  // namespace

Lineage TraceColumns(std::span<const SourceColumn> columns, const format::Root& head,
                     const Record* before) {
  Lineage lineage{.files_serve = before != nullptr && !before->is_first_format};
  std::vector<Record::Column> unmatched;
  if (before != nullptr) unmatched = before->columns;
  std::map<std::string, std::string> heirs;
  for (const SourceColumn& column : columns) {
    const Field& field = column.field;
    publish::DeclaredColumn declared{field.name, column.type, column.partition};
    declared.dropped = IsDropped(head, field.name);
    const auto then = std::ranges::find_if(
        unmatched, [&](const Record::Column& old) { return IsSameColumn(old.field, field); });
    if (before != nullptr && then != unmatched.end()) {
      const format::Column* own = ColumnStoredAs(head, then->field.name, before->columns_at);
      declared.dropped = own == nullptr && IsDropped(head, then->field.name);
      if (own != nullptr && CanBecome(*own, column)) {
        declared.was = own->name;
        heirs[then->field.name] = field.name;
      } else if (!declared.dropped) {
        lineage.files_serve = false;  // Their partition values, too, are lost with the column.
      }
      unmatched.erase(then);
    }
    const bool copied = !declared.dropped && !column.partition;
    if (copied) lineage.copied.push_back(field);
    lineage.recorded.push_back({field, copied});
    lineage.columns.push_back(std::move(declared));
  }
  // The source may restore one of these, and rename it before the next sync.
  for (Record::Column& gone : unmatched) {
    if (gone.field.id && IsDropped(head, gone.field.name)) {
      lineage.recorded.push_back({std::move(gone.field)});
    }
  }
  lineage.files_serve =
      before != nullptr && lineage.files_serve && FilesServe(*before, lineage.copied, heirs);
  return lineage;
}

bool GivesTheSame(const format::NamedFile& held, const publish::StagedFile& copy,
                  const format::Root& head, std::span<const publish::DeclaredColumn> columns) {
  // Nothing says when a merged file's part was copied, so its names must never have changed.
  const uint64_t copied_at = held.absorbed ? 1 : held.entry.written_at;
  return std::ranges::all_of(columns, [&](const publish::DeclaredColumn& declared) {
    if (declared.dropped) return true;
    const auto same = std::bind_front(format::SameColumnName, std::string_view(declared.name));
    const bool stored =
        std::ranges::any_of(copy.schema->columns, same, &format::FileFacts::Column::name);
    const auto& values = copy.entry.partition;
    const auto value = std::ranges::find_if(values, same, &format::PartitionValue::column);
    const format::Column* own =
        declared.was ? format::FindColumn(head.columns, *declared.was) : nullptr;
    if (own == nullptr) return !stored && value == values.end();
    if (stored && (!own->IsStoredAs(declared.name, copied_at) ||
                   (held.absorbed && !own->stored_names.empty()))) {
      return false;
    }
    const format::PartitionValue* old = held.entry.PartitionValueOf(*own);
    if (value == values.end() || old == nullptr) return value == values.end() && old == nullptr;
    return old->text == value->text;
  });
}

// Such a column came back in a version that made all columns anew.
Result<std::vector<std::string>> FindReturnedColumns(publish::Table& table,
                                                     const format::Root& head,
                                                     const Record& record) {
  std::vector<std::string> names;
  if (head.dropped_columns.empty()) return names;
  for (format::Root version = head; !version.columns.empty();) {
    const uint64_t made_at =
        std::ranges::min(version.columns, {}, &format::Column::added_at).added_at;
    if (made_at <= 1) break;
    Result<publish::Snapshot> earlier = table.Open(std::to_string(made_at - 1));
    if (!earlier.ok() && earlier.error().code == Code::kUnavailable) return earlier.error();
    const std::optional<Record> then = earlier.ok() ? Record::Of(earlier->root) : std::nullopt;
    if (!then || then->identity != record.identity) break;
    version = std::move(earlier->root);
    for (const Record::Column& old : then->columns) {
      if (!IsDropped(version, old.field.name) || !IsDropped(head, old.field.name)) continue;
      for (const Record::Column& now : record.columns) {
        const bool is_back = old.field.id && now.field.id == old.field.id &&
                             format::FindColumn(head.columns, now.field.name) != nullptr;
        if (is_back && std::ranges::find(names, now.field.name) == names.end()) {
          names.push_back(now.field.name);
        }
      }
    }
  }
  return names;
}

}  // namespace lacuna::sync
