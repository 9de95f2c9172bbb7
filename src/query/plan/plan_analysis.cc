#include "query/plan/plan_analysis.h"

#include <utility>

#include "duckdb/planner/expression/bound_columnref_expression.hpp"
#include "duckdb/planner/expression/bound_window_expression.hpp"
#include "duckdb/planner/operator/list.hpp"
#include "query/plan/asof_join.h"
#include "query/plan/asof_limit.h"
#include "query/plan/asof_streaming.h"
#include "query/plan/goals.h"
#include "query/plan/indexed_asof.h"
#include "query/plan/joins.h"
#include "query/plan/lineage.h"
#include "query/plan/side_filter.h"
#include "query/plan/window_join.h"
#include "query/scan/table_scan.h"

namespace lacuna::query {
namespace {

using duck::LogicalOperator;
using Type = duck::LogicalOperatorType;
using Lineages = std::vector<Lineage>;

Lineages Union(duck::LogicalSetOperation& op, std::vector<Lineages>& inputs) {
  Lineages all;
  for (size_t i = 0; i < inputs.size() && op.setop_all; ++i) {
    const auto columns = op.children[i]->GetColumnBindings();
    for (Lineage& lineage : inputs[i]) {
      for (size_t c = 0; c < columns.size(); ++c) lineage.Alias({op.table_index, c}, columns[c]);
      lineage.plan().in_union = true;
      lineage.unions.push_back(&op);
      all.push_back(std::move(lineage));
    }
  }
  return all;
}

void Filter(const duck::Expression& expression, Lineage& lineage) {
  if (ExpressionPtr condition = lineage.Translate(expression)) {
    lineage.plan().conditions.emplace_back(condition.release());
  } else {
    lineage.exact = false;
    AddSideFilter(expression, lineage);
  }
}

// With ROLLUP and the like, a row also counts in groups that lack its key.
bool Group(const duck::LogicalAggregate& op, Lineage& lineage) {
  if (op.groups.empty() || op.grouping_sets.size() > 1) return false;
  for (size_t i = 0; i < op.groups.size(); ++i) {
    lineage.Define({op.group_index, i}, lineage.Translate(*op.groups[i]));
  }
  lineage.grouped = true;
  return true;
}

duck::column_binding_set_t ColumnsAmong(const duck::vector<ExpressionPtr>& keys) {
  duck::column_binding_set_t columns;
  for (const ExpressionPtr& key : keys) {
    if (key->GetExpressionClass() != duck::ExpressionClass::BOUND_COLUMN_REF) continue;
    columns.insert(key->Cast<duck::BoundColumnRefExpression>().binding);
  }
  return columns;
}

// A row affects only the rows that share its value in a column that every window partitions by.
void Window(const LogicalOperator& op, Lineage& lineage) {
  for (const ExpressionPtr& window : op.expressions) {
    lineage.KeepOnly(ColumnsAmong(window->Cast<duck::BoundWindowExpression>().partitions));
  }
}

class Analyzer {
 public:
  explicit Analyzer(duck::Binder& binder) : binder_(binder), context_(binder.context) {}

  // Returns the scans whose rows stream out of the operator.
  Lineages Visit(duck::unique_ptr<LogicalOperator>& place) {
    LogicalOperator& op = *place;
    if (PlanOf(op) != nullptr) return {Lineage(op.Cast<duck::LogicalGet>())};
    const int repeats = op.type == Type::LOGICAL_RECURSIVE_CTE ? 1 : 0;
    std::vector<Lineages> inputs;
    repeating_ += repeats;
    for (auto& child : op.children) inputs.push_back(Visit(child));
    repeating_ -= repeats;
    if (inputs.empty()) return {};
    if (op.type == Type::LOGICAL_UNION) return Union(op.Cast<duck::LogicalSetOperation>(), inputs);
    if (op.type == Type::LOGICAL_ASOF_JOIN) {
      auto& join = op.Cast<duck::LogicalComparisonJoin>();
      const ExpressionPtr limit = TakeAsofLimit(join);
      if (repeating_ == 0 && !PlanToStream(context_, join, inputs[0], inputs[1]))
        RunLeftSideFirst(binder_, place, inputs[1], limit.get());
    }
    if (repeating_ == 0 && RunWindowsFirst(binder_, place, inputs.back())) return {};
    if (op.type == Type::LOGICAL_TOP_N) HideLastKeyFromScans(op.Cast<duck::LogicalTopN>());
    Lineages passed;
    for (Lineage& lineage : inputs[0]) {
      if (Pass(op, lineage)) passed.push_back(std::move(lineage));
    }
    if (op.type == Type::LOGICAL_TOP_N) PlanTurns(inputs[0]);
    return passed;
  }

