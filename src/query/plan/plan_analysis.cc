#include "query/plan/plan_analysis.h"

#include <algorithm>
#include <set>
#include <utility>

#include "duckdb/function/aggregate/distributive_function_utils.hpp"
#include "duckdb/function/create_sort_key.hpp"
#include "duckdb/function/function_binder.hpp"
#include "duckdb/planner/expression/bound_aggregate_expression.hpp"
#include "duckdb/planner/expression/bound_function_expression.hpp"
#include "duckdb/planner/expression/bound_operator_expression.hpp"
#include "duckdb/planner/operator/list.hpp"
#include "query/plan/lineage.h"
#include "query/scan/table_scan.h"
#include "query/types/bound_values.h"
#include "query/types/expressions.h"

namespace lacuna::query {
namespace {

using duck::ExpressionType;
using duck::JoinType;
using duck::LogicalOperator;
using Type = duck::LogicalOperatorType;
using Lineages = std::vector<Lineage>;

// Beyond these a limit is planned as a whole scan: a probe keeps its rows' keys, and the footers of
// their row groups, in memory.
constexpr uint64_t kRankedRowsMax = 1'000'000;
constexpr uint64_t kLimitedRowGroupsMax = 4096;
// Each goal of a filtered scan may have to look at every row group again.
constexpr size_t kFilteredGoalsMax = 2;

Condition Share(ExpressionPtr expression) { return Condition(expression.release()); }

bool IsSmallLimit(const Lineage& lineage, uint64_t rows) {
  const format::Summary& table = TableOf(lineage.scan()).root->tree.summary;
  return rows > 0 && table.row_groups > 0 &&
         rows / (1 + (table.rows / table.row_groups)) <= kLimitedRowGroupsMax;
}

bool IsFiltered(const Lineage& lineage) {
  return !lineage.scan().table_filters.filters.empty() || !lineage.plan().conditions.empty();
}

bool ChoosesRows(const LogicalOperator& op) {
  if (op.type == Type::LOGICAL_LIMIT || op.type == Type::LOGICAL_TOP_N) return true;
  if (op.type == Type::LOGICAL_DISTINCT &&
      op.Cast<duck::LogicalDistinct>().distinct_type == duck::DistinctType::DISTINCT_ON) {
    return true;
  }
  return std::ranges::any_of(op.children, [](const auto& child) { return ChoosesRows(*child); });
}

bool IgnoresOrder(const duck::BoundAggregateExpression& aggregate) {
  // The order changes how floating-point sums round, but so does the number of threads.
  static const std::set<std::string> kRounding = {
      "sum", "avg", "mean", "stddev", "stddev_samp", "stddev_pop", "var_samp", "var_pop", "corr"};
  return aggregate.function.order_dependent == duck::AggregateOrderDependent::NOT_ORDER_DEPENDENT ||
         kRounding.contains(aggregate.function.name);
}

bool IsCountStar(const ExpressionPtr& expression) {
  const auto& aggregate = expression->Cast<duck::BoundAggregateExpression>();
  return aggregate.function.name == "count_star" && !aggregate.filter;
}

// `plain_ctes` has the indexes of the CTEs that have been found to be plain.
bool IsPlainScan(LogicalOperator& op, const std::set<duck::idx_t>& plain_ctes) {
  if (op.type == Type::LOGICAL_CTE_REF) {
    return plain_ctes.contains(op.Cast<duck::LogicalCTERef>().cte_index);
  }
  if (op.type != Type::LOGICAL_PROJECTION && op.type != Type::LOGICAL_FILTER) {
    return PlanOf(op) != nullptr;
  }
  return std::ranges::none_of(op.expressions, [](const auto& one) { return one->IsVolatile(); }) &&
         IsPlainScan(*op.children[0], plain_ctes);
}

void InlinePlainCtes(LogicalOperator& op, std::set<duck::idx_t>& plain_ctes) {
  if (op.type == Type::LOGICAL_MATERIALIZED_CTE) {
    auto& cte = op.Cast<duck::LogicalMaterializedCTE>();
    if (cte.materialize == duck::CTEMaterialize::CTE_MATERIALIZE_DEFAULT &&
        IsPlainScan(*cte.children[0], plain_ctes)) {
      cte.materialize = duck::CTEMaterialize::CTE_MATERIALIZE_NEVER;
      plain_ctes.insert(cte.table_index);
    }
  }
  for (auto& child : op.children) InlinePlainCtes(*child, plain_ctes);
}

class Analyzer {
 public:
  explicit Analyzer(duck::ClientContext& context) : context_(context) {}

