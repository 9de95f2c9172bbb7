#include "publish/rows/sort_order.h"

#include <algorithm>
#include <array>
#include <charconv>
#include <format>
#include <set>

#include "format/columns/partition.h"
#include "format/token.h"

namespace lacuna::publish {
namespace {

const char* const kKeysProperty = "sort_by";
const char* const kRowsProperty = "row_group_rows";
const char* const kNullKeyPrefix = "null_key/";

}  // namespace

SortOrder SortOrder::Of(const std::map<std::string, std::string>& properties) {
  SortOrder order;
  if (const auto keys = properties.find(kKeysProperty); keys != properties.end())
    order.keys = keys->second;
  if (const auto rows = properties.find(kRowsProperty); rows != properties.end()) {
    const std::string_view text = rows->second;
    std::from_chars(text.begin(), text.end(), order.row_group_rows);
  }
  return order;
}

std::map<std::string, std::string> SortOrder::Properties() const {
  return {{kKeysProperty, keys},
          {kRowsProperty, row_group_rows == 0 ? "" : std::to_string(row_group_rows)}};
}

std::string SortOrder::Text() const {
  return row_group_rows == 0 ? keys : std::format("{}; {} rows a group", keys, row_group_rows);
}

SortOrder SortOrder::FromText(std::string_view text) {
  const size_t end = text.rfind("; ");
  if (!text.ends_with(" rows a group") || end == std::string_view::npos) return {std::string(text)};
  SortOrder order{std::string(text.substr(0, end))};
  const std::string_view rows = text.substr(end + 2);
  std::from_chars(rows.begin(), rows.end(), order.row_group_rows);
  return order;
}

void KeepAsNullKey(const format::Column& column, format::Root& root) {
  const std::string keys = format::FoldCase(SortOrder::Of(root.properties).keys);
  std::vector<std::string> names = {column.name};
  for (const format::StoredColumnName& stored : column.stored_names) names.push_back(stored.name);
  for (const std::string& name : names) {
    const std::string folded = format::FoldCase(name);
    if (keys.find(folded) != std::string::npos) root.properties[kNullKeyPrefix + folded] = name;
  }
}

void ForgetNullKey(const format::Column& column, format::Root& root) {
  root.properties.erase(kNullKeyPrefix + format::FoldCase(column.name));
  for (const format::StoredColumnName& stored : column.stored_names)
    root.properties.erase(kNullKeyPrefix + format::FoldCase(stored.name));
}

std::vector<format::ExportColumn> KeyColumns(const format::Root& root,
                                             std::span<const format::FileColumn> own,
                                             std::span<const format::PartitionValue> folders) {
  std::vector<format::ExportColumn> columns;
  std::set<std::string> names;
  const auto add = [&](const std::string& name, format::ExportColumn column) {
    column.name = name;
    if (names.insert(format::FoldCase(name)).second) columns.push_back(std::move(column));
  };
  for (uint32_t i = 0; i < own.size(); ++i) add(own[i].name, {.type = own[i].type, .source = i});
  // The column may be new, or about to widen.
  const auto constant = [](const format::PartitionValue& value, std::string type) {
    if (!value.text || value.text->empty()) return format::ExportColumn{.type = std::move(type)};
    if (!format::IsPartitionType(type) || !format::ReadPartitionValue(value, type).ok())
      type = format::InferPartitionType(std::array{std::string_view(*value.text)});
    return format::ExportColumn{.type = std::move(type), .constant = value.text};
  };
  for (const format::Column& column : root.columns) {
    format::ExportColumn given{.type = column.type};
    for (const format::PartitionValue& value : folders) {
      if (column.IsStoredAs(value.column, root.number)) given = constant(value, column.type);
    }
    for (uint32_t i = 0; i < own.size() && !column.stored_names.empty(); ++i) {
      if (column.IsStoredAs(own[i].name, root.number)) given = {.type = own[i].type, .source = i};
    }
    add(column.name, given);
    for (const format::StoredColumnName& stored : column.stored_names) add(stored.name, given);
  }
  const format::ExportColumn null{.type = "\"NULL\""};
  for (const format::PartitionValue& value : folders) add(value.column, constant(value, null.type));
  for (const std::string& name : root.dropped_columns) add(name, null);
  for (const auto& [key, name] : root.properties) {
    if (key.starts_with(kNullKeyPrefix)) add(name, null);
  }
  return columns;
}

// A query for one key fetches the footer, which is about 80 bytes a chunk, and some 16 bytes a row
// of one row group. This many row groups make the sum least.

}  // namespace lacuna::publish
