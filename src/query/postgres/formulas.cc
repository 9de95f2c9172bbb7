#include "query/postgres/formulas.h"

#include <algorithm>
#include <format>
#include <map>
#include <ranges>
#include <set>
#include <utility>

#include "duckdb/parser/expression/columnref_expression.hpp"
#include "duckdb/parser/expression/constant_expression.hpp"
#include "duckdb/parser/parser.hpp"
#include "query/postgres/rules.h"

namespace lacuna::query::postgres {
namespace {

// By name and number of arguments.
const std::map<std::string, std::string>& Formulas() {
  static const std::string kSubstring2 = "substring(a, CASE WHEN b < 1 THEN 1 ELSE b END)";
  static const std::string kSubstring3 = R"(CASE
      WHEN c < 0 THEN error('negative substring length not allowed')
      WHEN b < 1 THEN substring(a, 1, CASE WHEN b + c < 1 THEN 0 ELSE b + c - 1 END)
      ELSE substring(a, b, c) END)";
  static const std::map<std::string, std::string> kFormulas = {
      {"age/1", "age(current_date::TIMESTAMP, a::TIMESTAMP)"},
      {"array_length/2", "nullif(array_length(a, b), 0)::INTEGER"},
      {"array_lower/2", "CASE WHEN array_length(a, b) > 0 THEN 1 END"},
      {"array_upper/2", "nullif(array_length(a, b), 0)::INTEGER"},
      {"array_to_json/1", "__pg_json_floats(array_to_json(__pg_call('json parts', a)))"},
      {"array_to_string/2", R"(CASE WHEN a IS NOT NULL AND b IS NOT NULL
          THEN coalesce(array_to_string(__pg_call('text parts', a), b), '') END)"},
      {"btrim/1", "trim(a, ' ')"},
      {"btrim/2", "trim(a, b)"},
      {"factorial/1", R"(CASE WHEN a < 0 THEN error('factorial of a negative number is undefined')
          ELSE factorial(a) END)"},
      {"gcd/2", "__pg_call('as wide as', gcd(a, b), a, b)"},
      {"lcm/2", "__pg_call('as wide as', lcm(a, b), a, b)"},
      {"json_extract_path/2", "__pg_call('json #>', a, b)"},
      {"json_extract_path_text/2", "__pg_call('json #>>', a, b)"},
      {"ltrim/1", "ltrim(a, ' ')"},
      {"nullif/2", "nullif(__pg_call('as compared', a, b), b)"},
      {"rtrim/1", "rtrim(a, ' ')"},
      {"trim/1", "trim(a, ' ')"},
      {"quote_ident/1", R"(CASE WHEN regexp_full_match(a, '[a-z_][a-z0-9_]*') AND a NOT IN
          (SELECT keyword_name FROM duckdb_keywords() WHERE keyword_category <> 'unreserved')
          THEN a ELSE '"' || replace(a, '"', '""') || '"' END)"},
      {"regexp_split_to_array/2", "string_split_regex(a, __pg_call('as separator', b))"},
      {"regexp_split_to_table/2", "unnest(string_split_regex(a, __pg_call('as separator', b)))"},
      {"row_to_json/1", "__pg_json_floats(row_to_json(__pg_call('json parts', a)))"},
      {"sha256/1", "unhex(sha256(a::BLOB))"},
      {"split_part/3", R"(CASE WHEN c = 0 THEN error('field position must not be zero')
          WHEN b = '' AND abs(c) = 1 THEN a WHEN b = '' AND abs(c) > 1 THEN left(a, 0)
          ELSE split_part(a, b, c) END)"},
      {"string_to_array/2", R"(CASE WHEN a = '' THEN [] WHEN b IS NULL THEN string_split(a, '')
          WHEN b = '' AND a IS NOT NULL THEN [a] ELSE string_split(a, b) END)"},
      {"substr/2", kSubstring2},
      {"substr/3", kSubstring3},
      {"substring/2", kSubstring2},
      {"substring/3", kSubstring3},
      {"to_hex/1", R"(lower(to_hex(CASE WHEN a < 0 AND typeof(a) = 'INTEGER'
          THEN a::BIGINT + 4294967296 ELSE a END)))"},
      {"to_json/1", "__pg_json_floats(to_json(__pg_call('json parts', a)))"},
      {"upper/1", R"(CASE WHEN contains(a, 'ß') THEN array_to_string(
          list_transform(string_split(a, 'ß'), lambda part: upper(part)), 'ß') ELSE upper(a) END)"}};
  return kFormulas;
}

