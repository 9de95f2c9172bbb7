#include "query/plan/plain_ctes.h"

#include <algorithm>

#include "duckdb/planner/operator/logical_cteref.hpp"
#include "duckdb/planner/operator/logical_materialized_cte.hpp"
#include "query/scan/table_scan.h"

namespace lacuna::query {
namespace {

using duck::LogicalOperator;
using Type = duck::LogicalOperatorType;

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
