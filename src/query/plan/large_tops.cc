#include "query/plan/large_tops.h"

#include <utility>

#include "duckdb/main/client_context_state.hpp"
#include "duckdb/planner/operator/logical_limit.hpp"
#include "duckdb/planner/operator/logical_order.hpp"
#include "duckdb/planner/operator/logical_top_n.hpp"

namespace lacuna::query {
namespace {

// The engine's heap has room for twice as many anyway.
constexpr uint64_t kFewRowsMax = 5000;

struct Choice : duck::ClientContextState {
  static Choice& Of(duck::ClientContext& context) {
    return *context.registered_state->GetOrCreate<Choice>("lacuna large tops");
  }

  bool has_large_top = false;
  bool sorts = false;
};

duck::BoundLimitNode Rows(uint64_t count) {
  return duck::BoundLimitNode::ConstantValue(static_cast<int64_t>(count));
}

}  // namespace

void PlanLargeTops(duck::ClientContext& context, duck::unique_ptr<duck::LogicalOperator>& plan) {
  for (auto& child : plan->children) PlanLargeTops(context, child);
  if (plan->type != duck::LogicalOperatorType::LOGICAL_TOP_N) return;
  auto& top = plan->Cast<duck::LogicalTopN>();
  if (top.limit + top.offset <= kFewRowsMax) return;
  Choice& choice = Choice::Of(context);
  choice.has_large_top = true;
  if (!choice.sorts) return;
  auto sort = duck::make_uniq<duck::LogicalOrder>(std::move(top.orders));
  sort->AddChild(std::move(top.children[0]));
  auto limit = duck::make_uniq<duck::LogicalLimit>(Rows(top.limit), Rows(top.offset));
  limit->AddChild(std::move(sort));
  plan = std::move(limit);
}

bool SortForLargeTops(duck::ClientContext& context) {
  Choice& choice = Choice::Of(context);
  return !std::exchange(choice.sorts, true) && choice.has_large_top;
}

}  // namespace lacuna::query
