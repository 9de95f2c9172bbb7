#include "query/plan/row_order.h"

#include <algorithm>
#include <functional>
#include <map>
#include <utility>

#include "duckdb/planner/expression/bound_case_expression.hpp"
#include "duckdb/planner/expression/bound_columnref_expression.hpp"
#include "duckdb/planner/expression/bound_operator_expression.hpp"
#include "duckdb/planner/expression/bound_unnest_expression.hpp"
#include "duckdb/planner/expression/bound_window_expression.hpp"
#include "duckdb/planner/operator/list.hpp"
#include "query/scan/table_scan.h"
#include "query/types/expressions.h"

namespace lacuna::query {
namespace {

using duck::idx_t;
using duck::JoinType;
using duck::LogicalOperator;
using duck::LogicalType;
using Expressions = duck::vector<ExpressionPtr>;
using Plan = duck::unique_ptr<LogicalOperator>;
using Type = duck::LogicalOperatorType;

constexpr char kAscending[] = "ASC NULLS LAST";

ExpressionPtr Column(const LogicalType& type, idx_t table, idx_t index) {
  return duck::make_uniq<duck::BoundColumnRefExpression>(type, duck::ColumnBinding(table, index));
}

void ForEachOperator(LogicalOperator& op, const std::function<void(LogicalOperator&)>& visit) {
  visit(op);
  for (Plan& child : op.children) ForEachOperator(*child, visit);
}

class Orderer {
 public:
  Orderer(duck::Binder& binder, LogicalOperator& root) : binder_(binder), root_(root) {}

  ExpressionPtr Of(Plan& place) {
    LogicalOperator& op = *place;
    switch (op.type) {
      case Type::LOGICAL_GET:
        return PlanOf(op) != nullptr ? RowNumbersOf(op.Cast<duck::LogicalGet>()) : ByArrival(place);
      case Type::LOGICAL_EXPRESSION_GET:
      case Type::LOGICAL_CHUNK_GET:
        return ByArrival(place);
      case Type::LOGICAL_DUMMY_SCAN:
        return Constant(duck::Value::BIGINT(0));
      case Type::LOGICAL_FILTER:
      case Type::LOGICAL_WINDOW:
      case Type::LOGICAL_LIMIT:
      case Type::LOGICAL_SAMPLE:
      case Type::LOGICAL_MATERIALIZED_CTE:
        return Of(op.children.back());
      case Type::LOGICAL_PROJECTION:
        op.expressions.push_back(Of(op.children[0]));
        return std::move(ColumnsOf(op).back());
      case Type::LOGICAL_ORDER_BY:
        return OfSorted(op.Cast<duck::LogicalOrder>());
      case Type::LOGICAL_DISTINCT:
        return OfDistinct(op.Cast<duck::LogicalDistinct>());
      case Type::LOGICAL_UNNEST:
        return OfUnnest(op);
      case Type::LOGICAL_UNION:
        return OfUnion(op.Cast<duck::LogicalSetOperation>());
      case Type::LOGICAL_CTE_REF:
        return OfReference(op.Cast<duck::LogicalCTERef>());
      case Type::LOGICAL_AGGREGATE_AND_GROUP_BY:
        return OfGroups(op.Cast<duck::LogicalAggregate>());
      case Type::LOGICAL_CROSS_PRODUCT:
        return OfPairs(op);
      case Type::LOGICAL_ANY_JOIN:
      case Type::LOGICAL_ASOF_JOIN:
      case Type::LOGICAL_COMPARISON_JOIN:
      case Type::LOGICAL_DELIM_JOIN:
        return OfJoin(op.Cast<duck::LogicalJoin>());
      default:
        return ByValues(op);
    }
  }

 private:
  ExpressionPtr Key(Expressions values) const {
    if (values.empty()) return Constant(duck::Value::BIGINT(0));
    return AscendingKey(binder_.context, std::move(values));
  }

  // Each of the two is a number or a key. A key shows where it ends, so it is not encoded again,
  // which would double its size at each join. It is null on the absent side of an outer join, so a
  // byte says whether it is there.
  ExpressionPtr Joined(ExpressionPtr first, ExpressionPtr second) const {
    const auto bytes = [&](ExpressionPtr order) -> ExpressionPtr {
      Expressions parts;
      parts.push_back(std::move(order));
      if (parts[0]->return_type != LogicalType::BLOB) return Key(std::move(parts));
      auto present = duck::make_uniq<duck::BoundOperatorExpression>(
          duck::ExpressionType::OPERATOR_COALESCE, LogicalType::BLOB);
      present->children.push_back(Call(
          binder_.context, "||", Constant(duck::Value::BLOB_RAW("\x01")), std::move(parts[0])));
      present->children.push_back(Constant(duck::Value::BLOB_RAW("\xFF")));
      return present;
    };
    return Call(binder_.context, "||", bytes(std::move(first)), bytes(std::move(second)));
  }