  // Returns the scans whose rows stream out of `op`.
  Lineages Visit(LogicalOperator& op) {
    if (PlanOf(op) != nullptr) {
      scans.push_back(&op.Cast<duck::LogicalGet>());
      return {Lineage(*scans.back())};
    }
    const int repeats = op.type == Type::LOGICAL_RECURSIVE_CTE ? 1 : 0;
    std::vector<Lineages> inputs;
    repeating_ += repeats;
    for (auto& child : op.children) inputs.push_back(Visit(*child));
    repeating_ -= repeats;
    if (inputs.empty()) return {};
    if (op.type == Type::LOGICAL_UNION) return Union(op.Cast<duck::LogicalSetOperation>(), inputs);
    if (op.type == Type::LOGICAL_COMPARISON_JOIN) {
      KeepFiltersAboveLimits(op.Cast<duck::LogicalComparisonJoin>());
    }
    Lineages passed;
    for (Lineage& lineage : inputs[0]) {
      if (Pass(op, lineage)) passed.push_back(std::move(lineage));
    }
    return passed;
  }

  std::vector<duck::LogicalGet*> scans;

 private:
  // Takes note of what `op` does with rows of its first input. Returns whether they stream out.
  bool Pass(LogicalOperator& op, Lineage& lineage) {
    if (lineage.grouped && (op.type == Type::LOGICAL_LIMIT || op.type == Type::LOGICAL_TOP_N))
      return false;
    switch (op.type) {
      case Type::LOGICAL_PROJECTION:
        for (size_t i = 0; i < op.expressions.size(); ++i) {
          lineage.Define({op.Cast<duck::LogicalProjection>().table_index, i},
                         lineage.Translate(*op.expressions[i]));
        }
        return true;
      case Type::LOGICAL_FILTER:
        for (const auto& expression : op.expressions) Filter(*expression, lineage);
        return true;
      case Type::LOGICAL_CROSS_PRODUCT:
      case Type::LOGICAL_UNNEST:
        lineage.exact = false;
        return true;
      case Type::LOGICAL_COMPARISON_JOIN:
        return Join(op.Cast<duck::LogicalComparisonJoin>(), lineage);
      case Type::LOGICAL_LIMIT:
        Limit(op.Cast<duck::LogicalLimit>(), lineage);
        return false;
      case Type::LOGICAL_TOP_N:
        TopN(op.Cast<duck::LogicalTopN>(), lineage);
        return false;
      case Type::LOGICAL_AGGREGATE_AND_GROUP_BY:
        if (!lineage.grouped) Aggregate(op.Cast<duck::LogicalAggregate>(), lineage);
        return Group(op.Cast<duck::LogicalAggregate>(), lineage);
      default:
        return false;
    }
  }

  static Lineages Union(duck::LogicalSetOperation& op, std::vector<Lineages>& inputs) {
    Lineages all;
    for (size_t i = 0; i < inputs.size() && op.setop_all; ++i) {
      const auto columns = op.children[i]->GetColumnBindings();
      for (Lineage& lineage : inputs[i]) {
        for (size_t c = 0; c < columns.size(); ++c) lineage.Alias({op.table_index, c}, columns[c]);
        all.push_back(std::move(lineage));
      }
    }
    return all;
  }

  static void Filter(const duck::Expression& expression, Lineage& lineage) {
    if (ExpressionPtr condition = lineage.Translate(expression)) {
      lineage.plan().conditions.push_back(Share(std::move(condition)));
    } else {
      lineage.exact = false;
    }
  }

  // DuckDB 1.4.3 pushes a join's key range into scans below a LIMIT, which changes its rows.
  static void KeepFiltersAboveLimits(duck::LogicalComparisonJoin& join) {
    if (join.filter_pushdown && ChoosesRows(*join.children[0])) {
      join.filter_pushdown->probe_info.clear();
    }
  }

  bool Join(duck::LogicalComparisonJoin& join, Lineage& lineage) {
    if (DefineLongInList(join, lineage)) return true;
    lineage.exact = false;
    switch (join.join_type) {
      case JoinType::INNER:
      case JoinType::SEMI:
        WatchKeys(join, lineage);
        return true;
      case JoinType::RIGHT:
      case JoinType::RIGHT_SEMI:
      case JoinType::RIGHT_ANTI:
        WatchKeys(join, lineage);
        return false;
      case JoinType::LEFT:
      case JoinType::ANTI:
      case JoinType::MARK:
        return true;
      default:
        return false;
    }
  }

