#include "query/postgres/json_fields.h"

#include <algorithm>
#include <charconv>
#include <nlohmann/json.hpp>
#include <optional>
#include <string_view>
#include <vector>

#include "duckdb/common/vector_operations/binary_executor.hpp"
#include "duckdb/common/vector_operations/unary_executor.hpp"
#include "duckdb/planner/expression/bound_constant_expression.hpp"
#include "duckdb/planner/expression/bound_function_expression.hpp"
#include "query/postgres/numeric.h"

namespace lacuna::query::postgres {
namespace {

using duck::LogicalType;
using duck::string_t;

enum Keys : uint8_t { kNames = 1, kIndexes = 2, kOfBuiltJson = 4 };

std::string_view Trimmed(std::string_view text) {
  constexpr std::string_view kBlanks = " \t\r\n";
  text.remove_prefix(std::min(text.find_first_not_of(kBlanks), text.size()));
  return text.substr(0, text.find_last_not_of(kBlanks) + 1);
}

// The items of an array, or an object's keys and values in turn. The engine has checked the JSON.
std::vector<std::string_view> PartsOf(std::string_view json) {
  std::vector<std::string_view> parts;
  size_t start = 1;
  int depth = 0;
  bool quoted = false;
  for (size_t i = 1; i < json.size(); ++i) {
    const char c = json[i];
    if (quoted && c == '\\') ++i;
    if (c == '"') quoted = !quoted;
    if (quoted) continue;
    if (c == '[' || c == '{') ++depth;
    if (c == ']' || c == '}') --depth;
    if (depth > 0 || (depth == 0 && c != ',' && c != ':')) continue;
    if (const auto part = Trimmed(json.substr(start, i - start)); !part.empty())
      parts.push_back(part);
    start = i + 1;
  }
  return parts;
}

std::string Unquoted(std::string_view text) {
  if (text.find('\\') == std::string_view::npos)
    return std::string(text.substr(1, text.size() - 2));
  const auto parsed = nlohmann::json::parse(text, nullptr, /*allow_exceptions=*/false);
  if (!parsed.is_string()) throw duck::InvalidInputException("a JSON string has a bad escape");
  return parsed.get<std::string>();
}

std::optional<std::string_view> Find(std::string_view json, std::string_view key, int keys) {
  json = Trimmed(json);
  std::optional<std::string_view> found;
  if (json.starts_with('{') && (keys & kNames) != 0) {
    const std::vector<std::string_view> parts = PartsOf(json);
    for (size_t i = 0; i + 1 < parts.size(); i += 2) {
      if (Unquoted(parts[i]) == key) found = parts[i + 1];
    }
  } else if (json.starts_with('[') && (keys & kIndexes) != 0) {
    const std::vector<std::string_view> parts = PartsOf(json);
    int64_t index = 0;
    const auto [end, error] = std::from_chars(key.begin(), key.end(), index);
    if (index < 0) index += std::ssize(parts);
    if (error == std::errc() && end == key.end() && index >= 0 && index < std::ssize(parts))
      found = parts[index];
  }
  return found;
}

// Strings, booleans and integers are.
void CheckSpeltAlike(std::string_view part) {
  if (part.starts_with('"') || part == "true" || part == "false" ||
      part.find_first_not_of("-0123456789") == std::string_view::npos) {
    return;
  }
  throw duck::NotImplementedException(
      "PostgreSQL's text for this part of built JSON may have other blanks or digits; take it "
      "with ->, or use the value that it was built from");
}

template <bool kAsText>
void RunField(duck::DataChunk& rows, duck::ExpressionState&, duck::Vector& result) {
  const auto keys = rows.GetValue(2, 0).GetValue<int32_t>();
  duck::BinaryExecutor::ExecuteWithNulls<string_t, string_t, string_t>(
      rows.data[0], rows.data[1], result, rows.size(),
      [&](string_t json, string_t key, duck::ValidityMask& valid, duck::idx_t row) {
        const auto found =
            Find({json.GetData(), json.GetSize()}, {key.GetData(), key.GetSize()}, keys);
        if (!found || (kAsText && found == "null")) {
          valid.SetInvalid(row);
          return string_t("");
        }
        if ((keys & kOfBuiltJson) != 0) CheckSpeltAlike(*found);
        return duck::StringVector::AddString(
            result, kAsText && found->starts_with('"') ? Unquoted(*found) : std::string(*found));
      });
}

// The engine writes NaN and the infinities bare, which no reader of JSON need accept.
std::string WithQuotedFloats(std::string_view json) {
  std::string quoted;
  bool in_string = false;
  while (!json.empty()) {
    size_t size = in_string && json[0] == '\\' ? 2 : 1;
    std::string_view quote;
    for (const std::string_view word : {"NaN", "Infinity", "-Infinity"}) {
      if (in_string || !json.starts_with(word)) continue;
      size = word.size();
      quote = "\"";
    }
    in_string = in_string != (json[0] == '"');
    quoted.append(quote).append(json.substr(0, size)).append(quote);
    json.remove_prefix(std::min(size, json.size()));
  }
  return quoted;
}

void RunFloats(duck::DataChunk& rows, duck::ExpressionState&, duck::Vector& result) {
  duck::UnaryExecutor::Execute<string_t, string_t>(
      rows.data[0], result, rows.size(), [&](string_t json) {
        return duck::StringVector::AddString(result,
                                             WithQuotedFloats({json.GetData(), json.GetSize()}));
      });
}

}  // namespace

ExpressionPtr JsonField(Use& use) {
  const bool as_text = use.name.ends_with(">>");
  // A list of paths is Lacuna's own.
  if (use.Type(1).IsNested()) return use.As(as_text ? "json_extract_string" : "json_extract");
  const int keys = use.name.find('#') != std::string::npos ? kNames | kIndexes
                   : IsInteger(use.Type(1))                ? kIndexes
                                                           : kNames;
  use.Cast(0, LogicalType::JSON());
  use.Cast(1, LogicalType::VARCHAR);
  use.arguments[1] = Call(use.context, "__pg_key", use.Take(1));
  use.arguments.push_back(Constant(duck::Value::INTEGER(keys)));
  return use.As(as_text ? "__pg_json_text" : "__pg_json");
}

void NoteBuiltJson(duck::BoundFunctionExpression& field) {
  duck::Value& keys = field.children[2]->Cast<duck::BoundConstantExpression>().value;
  keys = duck::Value::INTEGER(keys.GetValue<int32_t>() | kOfBuiltJson);
}

void RegisterJsonFields(duck::ExtensionLoader& loader) {
  const duck::vector<LogicalType> arguments = {LogicalType::JSON(), LogicalType::VARCHAR,
                                               LogicalType::INTEGER};
  for (duck::ScalarFunction function :
       {duck::ScalarFunction("__pg_json", arguments, LogicalType::JSON(), RunField<false>),
        duck::ScalarFunction("__pg_json_text", arguments, LogicalType::VARCHAR, RunField<true>)}) {
    function.errors = duck::FunctionErrors::CAN_THROW_RUNTIME_ERROR;
    loader.RegisterFunction(std::move(function));
  }
  loader.RegisterFunction(duck::ScalarFunction("__pg_json_floats", {LogicalType::JSON()},
                                               LogicalType::JSON(), RunFloats));
}

}  // namespace lacuna::query::postgres
