#include "query/plan/large_tops.h"

#include <utility>

#include "duckdb/planner/operator/logical_limit.hpp"
#include "duckdb/planner/operator/logical_order.hpp"
#include "duckdb/planner/operator/logical_top_n.hpp"
#include "query/plan/memory_steps.h"

namespace lacuna::query {
namespace {

// The engine's heap has room for twice as many anyway.
constexpr uint64_t kFewRowsMax = 5000;

duck::BoundLimitNode Rows(uint64_t count) {
  return duck::BoundLimitNode::ConstantValue(static_cast<int64_t>(count));
}

}  // namespace

void PlanLargeTops(duck::ClientContext& context, duck::unique_ptr<duck::LogicalOperator>& plan) {
  for (auto& child : plan->children) PlanLargeTops(context, child);
  if (plan->type != duck::LogicalOperatorType::LOGICAL_TOP_N) return;
  auto& top = plan->Cast<duck::LogicalTopN>();
  if (top.limit + top.offset <= kFewRowsMax) return;
  if (!HasTakenStep(context, MemoryStep::kSortForLargeTops)) return;
  auto sort = duck::make_uniq<duck::LogicalOrder>(std::move(top.orders));
  sort->AddChild(std::move(top.children[0]));
  auto limit = duck::make_uniq<duck::LogicalLimit>(Rows(top.limit), Rows(top.offset));
  limit->AddChild(std::move(sort));
  plan = std::move(limit);
}

}  // namespace lacuna::query
