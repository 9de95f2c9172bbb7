#include "query/plan/asof_limit.h"

#include <array>
#include <memory>
#include <optional>
#include <utility>

#include "base/mutex.h"
#include "duckdb/main/extension/extension_loader.hpp"
#include "duckdb/planner/expression/list.hpp"
#include "duckdb/planner/operator/logical_filter.hpp"
#include "query/order/ordinals.h"
#include "query/plan/window_join_gaps.h"
#include "query/types/expressions.h"

namespace lacuna::query {
namespace {

using duck::ExpressionType;

// Its value is its first argument.
constexpr const char* kTimeWithLimit = "__lacuna_time_with_limit";

bool IsGreater(ExpressionType comparison) {
  return comparison == ExpressionType::COMPARE_GREATERTHAN ||
         comparison == ExpressionType::COMPARE_GREATERTHANOREQUALTO;
}

// Watches the left side's time, and then its limit.
class FurthestLimit : public Watcher {
 public:
  FurthestLimit(Condition right_time, bool looks_back)
      : right_time_(std::move(right_time)), looks_back_(looks_back) {}

  bool Observe(duck::DataChunk& values) override {
    duck::UnifiedVectorFormat times;
    duck::UnifiedVectorFormat limits;
    values.data[0].ToUnifiedFormat(values.size(), times);
    values.data[1].ToUnifiedFormat(values.size(), limits);
    std::array<int64_t, STANDARD_VECTOR_SIZE> ordinals{};
    ToOrdinals(limits, values.data[1].GetType(), values.size(), !looks_back_, ordinals.data());
    std::optional<size_t> furthest;
    for (size_t row = 0; row < values.size(); ++row) {
      if (!times.validity.RowIsValid(times.sel->get_index(row))) continue;
      // It could not be computed, as near the start of a type's range.
      if (!limits.validity.RowIsValid(limits.sel->get_index(row))) return false;
      if (!furthest || ordinals[row] < ordinals[*furthest]) furthest = row;
    }
    const MutexLock lock(mutex_);
    if (furthest && (!furthest_ || ordinals[*furthest] < furthest_->first))
      furthest_.emplace(ordinals[*furthest], values.GetValue(1, *furthest));
    return true;
  }

  ExpressionPtr ToCondition() const {
    const MutexLock lock(mutex_);
    if (!saw_all() || !furthest_) return nullptr;
    return duck::make_uniq<duck::BoundComparisonExpression>(
        looks_back_ ? ExpressionType::COMPARE_GREATERTHANOREQUALTO
                    : ExpressionType::COMPARE_LESSTHANOREQUALTO,
        right_time_->Copy(), Constant(furthest_->second));
  }

 private:
  const Condition right_time_;
  const bool looks_back_;
  mutable Mutex mutex_;
  std::optional<std::pair<int64_t, duck::Value>> furthest_ LACUNA_GUARDED_BY(mutex_);
};

// The other side of `tolerance`, if that compares the right side's time with a value of the left.
ExpressionPtr LimitIn(const duck::Expression& tolerance, duck::LogicalComparisonJoin& join) {
  if (tolerance.GetExpressionClass() != duck::ExpressionClass::BOUND_COMPARISON) return nullptr;
  const auto& sides = tolerance.Cast<duck::BoundComparisonExpression>();
  const duck::Expression& time = *join.conditions.back().right;
  if (!sides.left->Equals(time) && !sides.right->Equals(time)) return nullptr;
  ExpressionPtr limit = (sides.left->Equals(time) ? sides.right : sides.left)->Copy();
  // An absolute gap gives two bounds, of which one is on the near side.
  const ExpressionType by = sides.left->Equals(time)
                                ? sides.GetExpressionType()
                                : duck::FlipComparisonExpression(sides.GetExpressionType());
  if (IsGreater(by) != IsGreater(join.conditions.back().comparison)) return nullptr;
  std::unordered_set<duck::idx_t> left;
  std::unordered_set<duck::idx_t> right;
  duck::LogicalJoin::GetTableReferences(*join.children[0], left);
  duck::LogicalJoin::GetTableReferences(*join.children[1], right);
  const duck::JoinSide side = duck::JoinSide::GetJoinSide(*limit, left, right);
  return side == duck::JoinSide::LEFT ? std::move(limit) : nullptr;
}

}  // namespace

void HideAsofLimit(duck::ClientContext& context, duck::LogicalComparisonJoin& join,
                   const duck::vector<ExpressionPtr>& tolerances) {
  ExpressionPtr& time = join.conditions.back().left;
  if (!HasOrdinals(time->return_type) || time->IsFoldable()) return;
  duck::vector<ExpressionPtr> parts;
  for (const ExpressionPtr& tolerance : tolerances) parts.push_back(tolerance->Copy());
  duck::LogicalFilter::SplitPredicates(parts);
  TurnGapsIntoBounds(context, join, parts);
  for (const ExpressionPtr& part : parts) {
    ExpressionPtr limit = LimitIn(*part, join);
    if (!limit || limit->return_type != time->return_type) continue;
    auto tried = duck::make_uniq<duck::BoundOperatorExpression>(ExpressionType::OPERATOR_TRY,
                                                                limit->return_type);
    tried->children.push_back(std::move(limit));
    time = Call(context, kTimeWithLimit, std::move(time), std::move(tried));
    return;
  }
}

ExpressionPtr TakeAsofLimit(duck::LogicalComparisonJoin& join) {
  for (duck::JoinCondition& condition : join.conditions) {
    if (condition.left->GetExpressionClass() != duck::ExpressionClass::BOUND_FUNCTION) continue;
    auto& call = condition.left->Cast<duck::BoundFunctionExpression>();
    if (call.function.name != kTimeWithLimit) continue;
    duck::vector<ExpressionPtr> arguments = std::move(call.children);
    condition.left = std::move(arguments[0]);
    return std::move(arguments[1]);
  }
  return nullptr;
}

void PruneByAsofLimit(duck::unique_ptr<duck::LogicalOperator>& left,
                      const duck::Expression& left_time, const duck::Expression& limit,
                      const KeyComparison& time, ScanPlan& right) {
  auto watcher = std::make_shared<FurthestLimit>(time.scanned, !IsGreater(time.comparison));
  duck::vector<ExpressionPtr> values;
  values.push_back(left_time.Copy());
  values.push_back(limit.Copy());
  Watch(left, std::move(values), watcher);
  right.watchers.push_back(watcher);
  right.late_conditions.emplace_back([watcher](auto&, auto&) { return watcher->ToCondition(); });
}

void RegisterAsofLimit(duck::DatabaseInstance& database) {
  const auto bind = [](duck::ClientContext&, duck::ScalarFunction& function,
                       duck::vector<ExpressionPtr>& arguments) {
    function.return_type = arguments[0]->return_type;
    return duck::unique_ptr<duck::FunctionData>();
  };
  const duck::LogicalType any = duck::LogicalType::ANY;
  duck::ScalarFunction function(kTimeWithLimit, {any, any}, any, duck::ScalarFunction::NopFunction,
                                bind);
  function.null_handling = duck::FunctionNullHandling::SPECIAL_HANDLING;
  duck::ExtensionLoader(database, "lacuna").RegisterFunction(std::move(function));
}

}  // namespace lacuna::query