  // The optimizer turns `x IN (five or more constants)` into a join.
  static bool DefineLongInList(const duck::LogicalComparisonJoin& join, Lineage& lineage) {
    if (join.join_type != JoinType::MARK || join.children[1]->type != Type::LOGICAL_CHUNK_GET) {
      return false;
    }
    const auto& list = join.children[1]->Cast<duck::LogicalColumnDataGet>();
    if (list.table_index != join.mark_index || join.conditions.size() != 1) return false;
    ExpressionPtr value = lineage.Translate(*join.conditions[0].left);
    if (!value || value->return_type.IsNested()) return true;
    duck::vector<duck::Value> items;
    for (const auto& row : list.collection->GetRows()) items.push_back(row.GetValue(0));
    lineage.Define({join.mark_index, 0}, IsIn(std::move(value), items));
    return true;
  }

  // For a join that drops the left rows without a match.
  void WatchKeys(duck::LogicalComparisonJoin& join, const Lineage& lineage) {
    static const std::set<ExpressionType> kOrdering = {
        ExpressionType::COMPARE_EQUAL, ExpressionType::COMPARE_LESSTHAN,
        ExpressionType::COMPARE_LESSTHANOREQUALTO, ExpressionType::COMPARE_GREATERTHAN,
        ExpressionType::COMPARE_GREATERTHANOREQUALTO};
    if (repeating_ > 0 || lineage.grouped) return;
    std::vector<KeyComparison> comparisons;
    duck::vector<ExpressionPtr> keys;
    for (const duck::JoinCondition& condition : join.conditions) {
      if (!kOrdering.contains(condition.comparison) || condition.right->IsVolatile()) continue;
      if (Condition scanned = Bounded(lineage, *condition.left)) {
        comparisons.push_back({std::move(scanned), condition.comparison});
        keys.push_back(condition.right->Copy());
      }
    }
    if (keys.empty()) return;
    lineage.plan().join_keys.emplace_back(std::move(comparisons), std::move(keys),
                                          join.children[1]);
  }

  // The expression over the scan's slots, if bounds can say something about it.
  Condition Bounded(const Lineage& lineage, const duck::Expression& expression) {
    ExpressionPtr translated = lineage.Translate(expression);
    if (!translated || translated->IsFoldable() || !IsOrdered(translated->return_type) ||
        !CompileBounds(context_, *translated)) {
      return nullptr;
    }
    return Share(std::move(translated));
  }

  static void Limit(duck::LogicalLimit& limit, const Lineage& lineage) {
    using duck::LimitNodeType;
    const LimitNodeType offset = limit.offset_val.Type();
    if (limit.limit_val.Type() != LimitNodeType::CONSTANT_VALUE ||
        (offset != LimitNodeType::UNSET && offset != LimitNodeType::CONSTANT_VALUE)) {
      return;
    }
    const uint64_t passed =
        offset == LimitNodeType::UNSET ? 0 : limit.offset_val.GetConstantValue();
    const uint64_t rows = limit.limit_val.GetConstantValue() + passed;
    if (!IsFiltered(lineage) && StreamsOnlyScan(*limit.children[0]) &&
        IsPlainScan(*limit.children[0], {})) {
      lineage.plan().unused_rows = passed;
    }
    if (!IsSmallLimit(lineage, rows - lineage.plan().unused_rows)) return;
    if (lineage.exact) {
      lineage.plan().goals.push_back({.rows = rows});
    } else {
      lineage.plan().on_demand.emplace();
    }
  }

  void TopN(const duck::LogicalTopN& top, const Lineage& lineage) {
    const duck::BoundOrderByNode& order = top.orders[0];
    const uint64_t rows = top.limit + top.offset;
    if (rows > kRankedRowsMax || !IsSmallLimit(lineage, rows)) return;
    const SortKey key = {Bounded(lineage, *order.expression),
                         {order.type == duck::OrderType::DESCENDING,
                          order.null_order == duck::OrderByNullType::NULLS_FIRST}};
    if (!key.value) return;
    if (lineage.exact) {
      lineage.plan().goals.push_back({rows, key, top.orders.size() > 1});
    } else if (top.dynamic_filter) {
      lineage.plan().on_demand = {key, top.dynamic_filter};
    }
  }

