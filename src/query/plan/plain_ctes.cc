#include "query/plan/plain_ctes.h"

#include <algorithm>

#include "duckdb/planner/expression/bound_aggregate_expression.hpp"
#include "duckdb/planner/expression/bound_columnref_expression.hpp"
#include "duckdb/planner/expression_iterator.hpp"
#include "duckdb/planner/operator/logical_aggregate.hpp"
#include "duckdb/planner/operator/logical_cteref.hpp"
#include "duckdb/planner/operator/logical_materialized_cte.hpp"
#include "query/scan/table_scan.h"

namespace lacuna::query {
namespace {

using duck::LogicalOperator;
using Type = duck::LogicalOperatorType;

// A materialized CTE reads all its columns, though `SELECT *` may have named some only in passing.
constexpr size_t kSharedColumnsMax = 8;

LogicalOperator& BelowProjections(LogicalOperator& op) {
  return op.type == Type::LOGICAL_PROJECTION ? BelowProjections(*op.children[0]) : op;
}

// What a query asks of one CTE.
class Uses {
 public:
  explicit Uses(duck::LogicalMaterializedCTE& cte) : cte_(cte) { Visit(*cte.children[1], false); }

  // Whether the uses, each on its own, would fetch all that the CTE has anyway.
  bool NeedAll() const {
    std::set<duck::idx_t> used;
    for (const duck::ColumnBinding& column : named_) {
      if (references_.contains(column.table_index)) used.insert(column.column_index);
    }
    const LogicalOperator& top = *cte_.children[0];
    for (size_t i = 0; top.type == Type::LOGICAL_PROJECTION && i < top.expressions.size(); ++i) {
      if (top.expressions[i]->IsFoldable()) used.insert(i);
    }
    return references_.size() > 1 && reads_every_row_ &&
           used.size() == cte_.children[0]->GetColumnBindings().size() &&
           used.size() <= kSharedColumnsMax;
  }

 private:
  bool IsReference(const LogicalOperator& op) const {
    return op.type == Type::LOGICAL_CTE_REF &&
           op.Cast<duck::LogicalCTERef>().cte_index == cte_.table_index;
  }

  // `narrowed` says that a filter or a join above may want only some groups.
  void Visit(LogicalOperator& op, bool narrowed) {
    static const std::set<std::string> kOfEveryRow = {"sum",   "avg",    "mean",
                                                      "count", "stddev", "median"};
    if (IsReference(op)) references_.insert(op.Cast<duck::LogicalCTERef>().table_index);
    duck::LogicalOperatorVisitor::EnumerateExpressions(op, [&](ExpressionPtr* expression) {
      duck::ExpressionIterator::VisitExpression<duck::BoundColumnRefExpression>(
          **expression, [&](const auto& column) { named_.push_back(column.binding); });
    });
    if (op.type == Type::LOGICAL_AGGREGATE_AND_GROUP_BY &&
        IsReference(BelowProjections(*op.children[0]))) {
      reads_every_row_ |=
          op.Cast<duck::LogicalAggregate>().groups.empty()
              ? std::ranges::any_of(
                    op.expressions,
                    [](const ExpressionPtr& one) {
                      return kOfEveryRow.contains(
                          one->Cast<duck::BoundAggregateExpression>().function.name);
                    })
              : !narrowed;
    }
    narrowed |= op.type != Type::LOGICAL_PROJECTION && op.type != Type::LOGICAL_UNION &&
                op.type != Type::LOGICAL_ORDER_BY;
    for (auto& child : op.children) Visit(*child, narrowed);
  }

  const duck::LogicalMaterializedCTE& cte_;
  std::set<duck::idx_t> references_;
  std::vector<duck::ColumnBinding> named_;
  bool reads_every_row_ = false;
};

bool IsWorthSharing(duck::LogicalMaterializedCTE& cte) {
  return BelowProjections(*cte.children[0]).type == Type::LOGICAL_FILTER && Uses(cte).NeedAll();
}

void InlinePlainCtes(LogicalOperator& op, std::set<duck::idx_t>& plain_ctes) {
  if (op.type == Type::LOGICAL_MATERIALIZED_CTE) {
    auto& cte = op.Cast<duck::LogicalMaterializedCTE>();
    const bool is_open = cte.materialize == duck::CTEMaterialize::CTE_MATERIALIZE_DEFAULT;
    if (is_open && IsWorthSharing(cte)) {
      // Under a LIMIT, the engine would run it for each use.
      cte.materialize = duck::CTEMaterialize::CTE_MATERIALIZE_ALWAYS;
    } else if (is_open && IsPlainScan(*cte.children[0], plain_ctes)) {
      cte.materialize = duck::CTEMaterialize::CTE_MATERIALIZE_NEVER;
      plain_ctes.insert(cte.table_index);
    }
  }
  for (auto& child : op.children) InlinePlainCtes(*child, plain_ctes);
}

}  // namespace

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

void InlinePlainCtes(LogicalOperator& plan) {
  std::set<duck::idx_t> plain_ctes;
  InlinePlainCtes(plan, plain_ctes);
}

}  // namespace lacuna::query
