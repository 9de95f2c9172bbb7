#include "query/types/time/literals.h"

#include <optional>
#include <string>
#include <utility>

#include "duckdb/catalog/catalog_entry/table_function_catalog_entry.hpp"
#include "duckdb/common/type_visitor.hpp"
#include "duckdb/parser/expression/cast_expression.hpp"
#include "duckdb/parser/expression/constant_expression.hpp"
#include "duckdb/parser/expression/function_expression.hpp"
#include "duckdb/parser/expression/subquery_expression.hpp"
#include "duckdb/parser/parsed_expression_iterator.hpp"
#include "duckdb/parser/tableref/pivotref.hpp"
#include "duckdb/parser/tableref/showref.hpp"
#include "duckdb/parser/tableref/subqueryref.hpp"
#include "query/misread_names.h"
#include "query/types/file_types.h"
#include "query/types/time/digits.h"
#include "query/types/time/text.h"

namespace lacuna::query {
namespace {

using duck::ExpressionClass;
using duck::LogicalType;
using ParsedPtr = duck::unique_ptr<duck::ParsedExpression>;

std::optional<std::string> TextOf(const duck::ParsedExpression& expression) {
  if (expression.GetExpressionClass() != ExpressionClass::CONSTANT) return std::nullopt;
  return expression.Cast<duck::ConstantExpression>().value.ToString();
}

void MendCast(duck::CastExpression& cast) {
  LogicalType& type = cast.cast_type;
  type = WithOwnNanos(type);
  // TIMESTAMP_S and TIMESTAMP_MS say that fewer digits are wanted.
  const LogicalType* nanos = NanoType(type);
  if (nanos == nullptr || type != MicroType(*nanos)) return;
  if (const auto text = TextOf(*cast.child); text && IsFinerThan(*text, type)) type = *nanos;
}

// The parser makes `to_seconds(CAST('1.5' AS DOUBLE))` of `INTERVAL '1.5' SECOND`.
void MendSeconds(ParsedPtr& expression) {
  const auto& call = expression->Cast<duck::FunctionExpression>();
  const bool seconds = call.function_name == "to_seconds";
  if ((!seconds && call.function_name != "to_milliseconds") || call.children.size() != 1) return;
  const duck::ParsedExpression* count = call.children[0].get();
  if (count->GetExpressionClass() == ExpressionClass::CAST) {
    const auto& cast = count->Cast<duck::CastExpression>();
    if (cast.cast_type == LogicalType::DOUBLE) count = cast.child.get();
  }
  const auto number = TextOf(*count);
  if (!number) return;
  const std::string text = *number + (seconds ? " s" : " ms");
  if (!IsFinerThan(text, LogicalType::INTERVAL)) return;
  ParsedPtr exact = duck::make_uniq<duck::CastExpression>(
      DurationType(), duck::make_uniq<duck::ConstantExpression>(duck::Value(text)));
  exact->SetAlias(expression->GetAlias());
  expression = std::move(exact);
}

// It makes `to_hours(CAST(trunc(CAST(x AS DOUBLE)) AS BIGINT))` of `INTERVAL (x) HOUR`. That trunc
// has no place in the SQL.
void KeepFraction(ParsedPtr& expression) {
  auto& call = expression->Cast<duck::FunctionExpression>();
  if (!call.function_name.starts_with("to_") || call.children.size() != 1 ||
      call.children[0]->GetExpressionClass() != ExpressionClass::CAST) {
    return;
  }
  duck::ParsedExpression& cut = *call.children[0]->Cast<duck::CastExpression>().child;
  if (cut.GetExpressionClass() != ExpressionClass::FUNCTION || cut.GetQueryLocation().IsValid() ||
      cut.Cast<duck::FunctionExpression>().function_name != "trunc") {
    return;
  }
  ParsedPtr& count = cut.Cast<duck::FunctionExpression>().children[0];
  if (count->GetExpressionClass() != ExpressionClass::CAST) return;
  const auto text = TextOf(*count->Cast<duck::CastExpression>().child);
  if (text && text->find_first_not_of("-0123456789") == std::string::npos) return;
  duck::vector<ParsedPtr> factors;
  factors.push_back(std::move(count));
  call.children[0] = duck::make_uniq<duck::ConstantExpression>(duck::Value::INTEGER(1));
  factors.push_back(call.Copy());
  factors.back()->ClearAlias();
  auto product = duck::make_uniq<duck::FunctionExpression>("*", std::move(factors));
  product->is_operator = true;
  product->SetAlias(expression->GetAlias());
  expression = std::move(product);
}

void Mend(ParsedPtr& expression) {
  duck::ParsedExpressionIterator::EnumerateChildren(*expression, Mend);
  switch (expression->GetExpressionClass()) {
    case ExpressionClass::CAST:
      MendCast(expression->Cast<duck::CastExpression>());
      break;
    case ExpressionClass::FUNCTION:
      KeepFraction(expression);
      MendSeconds(expression);
      break;
    case ExpressionClass::SUBQUERY:
      KeepDigitsOfLiterals(*expression->Cast<duck::SubqueryExpression>().subquery->node);
      break;
    default:
      break;
  }
}

// The engine's walk leaves out the list after UNPIVOT's ON.
void MendUnpivot(duck::PivotRef& table) {
  if (table.unpivot_names.empty()) return;
  for (duck::PivotColumnEntry& entry : table.pivots[0].entries) {
    if (entry.expr) Mend(entry.expr);
  }
}

struct OriginalReplace : duck::TableFunctionInfo {
  explicit OriginalReplace(duck::table_function_bind_replace_t function) : replace(function) {}
  duck::table_function_bind_replace_t replace;
};

}  // namespace

LogicalType WithOwnNanos(const LogicalType& type) {
  if (!duck::TypeVisitor::Contains(type, IsNanos)) return type;
  return duck::TypeVisitor::VisitReplace(
      type, [](const LogicalType& part) { return IsNanos(part) ? *NanoType(part) : part; });
}

void KeepDigitsOfLiterals(duck::QueryNode& query) {
  duck::ParsedExpressionIterator::EnumerateQueryNodeChildren(
      query, Mend, [](duck::TableRef& table) {
        if (table.type == duck::TableReferenceType::PIVOT)
          MendUnpivot(table.Cast<duck::PivotRef>());
        if (table.type != duck::TableReferenceType::SHOW_REF) return;
        if (const auto& described = table.Cast<duck::ShowRef>().query)
          KeepDigitsOfLiterals(*described);
      });
}

void KeepDigitsOfLiterals(ParsedPtr& expression) { Mend(expression); }

void KeepDigitsInQueryFunction(duck::ExtensionLoader& loader) {
  for (duck::TableFunction& function : loader.GetTableFunction("query").functions.functions) {
    function.function_info = duck::make_shared_ptr<OriginalReplace>(function.bind_replace);
    function.bind_replace = [](duck::ClientContext& context, duck::TableFunctionBindInput& input) {
      auto table = input.info->Cast<OriginalReplace>().replace(context, input);
      CheckNames(context, *table->Cast<duck::SubqueryRef>().subquery->node);
      KeepDigitsOfLiterals(*table->Cast<duck::SubqueryRef>().subquery->node);
      return table;
    };
  }
}

}  // namespace lacuna::query
