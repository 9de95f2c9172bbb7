#include "sync/lineage.h"

#include <algorithm>
#include <functional>
#include <nlohmann/json.hpp>

namespace lacuna::sync {
namespace {

using Json = nlohmann::json;

// The property is {"source": IDENTITY, "last_id": N, "columns": {KEY: NAMES}}. A key is an id, or a
// name where the source has no ids. NAMES has the column's name under "", and its fields' by id.
std::string KeyOf(const mend::Field& field) {
  return field.id ? std::to_string(*field.id) : "=" + field.name;
}

void ForEachField(const mend::Field& field, const std::function<void(const mend::Field&)>& visit) {
  for (const mend::Field& inner : field.fields) {
    visit(inner);
    ForEachField(inner, visit);
  }
}

Json Record(const SourceSnapshot& source, int last_id) {
  Json columns = Json::object();
  for (const SourceColumn& column : source.columns) {
    Json& names = columns[KeyOf(column.field)] = {{"", column.field.name}};
    last_id = std::max(last_id, column.field.id.value_or(-1));
    ForEachField(column.field, [&](const mend::Field& field) {
      if (field.id) names[KeyOf(field)] = field.name;
      last_id = std::max(last_id, field.id.value_or(-1));
    });
  }
  return {{"source", source.identity}, {"last_id", last_id}, {"columns", std::move(columns)}};
}

Json RecordIn(const format::Root* head, const std::string& identity) {
  if (head == nullptr || !head->properties.contains(kLineageProperty)) return nullptr;
  Json record = Json::parse(head->properties.at(kLineageProperty), nullptr, false);
  return record.is_object() && record["source"] == identity ? record : nullptr;
}

// The table's files have the fields under the names that they had when they were copied, and lack
// those that had been dropped by then, which a restore can bring back.
bool FilesStillServe(const mend::Field& column, const Json& before, const Json& now) {
  const int last_id = before.at("last_id");
  if (column.id.has_value() != (last_id >= 0)) return false;
  const auto old = before.at("columns").find(KeyOf(column));
  if (old == before["columns"].end()) return !column.id || *column.id > last_id;
  const Json& names = now["columns"][KeyOf(column)];
  bool serve = true;
  for (const auto& [key, name] : old->items())
    serve &= key.empty() || names.value(key, Json()) == name;
  ForEachField(column, [&](const mend::Field& field) {
    serve &= !field.id || *field.id > last_id || old->contains(KeyOf(field));
  });
  return serve;
}

}  // namespace

Lineage TraceColumns(const SourceSnapshot& source, const format::Root* head) {
  const Json before = RecordIn(head, source.identity);
  const Json now = Record(source, before.is_null() ? -1 : before.at("last_id").get<int>());
  Lineage lineage{.property = now.dump(), .starts_afresh = before.is_null()};
  for (const SourceColumn& column : source.columns) {
    const auto same = std::bind_front(format::SameColumnName, column.field.name);
    if (head != nullptr && std::ranges::any_of(head->dropped_columns, same)) continue;
    auto& declared = lineage.columns.emplace_back(column.field.name, column.type, column.partition);
    if (!column.partition) lineage.stored.push_back(column.field);
    if (head == nullptr || before.is_null()) continue;
    if (const auto old = before.at("columns").find(KeyOf(column.field));
        old != before["columns"].end()) {
      declared.was = old->at("").get<std::string>();
      lineage.starts_afresh |= format::FindColumn(head->columns, *declared.was) == nullptr;
    }
    lineage.starts_afresh |= !FilesStillServe(column.field, before, now);
  }
  if (lineage.starts_afresh) {
    for (publish::DeclaredColumn& declared : lineage.columns) declared.was.reset();
  }
  return lineage;
}

}  // namespace lacuna::sync
