#include "query/plan/sort_ties.h"

#include <algorithm>
#include <functional>
#include <utility>

#include "duckdb/planner/operator/list.hpp"
#include "query/order/key_columns.h"
#include "query/plan/aggregate_order.h"

namespace lacuna::query {
namespace {

using duck::LogicalOperator;
using Plan = duck::unique_ptr<LogicalOperator>;
using Type = duck::LogicalOperatorType;

// Whether rows that tie are the same in every column.
bool GivesOnlyItsKeys(duck::LogicalOrder& sort) {
  return std::ranges::all_of(ColumnsOf(sort), [&](const ExpressionPtr& column) {
    return IsKeyType(column->return_type) && !column->return_type.IsFloating() &&
           HasKey(sort.orders, *column);
  });
}

// Whether it takes the columns of that input by their positions, and not by their names.
bool CountsColumns(const LogicalOperator& op, size_t input) {
  switch (op.type) {
    case Type::LOGICAL_UNION:
    case Type::LOGICAL_EXCEPT:
    case Type::LOGICAL_INTERSECT:
    case Type::LOGICAL_RECURSIVE_CTE:
    case Type::LOGICAL_GET:
    case Type::LOGICAL_PIVOT:
    case Type::LOGICAL_EXPLAIN:
      return true;
    default:
      return op.type == Type::LOGICAL_MATERIALIZED_CTE && input == 0;
  }
}

// Runs `change`, which may add columns to `place`, and then hides those.
void KeepingColumns(duck::Binder& binder, Plan& place, const std::function<void()>& change) {
  duck::vector<ExpressionPtr> columns = ColumnsOf(*place);
  change();
  if (place->GetColumnBindings().size() != columns.size())
    Project(binder, place, std::move(columns));
}

bool EndsWithSort(const LogicalOperator& op) {
  const bool keeps = op.type == Type::LOGICAL_PROJECTION || op.type == Type::LOGICAL_LIMIT ||
                     op.type == Type::LOGICAL_MATERIALIZED_CTE;
  return keeps ? EndsWithSort(*op.children.back()) : op.type == Type::LOGICAL_ORDER_BY;
}

void Settle(RowOrder& order, Plan& place) {
  LogicalOperator& op = *place;
  // That of a correlated LIMIT goes by positions, which keys that are added below it would shift.
  if (op.type == Type::LOGICAL_FILTER) op.Cast<duck::LogicalFilter>().projection_map.clear();
  for (size_t i = 0; i < op.children.size(); ++i) {
    const auto settle = [&] { Settle(order, op.children[i]); };
    CountsColumns(op, i) ? KeepingColumns(order.binder(), op.children[i], settle) : settle();
  }
  if (op.type == Type::LOGICAL_ORDER_BY) {
    auto& sort = op.Cast<duck::LogicalOrder>();
    if (!GivesOnlyItsKeys(sort) && std::ranges::none_of(sort.orders, IsTieKey))
      AddTieKeys(sort.orders, order.KeysOf(op.children[0], DistinctRows::kByValues));
  } else if (op.type == Type::LOGICAL_DISTINCT) {
    // To know its rows' places, a DISTINCT ON must settle which rows it keeps.
    order.KeysOf(place, DistinctRows::kByValues);
  } else if (op.type == Type::LOGICAL_AGGREGATE_AND_GROUP_BY) {
    OrderAggregates(order, op.Cast<duck::LogicalAggregate>());
  }
}

}  // namespace

void SettleTies(RowOrder& order) {
  KeepingColumns(order.binder(), order.root(), [&] { Settle(order, order.root()); });
}

void SortAnswer(RowOrder& order) {
  Plan& root = order.root();
  if (root->type == Type::LOGICAL_CREATE_TYPE) {
    throw duck::InvalidInputException(
        "a PIVOT of new rows would have other columns each time; list its values with IN");
  }
  if (root->type == Type::LOGICAL_EXPLAIN || EndsWithSort(*root)) return;
  KeepingColumns(order.binder(), root, [&] { order.Restore(root); });
}

}  // namespace lacuna::query