// The engine has these names for something else. Each comes with what to use.
const std::map<std::string, std::string>& Refused() {
  static const std::map<std::string, std::string> kRefused = {
      {"format", "printf or concat"},
      {"json_array", "json_build_array"},
      {"json_object", "json_build_object"},
      {"json_value", "->>"},
      {"pg_typeof", "typeof"},
      {"regexp_split_to_array", "no flags"}};
  return kRefused;
}

bool GivesInteger(const std::string& name) {
  static const std::set<std::string> kNames = {
      "bit_length", "char_length",  "character_length", "json_array_length",
      "length",     "octet_length", "position",         "strpos"};
  return kNames.contains(name);
}

bool IsPositive(const Parsed& number) {
  if (number->GetExpressionClass() != duck::ExpressionClass::CONSTANT) return false;
  const duck::Value& value = number->Cast<duck::ConstantExpression>().value;
  return value.type() == duck::LogicalType::INTEGER && value.GetValue<int32_t>() > 0;
}

}  // namespace

Parsed Fill(const std::string& formula, const duck::vector<Parsed>& arguments) {
  Parsed filled = std::move(duck::Parser::ParseExpressionList(formula).at(0));
  const Visitor visitor{.after = [&](Parsed& part) {
    part->SetQueryLocation({});
    if (part->GetExpressionClass() != duck::ExpressionClass::COLUMN_REF) return;
    const std::string& name = part->Cast<duck::ColumnRefExpression>().GetColumnName();
    if (name.size() != 1) return;
    part = arguments[name[0] - 'a']->Copy();
    part->ClearAlias();
  }};
  visitor.Visit(filled);
  return filled;
}

Parsed RuleCall(const std::string& name, duck::vector<Parsed> arguments) {
  arguments.insert(arguments.begin(), Literal(duck::Value(name)));
  return duck::make_uniq<duck::FunctionExpression>(kRuleFunction, std::move(arguments));
}

void ApplyRule(const std::string& name, Parsed& place) {
  const std::string alias = place->GetAlias();
  place->ClearAlias();
  place = RuleCall(name, ListOf(std::move(place)));
  place->SetAlias(alias);
}

Parsed ByFormula(duck::FunctionExpression& call) {
  const std::string& name = call.function_name;
  if (name == "substring" && call.children.size() > 1 && UntypedValue(*call.children[1]) != nullptr)
    throw duck::NotImplementedException("substring with a pattern; use regexp_extract or substr");
  if (name.starts_with("substr") &&
      std::ranges::all_of(call.children | std::views::drop(1), IsPositive)) {
    return nullptr;
  }
  if (GivesInteger(name)) return Fill("__pg_call('as count', a)", ListOf(call.Copy()));
  const auto formula = Formulas().find(std::format("{}/{}", name, call.children.size()));
  if (formula != Formulas().end()) return Fill(formula->second, call.children);
  if (name == "json_build_object" || name == "json_build_array") {
    duck::vector<Parsed> parts;
    for (const Parsed& part : call.children)
      parts.push_back(Fill("__pg_call('json parts', a)", ListOf(part->Copy())));
    Parsed built = duck::make_uniq<duck::FunctionExpression>(
        name == "json_build_array" ? "json_array" : "json_object", std::move(parts));
    return Fill("__pg_json_floats(a)", ListOf(std::move(built)));
  }
  const auto refused = Refused().find(name);
  if (refused == Refused().end()) return nullptr;
  throw duck::NotImplementedException("%s would not give what it does in PostgreSQL; use %s", name,
                                      refused->second);
}

}  // namespace lacuna::query::postgres
