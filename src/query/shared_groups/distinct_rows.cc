#include "query/shared_groups/distinct_rows.h"

#include <algorithm>
#include <utility>

#include "duckdb/optimizer/rule/ordered_aggregate_optimizer.hpp"
#include "duckdb/planner/expression/bound_aggregate_expression.hpp"
#include "query/order/extremes.h"
#include "query/types/expressions.h"

namespace lacuna::query {
namespace {

using Order = duck::vector<duck::BoundOrderByNode>;

// The first key of `order` chooses the row, and the others settle ties. Null if that needs more
// than a plain state.
ExpressionPtr FirstBy(duck::ClientContext& context, ExpressionPtr value, const Order& order) {
  duck::vector<ExpressionPtr> arguments;
  arguments.push_back(std::move(value));
  const auto first = Aggregate(context, "first", std::move(arguments));
  first->order_bys = duck::make_uniq<duck::BoundOrderModifier>();
  first->order_bys->orders.push_back(order[0].Copy());
  duck::vector<ExpressionPtr> no_groups;
  bool changed = false;
  ExpressionPtr extreme =
      duck::OrderedAggregateOptimizer::Apply(context, *first, no_groups, nullptr, changed);
  if (!extreme) return nullptr;
  auto& ties = extreme->Cast<duck::BoundAggregateExpression>().order_bys;
  ties = duck::make_uniq<duck::BoundOrderModifier>();
  for (size_t i = 1; i < order.size(); ++i) ties->orders.push_back(order[i].Copy());
  if (ties->orders.empty()) {
    ties->orders.emplace_back(duck::OrderType::ASCENDING, duck::OrderByNullType::NULLS_LAST,
                              Constant(duck::Value::BIGINT(0)));
  }
  SettleTiesByKeys(context, extreme);
  const std::string& name = extreme->Cast<duck::BoundAggregateExpression>().function.name;
  return name.starts_with(kOwnExtremePrefix) ? std::move(extreme) : nullptr;
}

}  // namespace

DistinctAsGroups AsGroups(duck::ClientContext& context, const duck::LogicalDistinct& op) {
  DistinctAsGroups result;
  result.aggregate = duck::make_uniq<duck::LogicalAggregate>(0, 0, duck::vector<ExpressionPtr>());
  duck::LogicalAggregate& aggregate = *result.aggregate;
  const auto& keys = op.distinct_targets;
  const auto place_of = [&](const duck::Expression& value) -> size_t {
    return std::ranges::find_if(keys, [&](auto& key) { return key->Equals(value); }) - keys.begin();
  };
  for (const ExpressionPtr& key : keys) {
    aggregate.groups.push_back(key->Copy());
    aggregate.types.push_back(key->return_type);
  }
  Order order;
  for (size_t i = 0; op.order_by && i < op.order_by->orders.size(); ++i) {
    const duck::BoundOrderByNode& key = op.order_by->orders[i];
    if (key.expression->IsVolatile()) return {};
    if (place_of(*key.expression) == keys.size()) order.push_back(key.Copy());
  }
  for (size_t column = 0; column < op.types.size(); ++column) {
    const duck::LogicalType& type = op.types[column];
    size_t place = place_of(*Reference(type, column));
    if (place == keys.size()) {
      ExpressionPtr first =
          order.empty() ? nullptr : FirstBy(context, Reference(type, column), order);
      if (!first || first->return_type != type) return {};
      place = aggregate.types.size();
      aggregate.expressions.push_back(std::move(first));
      aggregate.types.push_back(type);
    }
    result.columns.push_back(Reference(type, place));
  }
  aggregate.SetEstimatedCardinality(op.estimated_cardinality);
  return result;
}

}  // namespace lacuna::query
