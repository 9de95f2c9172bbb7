#include "query/postgres/percentiles.h"

#include <cmath>
#include <utility>

#include "duckdb/parser/expression/constant_expression.hpp"
#include "query/postgres/formulas.h"

namespace lacuna::query::postgres {

Parsed Percentile(duck::FunctionExpression& call) {
  Parsed spans = call.Copy();
  auto& list = spans->Cast<duck::FunctionExpression>();
  list.function_name = "list";
  ApplyRule("as only span", list.order_bys->orders[0].expression);
  list.children = ListOf(list.order_bys->orders[0].expression->Copy());
  ApplyRule("as continuous", call.order_bys->orders[0].expression);
  return RuleCall("as percentile", ListOf(call.Copy(), std::move(spans), call.children[0]->Copy()));
}

// PostgreSQL finds the rank in floats, where 0.07 * 100 is over 7. Quarters are exact.
bool NeedsFloatRank(const duck::FunctionExpression& call) {
  if (call.order_bys->orders.empty() ||
      call.children[0]->GetExpressionClass() != duck::ExpressionClass::CONSTANT) {
    return false;
  }
  const duck::Value& given = call.children[0]->Cast<duck::ConstantExpression>().value;
  const double fraction = given.type().IsNumeric() ? given.GetValue<double>() : 0;
  return fraction > 0 && fraction < 1 && std::fmod(fraction, 0.25) != 0;
}

Parsed DiscretePercentile(const duck::FunctionExpression& call) {
  duck::vector<Parsed> parts = ListOf(call.Copy(), call.Copy(), call.children[0]->Copy());
  for (const size_t i : {0, 1}) {
    auto& aggregate = parts[i]->Cast<duck::FunctionExpression>();
    aggregate.function_name = i == 0 ? "list" : "count";
    aggregate.children = ListOf(call.order_bys->orders[0].expression->Copy());
    aggregate.order_bys->orders[0].null_order = duck::OrderByNullType::NULLS_LAST;
    if (i == 1) aggregate.order_bys->orders.clear();
  }
  return Fill("a[greatest(ceil(b * c::DOUBLE), 1)::BIGINT]", parts);
}

}  // namespace lacuna::query::postgres
