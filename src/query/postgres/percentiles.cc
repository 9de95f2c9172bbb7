#include "query/postgres/percentiles.h"

#include <algorithm>
#include <cmath>
#include <utility>

#include "duckdb/parser/expression/constant_expression.hpp"
#include "query/postgres/formulas.h"
#include "query/postgres/use.h"

namespace lacuna::query::postgres {
namespace {

// Counted from 1, or a list of those. A null in a list has the rank 0, at which no value stands.
duck::Value RankOf(const duck::Value& given, int64_t count) {
  if (given.IsNull() || count == 0) return duck::Value();
  if (given.type().id() == duck::LogicalTypeId::LIST) {
    duck::vector<duck::Value> ranks;
    for (const duck::Value& one : duck::ListValue::GetChildren(given))
      ranks.push_back(one.IsNull() ? duck::Value::BIGINT(0) : RankOf(one, count));
    return duck::Value::LIST(duck::LogicalType::BIGINT, std::move(ranks));
  }
  const auto fraction = given.GetValue<double>();
  if (!(fraction >= 0 && fraction <= 1))
    throw duck::OutOfRangeException("a percentile must be between 0 and 1");
  const auto rank = static_cast<int64_t>(std::ceil(fraction * static_cast<double>(count)));
  return duck::Value::BIGINT(std::max<int64_t>(rank, 1));
}

}  // namespace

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
  if (call.order_bys->orders.empty() || call.children.size() != 1) return false;
  if (call.children[0]->GetExpressionClass() != duck::ExpressionClass::CONSTANT) return true;
  const duck::Value& given = call.children[0]->Cast<duck::ConstantExpression>().value;
  if (!given.type().IsNumeric() || given.IsNull()) return true;
  const auto fraction = given.GetValue<double>();
  return fraction < 0 || std::fmod(fraction, 0.25) != 0;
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
  return RuleCall("as ranked", std::move(parts));
}

ExpressionPtr Ranked(Use& use) {
  const bool is_list =
      use.Type(2).id() == duck::LogicalTypeId::LIST || use.Text(2).value_or("").starts_with('{');
  const duck::LogicalType fraction = duck::LogicalType::DOUBLE;
  ExpressionPtr fractions =
      CastAs(use.context, use.Take(2), is_list ? duck::LogicalType::LIST(fraction) : fraction);
  ExpressionPtr ranks = Call(use.context, "__pg_rank", use.Take(1), std::move(fractions));
  return Call(use.context, is_list ? "list_select" : "list_extract", use.Take(0), std::move(ranks));
}

void RunRank(duck::DataChunk& rows, duck::ExpressionState&, duck::Vector& result) {
  for (duck::idx_t row = 0; row < rows.size(); ++row) {
    const auto count = rows.GetValue(0, row).GetValue<int64_t>();
    result.SetValue(row, RankOf(rows.GetValue(1, row), count));
  }
  if (rows.AllConstant()) result.SetVectorType(duck::VectorType::CONSTANT_VECTOR);
}

}  // namespace lacuna::query::postgres
