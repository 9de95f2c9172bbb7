#include "query/plan/hashed_lists.h"

#include <utility>

#include "duckdb/planner/operator/logical_comparison_join.hpp"
#include "query/plan/joins.h"
#include "query/plan/substitute.h"
#include "query/reuse/lookup.h"
#include "query/types/expressions.h"

namespace lacuna::query {
namespace {

using Type = duck::LogicalOperatorType;

// Null unless the join is of a list that can be hashed.
ExpressionPtr MarkOf(const duck::LogicalOperator& op) {
  if (op.type != Type::LOGICAL_COMPARISON_JOIN) return nullptr;
  const auto& join = op.Cast<duck::LogicalComparisonJoin>();
  const auto items = ItemsOfLongInList(join);
  if (!items || join.conditions[0].left->return_type.IsNested()) return nullptr;
  ExpressionPtr mark = IsIn(join.conditions[0].left->Copy(), *items);
  return HashLongLists(mark) ? std::move(mark) : nullptr;
}

class HashedList : public Substitute {
 public:
  duck::PhysicalOperator& CreatePlan(duck::ClientContext& /*context*/,
                                     duck::PhysicalPlanGenerator& planner) override {
    auto& join = children[0]->Cast<duck::LogicalComparisonJoin>();
    return WithColumn(planner, planner.CreatePlan(*join.children[0]), MarkOf(join),
                      join.left_projection_map);
  }
};

}  // namespace

void HashLongInLists(duck::ClientContext& context, duck::unique_ptr<duck::LogicalOperator>& plan) {
  if (IsHashedList(*plan)) return;
  for (auto& child : plan->children) HashLongInLists(context, child);
  if (CanHashList(*plan)) Substitute::Put(context, duck::make_uniq<HashedList>(), plan);
}

bool CanHashList(const duck::LogicalOperator& join) { return MarkOf(join) != nullptr; }

bool IsHashedList(const duck::LogicalOperator& op) {
  return dynamic_cast<const HashedList*>(&op) != nullptr;
}

}  // namespace lacuna::query
