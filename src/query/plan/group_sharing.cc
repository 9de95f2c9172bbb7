#include "query/plan/group_sharing.h"

#include <algorithm>
#include <functional>
#include <utility>

#include "duckdb/execution/operator/projection/physical_projection.hpp"
#include "query/plan/memory_steps.h"
#include "query/plan/substitute.h"
#include "query/shared_groups/distinct_rows.h"
#include "query/shared_groups/operator.h"
#include "query/shared_groups/spec.h"

namespace lacuna::query {
namespace {

using duck::LogicalOperator;
using Type = duck::LogicalOperatorType;

// For fewer rows, the engine's operator is done before the shared one has set up its tables.
constexpr duck::idx_t kRowsMin = 10'000;

class LogicalSharedGroups : public Substitute {
 public:
  explicit LogicalSharedGroups(std::function<void()> decline) : decline_(std::move(decline)) {}

  duck::PhysicalOperator& CreatePlan(duck::ClientContext& context,
                                     duck::PhysicalPlanGenerator& planner) override {
    LogicalOperator& op = *children[0];
    if (op.type != Type::LOGICAL_DISTINCT)
      return MakeSharedGroups(planner, op.Cast<duck::LogicalAggregate>(), *op.children[0],
                              decline_);
    auto [aggregate, columns] = AsGroups(context, op.Cast<duck::LogicalDistinct>());
    if (!aggregate || !GroupSpec::Takes(*aggregate)) return planner.CreatePlan(op);
    auto& groups = MakeSharedGroups(planner, *aggregate, *op.children[0], decline_);
    auto& rows =
        planner.Make<duck::PhysicalProjection>(types, std::move(columns), estimated_cardinality);
    rows.children.push_back(groups);
    return rows;
  }

 private:
  const std::function<void()> decline_;
};

bool MaySuit(const LogicalOperator& op) {
  if (op.type == Type::LOGICAL_DISTINCT) {
    return std::ranges::any_of(op.Cast<duck::LogicalDistinct>().distinct_targets, [](auto& key) {
      return key->return_type.InternalType() == duck::PhysicalType::VARCHAR;
    });
  }
  if (op.type != Type::LOGICAL_AGGREGATE_AND_GROUP_BY) return false;
  const auto& aggregate = op.Cast<duck::LogicalAggregate>();
  return GroupSpec::Takes(aggregate) && GroupSpec::Pays(aggregate);
}

// With `is_taken`, another operator of ours stands for `plan` already.
void Replace(duck::ClientContext& context, duck::unique_ptr<LogicalOperator>& plan,
             BeforeAnswer before_answer, bool is_taken) {
  if (plan->type == Type::LOGICAL_RECURSIVE_CTE || before_answer == BeforeAnswer::kNone) return;
  for (auto& child : plan->children)
    Replace(context, child, BeforeAnswerBelow(*plan, before_answer),
            dynamic_cast<Substitute*>(plan.get()) != nullptr);
  if (is_taken || !MaySuit(*plan) || !MayShareGroups(context, *plan->children[0])) return;
  Substitute::Put(
      context,
      duck::make_uniq<LogicalSharedGroups>(WayToDecline(context, MemoryStep::kUseEnginesGroups)),
      plan);
}

}  // namespace

bool MayShareGroups(duck::ClientContext& context, LogicalOperator& input) {
  return !duck::ClientConfig::GetConfig(context).force_external &&
         input.EstimateCardinality(context) >= kRowsMin &&
         !HasTakenStep(context, MemoryStep::kUseEnginesGroups);
}

void PlanSharedGroups(duck::ClientContext& context, duck::unique_ptr<LogicalOperator>& plan) {
  Replace(context, plan, BeforeAnswer::kFirst, /*is_taken=*/false);
}

}  // namespace lacuna::query
