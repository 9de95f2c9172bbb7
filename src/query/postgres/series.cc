#include "query/postgres/series.h"

#include <algorithm>
#include <array>
#include <utility>

#include "duckdb/parser/expression/columnref_expression.hpp"
#include "duckdb/parser/parsed_expression_iterator.hpp"
#include "duckdb/parser/tableref/table_function_ref.hpp"
#include "query/postgres/formulas.h"
#include "query/postgres/relations.h"

namespace lacuna::query::postgres {
namespace {

bool GivesRows(duck::ParsedExpression& expression) {
  bool gives = std::ranges::any_of(std::array{"generate_series", "regexp_split_to_table", "unnest"},
                                   [&](const char* name) { return AsCall(expression, name); });
  duck::ParsedExpressionIterator::EnumerateChildren(
      expression, [&](duck::ParsedExpression& part) { gives = gives || GivesRows(part); });
  return gives;
}

}  // namespace

// PostgreSQL keeps one row of each key, and only then makes several of it.
void RefuseRowsUnderDistinctOn(duck::SelectNode& select) {
  const bool has_keys = std::ranges::any_of(select.modifiers, [](const auto& modifier) {
    return modifier->type == duck::ResultModifierType::DISTINCT_MODIFIER &&
           !modifier->template Cast<duck::DistinctModifier>().distinct_on_targets.empty();
  });
  if (!has_keys) return;
  for (const Parsed& item : select.select_list) {
    if (!GivesRows(*item)) continue;
    throw duck::NotImplementedException(
        "beside DISTINCT ON, a function that gives rows would give one; call it in an outer query");
  }
}

void MakeInstants(duck::FunctionExpression& series) {
  duck::vector<Parsed>& bounds = series.children;
  if (bounds.size() != 3) return;
  const Parsed first = bounds[0]->Copy();
  for (size_t i = 0; i < 2; ++i) {
    if (UntypedValue(*bounds[i]) != nullptr) continue;
    duck::ParsedExpression& other = i == 0 ? *bounds[1] : *first;
    duck::vector<Parsed> arguments = ListOf(std::move(bounds[i]));
    if (UntypedValue(other) == nullptr) arguments.push_back(other.Copy());
    bounds[i] = RuleCall("as instant", std::move(arguments));
  }
}

void TypeBounds(duck::FunctionExpression& series) {
  duck::vector<Parsed>& arguments = series.children;
  MakeInstants(series);
  for (size_t i = 0; i < 2 && arguments.size() >= 2; ++i) {
    if (UntypedValue(*arguments[i]) == nullptr) continue;
    arguments[i] = RuleCall("as type", ListOf(std::move(arguments[i]), arguments[1 - i]->Copy()));
  }
}

Parsed AsWideAsBounds(Parsed value, const duck::FunctionExpression& series) {
  duck::vector<Parsed> arguments = ListOf(std::move(value));
  for (const Parsed& bound : series.children) arguments.push_back(bound->Copy());
  return RuleCall("as wide as", std::move(arguments));
}

// The engine's series of INTEGERs are BIGINTs, so each goes into a subquery that casts it.
void CastSeries(duck::unique_ptr<duck::TableRef>& from) {
  if (from->type == duck::TableReferenceType::JOIN) {
    CastSeries(from->Cast<duck::JoinRef>().left);
    CastSeries(from->Cast<duck::JoinRef>().right);
  }
  if (from->type != duck::TableReferenceType::TABLE_FUNCTION) return;
  const auto* series = AsCall(*from->Cast<duck::TableFunctionRef>().function, "generate_series");
  if (series == nullptr) return;
  auto all = duck::make_uniq<duck::StarExpression>();
  all->replace_list["generate_series"] = AsWideAsBounds(
      duck::make_uniq<duck::ColumnRefExpression>("generate_series", "__series"), *series);
  const std::string name = NameInQuery(*from);
  auto column_names = std::exchange(from->column_name_alias, {});
  from->alias = "__series";
  from = Selected(ListOf(Parsed(std::move(all))), std::move(from), name);
  from->column_name_alias = std::move(column_names);
}

}  // namespace lacuna::query::postgres
