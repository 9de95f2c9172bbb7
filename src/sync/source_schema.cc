#include "sync/source_schema.h"

#include <nlohmann/json.hpp>

#include "duckdb/parser/keyword_helper.hpp"
#include "query/types/file_types.h"

namespace lacuna::sync {
namespace {

using Json = nlohmann::json;

constexpr int kDepthMax = 100;

class SchemaReader {
 public:
  explicit SchemaReader(const SchemaDialect& dialect) : dialect_(dialect) {}

  Result<SourceColumn> ReadField(const Json& json, int depth) const {
    SourceColumn column{{json.at("name")}};
    LACUNA_TRY(dialect_.identify(json, column.field));
    LACUNA_ASSIGN(column.type, ReadType(json.at("type"), column.field, depth));
    return column;
  }

 private:
  Result<std::string> ReadType(const Json& type, mend::Field& field, int depth) const {
    if (depth > kDepthMax) throw std::runtime_error("its types nest too deeply");
    if (type.is_string()) {
      LACUNA_ASSIGN(const std::string plain, ReadPrimitive(type, field));
      return field.leaf_types.emplace_back(plain);
    }
    // One of Spark's user-defined types, which is stored as that.
    if (type.contains("sqlType")) return ReadType(type["sqlType"], field, depth + 1);
    if (type.contains(dialect_.element)) {
      LACUNA_ASSIGN(const std::string element, ReadType(type[dialect_.element], field, depth + 1));
      return element + "[]";
    }
    if (type.contains(dialect_.key)) {
      LACUNA_ASSIGN(const std::string key, ReadType(type[dialect_.key], field, depth + 1));
      LACUNA_ASSIGN(const std::string value, ReadType(type.at(dialect_.value), field, depth + 1));
      return std::format("MAP({}, {})", key, value);
    }
    std::string fields;
    const int place = field.fields.empty() ? 0 : field.fields.back().in_struct + 1;
    for (const Json& json : type.at("fields")) {
      LACUNA_ASSIGN(SourceColumn inner, ReadField(json, depth + 1));
      fields += std::format("{}{} {}", fields.empty() ? "" : ", ",
                            duckdb::KeywordHelper::WriteQuoted(inner.field.name, '"'), inner.type);
      inner.field.in_struct = place;
      field.fields.push_back(std::move(inner.field));
    }
    if (fields.empty()) {
      return Unsupported(std::format("a struct without fields in '{}'", field.name),
                         "drop it there, or give it a field");
    }
    return std::format("STRUCT({})", fields);
  }

  Result<std::string> ReadPrimitive(const std::string& name, const mend::Field& field) const {
    if (name.starts_with("fixed[")) return "BLOB";
    if (name.starts_with("decimal(") && name.find_first_not_of("0123456789, )", 8) == name.npos) {
      return name;
    }
    const auto known = dialect_.types.find(name);
    if (known == dialect_.types.end()) {
      return Unsupported(std::format("the column '{}' of the type '{}'", field.name, name),
                         "sync a copy that has it as another type");
    }
    return known->second;
  }

  const SchemaDialect& dialect_;
};

}  // namespace

Result<std::vector<SourceColumn>> ReadColumns(const Json& schema, const SchemaDialect& dialect) {
  std::vector<SourceColumn> columns;
  for (const Json& json : schema.at("fields")) {
    LACUNA_ASSIGN(SourceColumn column, SchemaReader(dialect).ReadField(json, 0));
    column.type = query::TypeText(query::ParseType(column.type));
    columns.push_back(std::move(column));
  }
  return columns;
}

}  // namespace lacuna::sync