 private:
  // Takes note of what `op` does with rows of its first input. Returns whether they stream out.
  bool Pass(LogicalOperator& op, Lineage& lineage) {
    switch (op.type) {
      case Type::LOGICAL_PROJECTION:
        for (size_t i = 0; i < op.expressions.size(); ++i) {
          lineage.Define({op.Cast<duck::LogicalProjection>().table_index, i},
                         lineage.TranslateWithSides(*op.expressions[i]));
        }
        return true;
      case Type::LOGICAL_FILTER:
        for (const auto& expression : op.expressions) Filter(*expression, lineage);
        return true;
      case Type::LOGICAL_UNNEST:
        lineage.exact = false;
        return true;
      case Type::LOGICAL_CROSS_PRODUCT:
      case Type::LOGICAL_ANY_JOIN:
      case Type::LOGICAL_COMPARISON_JOIN:
        return PassJoin(context_, op, lineage, repeating_ == 0);
      case Type::LOGICAL_ASOF_JOIN:
        lineage.exact = false;
        return IsLookedInto(*op.children[1]);
      case Type::LOGICAL_LIMIT:
        if (!lineage.grouped) PlanLimit(op.Cast<duck::LogicalLimit>(), lineage);
        return false;
      case Type::LOGICAL_TOP_N:
        if (!lineage.grouped) PlanTopN(context_, op.Cast<duck::LogicalTopN>(), lineage);
        return false;
      case Type::LOGICAL_AGGREGATE_AND_GROUP_BY:
        return Aggregate(op.Cast<duck::LogicalAggregate>(), lineage);
      case Type::LOGICAL_DISTINCT:
        lineage.KeepOnly(ColumnsAmong(op.Cast<duck::LogicalDistinct>().distinct_targets));
        return true;
      case Type::LOGICAL_WINDOW:
        Window(op, lineage);
        return true;
      case Type::LOGICAL_ORDER_BY:
        lineage.grouped = true;
        return true;
      default:
        return false;
    }
  }

  bool Aggregate(duck::LogicalAggregate& op, Lineage& lineage) {
    if (!lineage.grouped) {
      lineage.plan().any_order = repeating_ == 0 && IgnoresOrder(op);
      PlanAggregate(context_, op, lineage);
    }
    return Group(op, lineage);
  }

  duck::Binder& binder_;
  duck::ClientContext& context_;
  int repeating_ = 0;  // how many recursive CTEs we are inside
};

// Also makes each wait for its watchers.
void ListScans(duck::unique_ptr<LogicalOperator>& place, std::vector<duck::LogicalGet*>& scans) {
  for (auto& child : place->children) ListScans(child, scans);
  const ScanPlan* plan = PlanOf(*place);
  if (plan == nullptr) return;
  scans.push_back(&place->Cast<duck::LogicalGet>());
  if (!plan->watchers.empty()) Await(place, plan->watchers);
}

}  // namespace

std::vector<duck::LogicalGet*> AnalyzePlan(duck::Binder& binder,
                                           duck::unique_ptr<LogicalOperator>& plan) {
  FindWindowJoins(binder, plan);
  Analyzer(binder).Visit(plan);
  IndexWindowJoins(binder, plan);
  IndexAsofJoins(binder.context, plan);
  std::vector<duck::LogicalGet*> scans;
  ListScans(plan, scans);
  return scans;
}

}  // namespace lacuna::query
