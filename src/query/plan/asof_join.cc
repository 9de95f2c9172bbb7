#include "query/plan/asof_join.h"

#include <memory>
#include <utility>

#include "duckdb/planner/operator/logical_comparison_join.hpp"
#include "duckdb/planner/operator/logical_cteref.hpp"
#include "duckdb/planner/operator/logical_materialized_cte.hpp"
#include "query/plan/asof_limit.h"
#include "query/plan/join_conditions.h"
#include "query/scan/asof_keys.h"
#include "query/types/bound_values.h"

namespace lacuna::query {
namespace {

using duck::ExpressionType;
using duck::JoinType;
using duck::LogicalOperator;

constexpr auto kMaterialized = duck::CTEMaterialize::CTE_MATERIALIZE_ALWAYS;

// Reads a CTE in the place of the operator that now fills it, under the same column names.
class StandIn : public duck::LogicalCTERef {
 public:
  StandIn(duck::idx_t own_index, duck::idx_t cte, LogicalOperator& original)
      : LogicalCTERef(own_index, cte, original.types, {}, kMaterialized),
        columns_(original.GetColumnBindings()) {
    if (original.has_estimated_cardinality) SetEstimatedCardinality(original.estimated_cardinality);
  }

  duck::vector<duck::ColumnBinding> GetColumnBindings() override { return columns_; }

 private:
  duck::vector<duck::ColumnBinding> columns_;
};

// Values of these types are equal exactly when their sort keys are.
bool IsPlainKey(const duck::LogicalType& type) {
  return IsOrdered(type) || type.id() == duck::LogicalTypeId::UUID;
}

// Returns whether the left side is now watched.
bool WatchLeftSide(duck::ClientContext& context, duck::LogicalComparisonJoin& join,
                   const Lineage& right, const duck::Expression* limit) {
  std::vector<KeyComparison> keys;
  KeyComparison time;
  duck::vector<ExpressionPtr> left_values;
  ExpressionPtr left_time;
  bool finds_starts = right.exact && !right.grouped;
  for (const duck::JoinCondition& condition : join.conditions) {
    const ExpressionType comparison = duck::FlipComparisonExpression(condition.comparison);
    if (condition.left->IsVolatile() || comparison == ExpressionType::COMPARE_NOTEQUAL ||
        comparison == ExpressionType::COMPARE_DISTINCT_FROM) {
      return false;
    }
    if (!IsEquality(condition)) {
      time = {right.Bounded(context, *condition.right), comparison};
      left_time = condition.left->Copy();
    } else if (auto key = right.Translate(*condition.right); key && IsPlainKey(key->return_type)) {
      keys.push_back({Condition(key.release()), comparison});
      left_values.push_back(condition.left->Copy());
    } else {
      finds_starts = false;
    }
  }
  if (!time.scanned) return false;
  // Its condition comes first, and so ends the search for each key's start.
  if (limit != nullptr) PruneByAsofLimit(join.children[0], *left_time, *limit, time, right.plan());
  left_values.push_back(std::move(left_time));
  auto watcher = std::make_shared<AsofKeys>(std::move(keys), std::move(time), finds_starts);
  Watch(join.children[0], std::move(left_values), watcher);
  right.plan().watchers.push_back(watcher);
  right.plan().late_conditions.emplace_back(std::bind_front(&AsofKeys::ToCondition, watcher));
  return true;
}

}  // namespace

void RunLeftSideFirst(duck::Binder& binder, duck::unique_ptr<LogicalOperator>& place,
                      std::span<const Lineage> right_scans, const duck::Expression* limit) {
  auto& join = place->Cast<duck::LogicalComparisonJoin>();
  // Other kinds also give the right rows that have no match.
  if (join.join_type != JoinType::INNER && join.join_type != JoinType::LEFT &&
      join.join_type != JoinType::SEMI && join.join_type != JoinType::ANTI) {
    return;
  }
  bool watched = false;
  for (const Lineage& right : right_scans)
    watched |= WatchLeftSide(binder.context, join, right, limit);
  if (watched) PutLeftSideInCte(binder, place);
}

void PutLeftSideInCte(duck::Binder& binder, duck::unique_ptr<LogicalOperator>& place) {
  LogicalOperator& join = *place;
  duck::unique_ptr<LogicalOperator> left = std::move(join.children[0]);
  left->ResolveOperatorTypes();
  const duck::idx_t cte = binder.GenerateTableIndex();
  join.children[0] = duck::make_uniq<StandIn>(binder.GenerateTableIndex(), cte, *left);
  const duck::idx_t rows = join.EstimateCardinality(binder.context);
  const size_t columns = left->types.size();
  place = duck::make_uniq<duck::LogicalMaterializedCTE>("asof_left", cte, columns, std::move(left),
                                                        std::move(place), kMaterialized);
  place->SetEstimatedCardinality(rows);
}

}  // namespace lacuna::query