  ExpressionPtr ByValues(LogicalOperator& op) const { return Key(ColumnsOf(op)); }

  // A window with no order runs on one thread, and takes a source's rows as they are stored.
  ExpressionPtr ByArrival(Plan& place) const {
    auto number = duck::make_uniq<duck::BoundWindowExpression>(
        duck::ExpressionType::WINDOW_ROW_NUMBER, LogicalType::BIGINT, nullptr, nullptr);
    number->start = duck::WindowBoundary::UNBOUNDED_PRECEDING;
    number->end = duck::WindowBoundary::CURRENT_ROW_ROWS;
    auto window = duck::make_uniq<duck::LogicalWindow>(binder_.GenerateTableIndex());
    window->expressions.push_back(std::move(number));
    window->AddChild(std::move(place));
    place = std::move(window);
    return std::move(ColumnsOf(*place).back());
  }

  ExpressionPtr OfSorted(duck::LogicalOrder& op) {
    Expressions arguments;
    for (const duck::BoundOrderByNode& key : op.orders) {
      arguments.push_back(key.expression->Copy());
      arguments.push_back(Constant(duck::Value(key.GetOrderModifier())));
    }
    // This may be computed above an outer join, where NULLS FIRST must not meet an absent row.
    ExpressionPtr earlier = Of(op.children[0]);
    ExpressionPtr is_present = IsNotNull(earlier->Copy());
    return duck::make_uniq<duck::BoundCaseExpression>(
        std::move(is_present),
        Joined(Call(binder_.context, "create_sort_key", std::move(arguments)), std::move(earlier)),
        Constant(duck::Value(LogicalType::BLOB)));
  }

  // Equal rows take the place of the last of them. DISTINCT ON keeps the first that it may.
  ExpressionPtr OfDistinct(duck::LogicalDistinct& op) {
    ExpressionPtr order = Of(op.children[0]);
    const bool whole_rows = op.distinct_type == duck::DistinctType::DISTINCT;
    if (whole_rows || !op.order_by) op.order_by = duck::make_uniq<duck::BoundOrderModifier>();
    op.order_by->orders.emplace_back(
        whole_rows ? duck::OrderType::DESCENDING : duck::OrderType::ASCENDING,
        duck::OrderByNullType::NULLS_LAST, order->Copy());
    op.distinct_type = duck::DistinctType::DISTINCT_ON;
    return order;
  }

  // A row's items go by their places, which are unnested beside them. A list that depends on chance
  // can't be computed twice, and goes by its values.
  ExpressionPtr OfUnnest(LogicalOperator& op) {
    const size_t lists = op.expressions.size();
    for (size_t i = 0; i < lists; ++i) {
      ExpressionPtr list = op.expressions[i]->Cast<duck::BoundUnnestExpression>().child->Copy();
      if (list->IsVolatile() || list->return_type.id() != duck::LogicalTypeId::LIST) continue;
      auto places = duck::make_uniq<duck::BoundUnnestExpression>(LogicalType::BIGINT);
      places->child = Call(binder_.context, "range", Call(binder_.context, "len", std::move(list)));
      op.expressions.push_back(std::move(places));
    }
    Expressions values = ColumnsOf(op);
    const bool has_places = op.expressions.size() == 2 * lists;
    values.erase(values.begin(),
                 values.end() - static_cast<ptrdiff_t>(has_places ? lists : op.expressions.size()));
    return Joined(Of(op.children[0]), Key(std::move(values)));
  }

  // For an input whose columns count by position. Returns the type of the one that it adds.
  LogicalType AppendOrder(Plan& place, const std::function<ExpressionPtr(ExpressionPtr)>& wrap) {
    Expressions columns = ColumnsOf(*place);
    columns.push_back(wrap(Of(place)));
    LogicalType type = columns.back()->return_type;
    auto projection =
        duck::make_uniq<duck::LogicalProjection>(binder_.GenerateTableIndex(), std::move(columns));
    projection->AddChild(std::move(place));
    place = std::move(projection);
    return type;
  }

