#include "query/plan/shared_time_keys.h"

#include <algorithm>
#include <optional>
#include <vector>

#include "duckdb/planner/expression/bound_columnref_expression.hpp"
#include "duckdb/planner/operator/logical_comparison_join.hpp"
#include "duckdb/planner/operator/logical_get.hpp"
#include "query/scan/table_scan.h"
#include "query/types/cast_variants.h"
#include "query/types/file_types.h"
#include "query/types/time/digits.h"

namespace lacuna::query {
namespace {

using duck::BoundCastExpression;
using duck::LogicalOperatorType;

// Whether `time` is a column of a table under `step`, whose bounds lie outside nanoseconds' years.
bool HasFarBounds(const duck::LogicalOperator& step, const duck::Expression& time) {
  if (time.GetExpressionClass() != duck::ExpressionClass::BOUND_COLUMN_REF) return false;
  const duck::ColumnBinding& column = time.Cast<duck::BoundColumnRefExpression>().binding;
  if (step.type == LogicalOperatorType::LOGICAL_PROJECTION &&
      step.GetTableIndex()[0] == column.table_index) {
    return HasFarBounds(*step.children[0], *step.expressions[column.column_index]);
  }
  if (step.type != LogicalOperatorType::LOGICAL_GET) {
    return std::ranges::any_of(step.children,
                               [&](const auto& input) { return HasFarBounds(*input, time); });
  }
  const auto& scan = step.Cast<duck::LogicalGet>();
  if (scan.table_index != column.table_index || scan.function.name != kScanFunction) return false;
  const Table& table = TableOf(scan);
  const size_t place = scan.GetColumnIds()[column.column_index].GetPrimaryIndex();
  if (place >= table.types.size()) return false;
  const format::Bounds bounds = table.root->tree.summary.BoundsOf(table.root->columns[place]);
  // The bounds of a date count days, and those of a timestamp nanoseconds.
  const int64_t unit = table.types[place] == duck::LogicalType::DATE ? kDayNanos : 1;
  const auto is_far = [&](const std::optional<format::Value>& bound) {
    const auto* count = bound ? std::get_if<format::Int128>(&*bound) : nullptr;
    return count != nullptr && !FitsNanos(*count * unit);
  };
  return is_far(bounds.min) || is_far(bounds.max);
}

// The casts to timestamps of nanoseconds that are a side of one of the join's inequalities.
std::vector<BoundCastExpression*> TimeKeysOf(duck::LogicalComparisonJoin& join) {
  std::vector<BoundCastExpression*> keys;
  for (duck::JoinCondition& condition : join.conditions) {
    for (duck::Expression* side : {condition.left.get(), condition.right.get()}) {
      if (side->GetExpressionClass() == duck::ExpressionClass::BOUND_CAST &&
          IsNanos(side->return_type) && side->return_type != DurationType() &&
          VariantOf(*side) != CastVariant::kEqualToNone) {
        keys.push_back(&side->Cast<BoundCastExpression>());
      }
    }
  }
  return keys;
}

}  // namespace

void ShareTimeKeysOfAsofJoins(duck::ClientContext& context, duck::LogicalOperator& plan) {
  for (auto& input : plan.children) ShareTimeKeysOfAsofJoins(context, *input);
  if (plan.type != LogicalOperatorType::LOGICAL_ASOF_JOIN) return;
  for (BoundCastExpression* key : TimeKeysOf(plan.Cast<duck::LogicalComparisonJoin>()))
    SetVariant(context, *key, CastVariant::kPlain);
}

void ShareTimeKeysOfBands(duck::ClientContext& context, duck::LogicalOperator& plan) {
  for (auto& input : plan.children) ShareTimeKeysOfBands(context, *input);
  auto* join = dynamic_cast<duck::LogicalComparisonJoin*>(&plan);
  if (join == nullptr) return;
  const std::vector<BoundCastExpression*> keys = TimeKeysOf(*join);
  for (BoundCastExpression* key : keys) {
    for (BoundCastExpression* other : keys) {
      if (VariantOf(*key) == VariantOf(*other) || !key->child->Equals(*other->child) ||
          HasFarBounds(plan, *key->child)) {
        continue;
      }
      SetVariant(context, *key, CastVariant::kPlain);
      SetVariant(context, *other, CastVariant::kPlain);
    }
  }
}

}  // namespace lacuna::query
