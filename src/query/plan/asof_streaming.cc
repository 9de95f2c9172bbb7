#include "query/plan/asof_streaming.h"

#include <algorithm>
#include <utility>

#include "duckdb/planner/operator/logical_set_operation.hpp"
#include "query/order/key_columns.h"
#include "query/plan/hashed_lists.h"
#include "query/plan/indexed_asof.h"
#include "query/plan/memory_steps.h"
#include "query/scan/table_scan.h"

namespace lacuna::query {
namespace {

using duck::LogicalOperator;
using Type = duck::LogicalOperatorType;

// Whether it can be read as repeatable parts, and all its scans pass the test.
bool IsMadeOfScans(LogicalOperator& op, const std::function<bool(const ScanPlan&)>& test) {
  if (const ScanPlan* plan = PlanOf(op))
    return test(*plan) && !op.Cast<duck::LogicalGet>().dynamic_filters;
  if (IsHashedList(op) || CanHashList(op)) return IsMadeOfScans(*op.children[0], test);
  const bool passes =
      op.type == Type::LOGICAL_PROJECTION || op.type == Type::LOGICAL_FILTER ||
      (op.type == Type::LOGICAL_UNION && op.Cast<duck::LogicalSetOperation>().setop_all);
  return passes && std::ranges::none_of(op.expressions, &duck::Expression::IsVolatile) &&
         std::ranges::all_of(op.children, [&](auto& child) { return IsMadeOfScans(*child, test); });
}

}  // namespace

bool PlanToStream(duck::ClientContext& context, duck::LogicalComparisonJoin& join,
                  std::span<const Lineage> /*left_scans*/, std::span<const Lineage> right_scans) {
  const auto is_key = [](const duck::JoinCondition& one) {
    return IsKeyType(one.right->return_type) && !one.right->IsVolatile();
  };
  if (!CanIndex(context, join) || !std::ranges::all_of(join.conditions, is_key) ||
      !IsMadeOfScans(*join.children[1], [](const ScanPlan&) { return true; })) {
    return false;
  }
  if (!HasTakenStep(context, MemoryStep::kStreamAsofJoins)) return false;
  const uint64_t footer_bytes_max = QueryState::Of(context).options().scan_footer_bytes_max;
  std::vector<std::shared_ptr<const Wave>> lists;
  for (const Lineage& right : right_scans) {
    const ScanShape shape = ShapeOf(right.scan());
    TreeWalk walk(context, shape);
    lists.push_back(
        std::make_shared<Wave>(walk.Next({.footer_bytes = footer_bytes_max}).row_groups));
    if (!walk.done()) return false;
  }
  for (size_t i = 0; i < lists.size(); ++i) right_scans[i].plan().looked_into = lists[i];
  HashLongInLists(context, join.children[1]);
  return true;
}

bool IsLookedInto(LogicalOperator& side) {
  return IsMadeOfScans(side, [](const ScanPlan& plan) { return plan.looked_into != nullptr; });
}

}  // namespace lacuna::query
