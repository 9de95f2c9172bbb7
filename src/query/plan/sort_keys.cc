#include "query/plan/sort_keys.h"

#include <algorithm>
#include <utility>

#include "duckdb/planner/expression/bound_window_expression.hpp"
#include "query/types/expressions.h"

namespace lacuna::query {

using duck::BoundOrderByNode;
using duck::OrderByNullType;
using duck::OrderType;

bool IsTieKey(const BoundOrderByNode& key) { return key.expression->GetAlias() == kTieAlias; }

void AddTieKeys(OrderKeys& keys, const OrderKeys& ties) {
  for (const BoundOrderByNode& tie : ties) {
    if (HasKey(keys, *tie.expression)) continue;
    keys.push_back(tie.Copy());
    keys.back().expression->SetAlias(kTieAlias);
  }
}

bool HasKey(const OrderKeys& keys, const duck::Expression& value) {
  return std::ranges::any_of(keys, [&](const auto& key) { return key.expression->Equals(value); });
}

BoundOrderByNode Ascending(ExpressionPtr key) {
  return {OrderType::ASCENDING, OrderByNullType::NULLS_LAST, std::move(key)};
}

OrderKeys CopyOf(const OrderKeys& keys) {
  OrderKeys copy;
  for (const BoundOrderByNode& key : keys) copy.push_back(key.Copy());
  return copy;
}

void Reverse(OrderKeys& keys) {
  for (BoundOrderByNode& key : keys) {
    key.type = key.type == OrderType::DESCENDING ? OrderType::ASCENDING : OrderType::DESCENDING;
    key.null_order = key.null_order == OrderByNullType::NULLS_FIRST ? OrderByNullType::NULLS_LAST
                                                                    : OrderByNullType::NULLS_FIRST;
  }
}

ExpressionPtr Encoded(duck::ClientContext& context, std::span<const BoundOrderByNode> keys) {
  duck::vector<ExpressionPtr> arguments;
  const auto add = [&](const BoundOrderByNode& key) {
    arguments.push_back(key.expression->Copy());
    arguments.push_back(Constant(duck::Value(key.GetOrderModifier())));
  };
  std::ranges::for_each(keys, add);
  // The engine gives a short key as a BIGINT, unless one of its parts has no fixed size.
  add(Ascending(Constant(duck::Value(""))));
  return Call(context, "create_sort_key", std::move(arguments));
}

ExpressionPtr RowNumberOver(const duck::vector<ExpressionPtr>& partitions, OrderKeys order) {
  auto call = duck::make_uniq<duck::BoundWindowExpression>(
      duck::ExpressionType::WINDOW_ROW_NUMBER, duck::LogicalType::BIGINT, nullptr, nullptr);
  call->start = duck::WindowBoundary::UNBOUNDED_PRECEDING;
  call->end = duck::WindowBoundary::CURRENT_ROW_ROWS;
  for (const ExpressionPtr& key : partitions) call->partitions.push_back(key->Copy());
  call->orders = std::move(order);
  return call;
}

}  // namespace lacuna::query
