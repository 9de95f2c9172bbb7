#include "query/types/column_tracer.h"

#include <utility>

#include "duckdb/planner/expression/list.hpp"
#include "duckdb/planner/expression_iterator.hpp"
#include "duckdb/planner/operator/list.hpp"

namespace lacuna::query {

using Type = duck::LogicalOperatorType;

std::vector<bool> ColumnTracer::Visit(duck::LogicalOperator& step) {
  const std::vector<bool> outer = outer_;
  std::vector<std::vector<bool>> inputs;
  for (auto& child : step.children) {
    inputs.push_back(Visit(*child));
    if (inputs.size() > 1) continue;
    if (step.type == Type::LOGICAL_MATERIALIZED_CTE)
      ctes_[step.Cast<duck::LogicalMaterializedCTE>().table_index] = inputs[0];
    if (step.type == Type::LOGICAL_DELIM_JOIN)
      outer_ = MarksOf(step.Cast<duck::LogicalComparisonJoin>().duplicate_eliminated_columns);
  }
  outer_ = outer;
  Note(step, inputs);
  // Each round of a recursion reads the one before, so marks spread until no column gains one.
  if (step.type == Type::LOGICAL_RECURSIVE_CTE) {
    std::vector<bool> marks;
    for (const duck::ColumnBinding& column : step.GetColumnBindings())
      marks.push_back(marked_.contains(column));
    std::vector<bool>& known = ctes_[step.Cast<duck::LogicalRecursiveCTE>().table_index];
    if (std::exchange(known, marks) != marks) return Visit(step);
  }
  std::vector<bool> columns;
  for (const duck::ColumnBinding& column : step.GetColumnBindings())
    columns.push_back(marked_.contains(column));
  return columns;
}

std::vector<const duck::Expression*> ColumnTracer::SourcesOf(const duck::Expression& expression) {
  std::vector<const duck::Expression*> parts;
  const auto add = [&](const duck::Expression& part) { parts.push_back(&part); };
  if (expression.GetExpressionClass() == duck::ExpressionClass::BOUND_WINDOW) {
    const auto& window = expression.Cast<duck::BoundWindowExpression>();
    for (const auto& part : window.children) add(*part);
    if (window.default_expr) add(*window.default_expr);
  } else if (expression.GetExpressionClass() == duck::ExpressionClass::BOUND_AGGREGATE) {
    for (const auto& part : expression.Cast<duck::BoundAggregateExpression>().children) add(*part);
  } else {
    duck::ExpressionIterator::EnumerateChildren(expression, add);
  }
  return parts;
}

bool ColumnTracer::IsMarkedColumn(const duck::Expression& reference) const {
  return marked_.contains(reference.Cast<duck::BoundColumnRefExpression>().binding);
}

void ColumnTracer::Note(duck::LogicalOperator& step, const std::vector<std::vector<bool>>& inputs) {
  const auto note = [&](const std::vector<bool>& own) { Note(step.GetTableIndex().at(0), own); };
  switch (step.type) {
    case Type::LOGICAL_PROJECTION:
    case Type::LOGICAL_WINDOW:
    case Type::LOGICAL_UNNEST:
      return note(MarksOf(step.expressions));
    case Type::LOGICAL_AGGREGATE_AND_GROUP_BY: {
      const auto& aggregate = step.Cast<duck::LogicalAggregate>();
      Note(aggregate.group_index, MarksOf(aggregate.groups));
      return Note(aggregate.aggregate_index, MarksOf(step.expressions));
    }
    case Type::LOGICAL_EXPRESSION_GET:
      for (const auto& row : step.Cast<duck::LogicalExpressionGet>().expressions)
        note(MarksOf(row));
      return;
    case Type::LOGICAL_GET: {
      const auto& get = step.Cast<duck::LogicalGet>();
      if (get.function.name != "unnest") {
        std::vector<bool> marks;
        for (const duck::ColumnIndex& column : get.GetColumnIds())
          marks.push_back(IsMarkedInTable(get, column.GetPrimaryIndex()));
        return note(marks);
      }
      if (!inputs.empty()) return note({inputs[0].at(0)});
      return note({MayHaveLostMark(get.returned_types.at(0))});
    }
    case Type::LOGICAL_CTE_REF:
      return note(ctes_[step.Cast<duck::LogicalCTERef>().cte_index]);
    case Type::LOGICAL_DELIM_GET:
      return note(outer_);
    case Type::LOGICAL_UNION:
    case Type::LOGICAL_EXCEPT:
    case Type::LOGICAL_INTERSECT:
    case Type::LOGICAL_RECURSIVE_CTE:
      for (const std::vector<bool>& input : inputs) note(input);
      return;
    default:
      return;
  }
}

void ColumnTracer::Note(duck::idx_t table, const std::vector<bool>& columns) {
  for (duck::idx_t i = 0; i < columns.size(); ++i) {
    if (columns[i]) marked_.emplace(table, i);
  }
}

std::vector<bool> ColumnTracer::MarksOf(
    const duck::vector<duck::unique_ptr<duck::Expression>>& values) const {
  std::vector<bool> marks;
  for (const auto& value : values) marks.push_back(IsMarked(*value));
  return marks;
}

}  // namespace lacuna::query