  void Aggregate(duck::LogicalAggregate& op, const Lineage& lineage) {
    ScanPlan& plan = lineage.plan();
    plan.any_order = repeating_ == 0 && std::ranges::all_of(op.expressions, [](const auto& one) {
                       return IgnoresOrder(one->template Cast<duck::BoundAggregateExpression>());
                     });
    if (!op.groups.empty() || !lineage.exact) return;
    if (std::ranges::all_of(op.expressions, IsCountStar)) {
      plan.counts_only = PlanOf(*op.children[0]) != nullptr;
      return;
    }
    // Next to a min or max, the count of a whole table is a constant.
    const uint64_t table_rows = TableOf(lineage.scan()).root->tree.summary.rows;
    const bool count_is_known =
        !IsFiltered(lineage) && table_rows > 0 && StreamsOnlyScan(*op.children[0]);
    std::vector<Goal> goals;
    for (const auto& expression : op.expressions) {
      if (count_is_known && IsCountStar(expression)) continue;
      auto goal = ExtremeGoal(expression->Cast<duck::BoundAggregateExpression>(), lineage);
      if (!goal) return;
      goals.push_back(*std::move(goal));
    }
    if (IsFiltered(lineage) && goals.size() > kFilteredGoalsMax) return;
    for (auto& expression : op.expressions) {
      if (!IsCountStar(expression)) continue;
      expression = MaxOf(duck::Value::BIGINT(static_cast<int64_t>(table_rows)));
      goals.push_back({.rows = 1});
    }
    plan.goals = std::move(goals);
  }

  // With ROLLUP and the like, a row also counts in groups that lack its key.
  static bool Group(const duck::LogicalAggregate& op, Lineage& lineage) {
    if (op.groups.empty() || op.grouping_sets.size() > 1) return false;
    for (size_t i = 0; i < op.groups.size(); ++i) {
      lineage.Define({op.group_index, i}, lineage.Translate(*op.groups[i]));
    }
    lineage.grouped = true;
    return true;
  }

  static bool StreamsOnlyScan(LogicalOperator& op) {
    return op.type == Type::LOGICAL_PROJECTION ? StreamsOnlyScan(*op.children[0])
                                               : PlanOf(op) != nullptr;
  }

  ExpressionPtr MaxOf(duck::Value constant) {
    duck::vector<ExpressionPtr> arguments;
    arguments.push_back(Constant(std::move(constant)));
    return duck::FunctionBinder(context_).BindAggregateFunction(duck::MaxFunction::GetFunction(),
                                                                std::move(arguments));
  }

  // The order in which the row with the least or the greatest `key` comes first.
  SortKey ExtremeKey(const duck::Expression& key, bool greatest, const Lineage& lineage) {
    if (key.GetExpressionClass() == duck::ExpressionClass::BOUND_FUNCTION) {
      const auto& call = key.Cast<duck::BoundFunctionExpression>();
      const auto text = call.function.name == "create_sort_key" && call.children.size() == 2
                            ? ConstantValue(context_, *call.children[1])
                            : std::nullopt;
      if (text) {
        const auto order = duck::OrderModifiers::Parse(text->ToString());
        return {Bounded(lineage, *call.children[0]),
                {greatest != (order.order_type == duck::OrderType::DESCENDING),
                 greatest != (order.null_type == duck::OrderByNullType::NULLS_FIRST)}};
      }
    }
    return {Bounded(lineage, key), {.descending = greatest}};
  }

  // For min(key), max(key), arg_min(value, key), arg_max(value, key), and for first, last and
  // any_value with ORDER BY, which the optimizer has made into those.
  std::optional<Goal> ExtremeGoal(const duck::BoundAggregateExpression& aggregate,
                                  const Lineage& lineage) {
    static const std::set<std::string> kWithValue = {"arg_min", "argmin", "min_by", "arg_min_null",
                                                     "arg_max", "argmax", "max_by", "arg_max_null"};
    const std::string& name = aggregate.function.name;
    const size_t arguments = kWithValue.contains(name) ? 2 : name == "min" || name == "max" ? 1 : 0;
    if (arguments == 0 || aggregate.children.size() != arguments || aggregate.filter) return {};
    Goal goal = {
        1, ExtremeKey(*aggregate.children.back(), name.find("max") != std::string::npos, lineage)};
    if (!goal.key->value) return {};
    if (arguments == 1 || name.ends_with("_null")) return goal;
    auto has_value = duck::make_uniq<duck::BoundOperatorExpression>(
        ExpressionType::OPERATOR_IS_NOT_NULL, duck::LogicalType::BOOLEAN);
    has_value->children.push_back(lineage.Translate(*aggregate.children[0]));
    if (!has_value->children[0]) return {};
    goal.only_if = Share(std::move(has_value));
    return goal;
  }

  duck::ClientContext& context_;
  int repeating_ = 0;  // how many recursive CTEs we are inside
};

}  // namespace

void InlinePlainCtes(LogicalOperator& plan) {
  std::set<duck::idx_t> plain_ctes;
  InlinePlainCtes(plan, plain_ctes);
}

std::vector<duck::LogicalGet*> AnalyzePlan(duck::ClientContext& context, LogicalOperator& plan) {
  Analyzer analyzer(context);
  analyzer.Visit(plan);
  return std::move(analyzer.scans);
}

}  // namespace lacuna::query
