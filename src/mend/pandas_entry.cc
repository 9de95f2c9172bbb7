#include "mend/pandas_entry.h"

#include <arrow/type.h>

#include <nlohmann/json.hpp>

#include "mend/meaning.h"

namespace lacuna::mend {
namespace {

using Json = nlohmann::json;

// Deeper JSON could overflow the stack as it is copied or printed.
constexpr int kDepthMax = 200;

std::optional<Json> Parse(std::string_view entry) {
  bool is_too_deep = false;
  const auto watch = [&](int depth, Json::parse_event_t, const Json&) {
    is_too_deep = is_too_deep || depth > kDepthMax;
    return !is_too_deep;
  };
  Json json = Json::parse(WithoutNonNumbers(entry), watch, false);
  if (is_too_deep || !json.is_object() || !json["columns"].is_array()) return std::nullopt;
  if (!json["index_columns"].is_array()) json["index_columns"] = Json::array();
  return json;
}

std::string TextOf(const Json& object, const char* key) {
  const auto found = object.find(key);
  return found != object.end() && found->is_string() ? found->get<std::string>() : "";
}

std::string StoredName(const Json& column) {
  return TextOf(column, column.contains("field_name") ? "field_name" : "name");
}

// Only an index that is stored as a column is given by its name. A range is an object.
void EraseRanges(Json& json) {
  std::erase_if(json["index_columns"].get_ref<Json::array_t&>(),
                [](const Json& index) { return !index.is_string(); });
}

// Returns whether the column's description can be made true of the new column.
bool BringUpToDate(Json& column, const NewColumn& now) {
  const arrow::DataType& type = *now.field->type();
  const std::string kind = TextOf(column, "pandas_type");
  if (TextOf(column, "numpy_type").starts_with("timedelta64")) {
    column["numpy_type"] = "timedelta64[ns]";
    return type.id() == arrow::Type::DURATION;
  }
  if (kind != "datetime" && kind != "datetimetz") return now.has_same_values;
  return type.id() == arrow::Type::TIMESTAMP &&
         static_cast<const arrow::TimestampType&>(type).timezone().empty() == (kind == "datetime");
}

}  // namespace

std::string ComparablePandasEntry(std::string_view entry) {
  std::optional<Json> json = Parse(entry);
  if (!json) return std::string(entry);
  json->erase("creator");
  json->erase("pandas_version");
  EraseRanges(*json);
  for (Json& column : (*json)["columns"]) {
    // The codes' width follows from how many categories a frame happens to have.
    if (TextOf(column, "pandas_type") != "categorical") continue;
    column.erase("numpy_type");
    if (column["metadata"].is_object()) column["metadata"].erase("num_categories");
  }
  return json->dump();
}

std::string PandasEntryWithoutOrder(std::string_view entry) {
  std::optional<Json> json = Parse(entry);
  if (!json) return std::string(entry);
  for (Json& column : (*json)["columns"]) {
    if (TextOf(column, "pandas_type") == "categorical" && column["metadata"].is_object())
      column["metadata"]["ordered"] = false;
  }
  return json->dump(-1, ' ', true);
}

std::string PandasEntryWithoutNamedRange(std::string_view entry) {
  std::optional<Json> json = Parse(entry);
  const auto is_named = [](const Json& index) { return !TextOf(index, "name").empty(); };
  if (!json || std::ranges::none_of((*json)["index_columns"], is_named)) return std::string(entry);
  EraseRanges(*json);
  return json->dump(-1, ' ', true);
}

std::map<std::string, std::string> PandasZones(std::string_view entry) {
  std::map<std::string, std::string> zones;
  const std::optional<Json> json = Parse(entry);
  if (!json) return zones;
  for (const Json& column : json->at("columns")) {
    if (!column.contains("metadata")) continue;
    std::string zone = TextOf(column["metadata"], "timezone");
    // For some of Python's zones, fastparquet writes a text that names none, such as UTC+05:30.
    const bool is_name = zone.starts_with('+') || zone.starts_with('-') ||
                         zone.find_first_of(":( ") == std::string::npos;
    if (!zone.empty() && is_name) zones[StoredName(column)] = std::move(zone);
  }
  return zones;
}

std::string RewritePandasEntry(
    std::string_view entry,
    const std::function<std::optional<NewColumn>(const std::string& name)>& find) {
  std::optional<Json> json = Parse(entry);
  if (!json) return std::string(entry);
  EraseRanges(*json);
  std::map<std::string, std::string> new_names;
  for (Json& column : std::exchange((*json)["columns"], Json::array())) {
    const std::string name = StoredName(column);
    const std::optional<NewColumn> now = find(name);
    if (!column.is_object() || !now || !BringUpToDate(column, *now)) continue;
    const std::string& new_name = new_names[name] = now->field->name();
    if (new_name != name) column["name"] = column["field_name"] = new_name;
    (*json)["columns"].push_back(std::move(column));
  }
  for (const Json& index : std::exchange((*json)["index_columns"], Json::array())) {
    const auto kept = new_names.find(index);
    if (kept != new_names.end()) (*json)["index_columns"].push_back(kept->second);
  }
  return json->dump(-1, ' ', true, Json::error_handler_t::replace);
}

}  // namespace lacuna::mend
