#include "query/plan/large_tops.h"

#include <utility>

#include "duckdb/planner/operator/list.hpp"
#include "query/plan/memory_steps.h"
#include "query/plan/row_order.h"
#include "query/plan/substitute.h"

namespace lacuna::query {
namespace {

// The engine's heap has room for twice as many anyway.
constexpr uint64_t kFewRowsMax = 5000;

duck::BoundLimitNode Rows(uint64_t count) {
  return duck::BoundLimitNode::ConstantValue(static_cast<int64_t>(count));
}

void KeepFirstRowsByWindow(duck::Binder& binder, duck::unique_ptr<duck::LogicalOperator>& place) {
  auto& op = place->Cast<duck::LogicalDistinct>();
  auto firsts = duck::make_uniq<duck::LogicalFilter>();
  firsts->projection_map = KeptColumns({}, op.GetColumnBindings().size());
  firsts->expressions.push_back(IsFirstAmongEquals(binder, op.children[0], op.distinct_targets,
                                                   std::move(op.order_by->orders)));
  firsts->AddChild(std::move(op.children[0]));
  place = std::move(firsts);
}

}  // namespace

void PlanLargeTops(duck::Binder& binder, duck::unique_ptr<duck::LogicalOperator>& plan) {
  duck::ClientContext& context = binder.context;
  for (auto& child : plan->children) PlanLargeTops(binder, child);
  if (plan->type == duck::LogicalOperatorType::LOGICAL_DISTINCT &&
      plan->Cast<duck::LogicalDistinct>().order_by &&
      HasTakenStep(context, MemoryStep::kSortForLargeTops)) {
    KeepFirstRowsByWindow(binder, plan);
  }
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