  ExpressionPtr OfUnion(duck::LogicalSetOperation& op) {
    if (!op.setop_all) return ByValues(op);
    for (int part = 0; std::cmp_less(part, op.children.size()); ++part) {
      AppendOrder(op.children[part], [&](ExpressionPtr order) {
        return Joined(Constant(duck::Value::INTEGER(part)), std::move(order));
      });
    }
    return Column(LogicalType::BLOB, op.table_index, op.column_count++);
  }

  // All references to a CTE share one column, or a chain of CTEs would double the work at each.
  ExpressionPtr OfReference(duck::LogicalCTERef& reference) {
    if (const auto known = order_columns_.find(reference.cte_index); known != order_columns_.end())
      return std::move(ColumnsOf(reference)[known->second]);
    duck::LogicalCTE* cte = nullptr;
    ForEachOperator(root_, [&](LogicalOperator& op) {
      if (op.type != Type::LOGICAL_MATERIALIZED_CTE) return;
      auto& candidate = op.Cast<duck::LogicalMaterializedCTE>();
      if (candidate.table_index == reference.cte_index) cte = &candidate;
    });
    if (cte == nullptr) return ByValues(reference);  // It is recursive.
    const LogicalType type = AppendOrder(cte->children[0], std::identity());
    order_columns_[reference.cte_index] = reference.chunk_types.size();
    ++cte->column_count;
    ForEachOperator(root_, [&](LogicalOperator& op) {
      if (op.type != Type::LOGICAL_CTE_REF) return;
      auto& use = op.Cast<duck::LogicalCTERef>();
      if (use.cte_index != reference.cte_index) return;
      use.chunk_types.push_back(type);
      use.bound_columns.emplace_back("order");
    });
    return std::move(ColumnsOf(reference).back());
  }

  ExpressionPtr OfGroups(duck::LogicalAggregate& op) const {
    Expressions columns = ColumnsOf(op);
    // With ROLLUP and the like, two groups may have the same keys.
    if (op.grouping_sets.size() <= 1) columns.resize(op.groups.size());
    return Key(std::move(columns));
  }

  ExpressionPtr OfPairs(LogicalOperator& op) {
    ExpressionPtr left = Of(op.children[0]);
    return Joined(std::move(left), Of(op.children[1]));
  }

  ExpressionPtr OfJoin(duck::LogicalJoin& join) {
    switch (join.join_type) {
      case JoinType::SEMI:
      case JoinType::ANTI:
      case JoinType::MARK:
      case JoinType::SINGLE:
        return Of(join.children[0]);
      case JoinType::RIGHT_SEMI:
      case JoinType::RIGHT_ANTI:
        return Of(join.children[1]);
      case JoinType::INNER:
      case JoinType::LEFT:
        return join.type == Type::LOGICAL_ASOF_JOIN ? Of(join.children[0]) : OfPairs(join);
      default:
        return OfPairs(join);
    }
  }

  duck::Binder& binder_;
  LogicalOperator& root_;
  std::map<idx_t, size_t> order_columns_;  // By CTE.
};

}  // namespace

Expressions ColumnsOf(LogicalOperator& op) {
  op.ResolveOperatorTypes();
  Expressions columns;
  for (const duck::ColumnBinding& binding : op.GetColumnBindings()) {
    columns.push_back(Column(op.types[columns.size()], binding.table_index, binding.column_index));
  }
  return columns;
}

ExpressionPtr RowNumbersOf(duck::LogicalGet& scan) {
  const auto& columns = scan.GetColumnIds();
  const idx_t index =
      std::ranges::find(columns, kRowNumberColumn, &duck::ColumnIndex::GetPrimaryIndex) -
      columns.begin();
  if (index == columns.size()) scan.AddColumnId(kRowNumberColumn);
  return Column(LogicalType::BIGINT, scan.table_index, index);
}

duck::BoundOrderByNode Ascending(ExpressionPtr key) {
  return {duck::OrderType::ASCENDING, duck::OrderByNullType::NULLS_LAST, std::move(key)};
}

ExpressionPtr OrderOfRows(duck::Binder& binder, LogicalOperator& root, Plan& place) {
  return Orderer(binder, root).Of(place);
}

ExpressionPtr AscendingKey(duck::ClientContext& context, Expressions values) {
  Expressions arguments;
  for (ExpressionPtr& value : values) {
    arguments.push_back(std::move(value));
    arguments.push_back(Constant(duck::Value(kAscending)));
  }
  // The engine gives a short key as a BIGINT, unless one of its parts has no fixed size.
  arguments.push_back(Constant(duck::Value("")));
  arguments.push_back(Constant(duck::Value(kAscending)));
  return Call(context, "create_sort_key", std::move(arguments));
}

}  // namespace lacuna::query
