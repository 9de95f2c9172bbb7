#include "query/plan/leading_rows.h"

#include <algorithm>
#include <optional>
#include <utility>

#include "duckdb/planner/expression/list.hpp"
#include "duckdb/planner/operator/list.hpp"
#include "duckdb/planner/operator/logical_extension_operator.hpp"
#include "query/order/key_columns.h"
#include "query/order/leaders_sieve.h"
#include "query/order/ordinals.h"
#include "query/order/parts.h"
#include "query/plan/group_sharing.h"
#include "query/plan/scan_order.h"
#include "query/types/expressions.h"

namespace lacuna::query {
namespace {

using duck::BoundWindowExpression;
using duck::ExpressionType;
using duck::LogicalOperator;
using Type = duck::LogicalOperatorType;

constexpr int64_t kRowsMax = 1000;

class LeadersSieve : public duck::LogicalExtensionOperator {
 public:
  LeadersSieve(duck::vector<ExpressionPtr> values, Ranking ranking, size_t rows)
      : LogicalExtensionOperator(std::move(values)), ranking_(ranking), rows_(rows) {}

  duck::vector<duck::ColumnBinding> GetColumnBindings() override {
    return children[0]->GetColumnBindings();
  }
  duck::PhysicalOperator& CreatePlan(duck::ClientContext& /*context*/,
                                     duck::PhysicalPlanGenerator& planner) override {
    return PlanLeadersSieve(planner, planner.CreatePlan(*children[0]), std::move(expressions),
                            ranking_, rows_);
  }

 protected:
  void ResolveTypes() override { types = children[0]->types; }

 private:
  Ranking ranking_;
  size_t rows_;
};

void Sieve(duck::ClientContext& context, duck::unique_ptr<LogicalOperator>& input,
           const duck::vector<ExpressionPtr>& groups, const duck::BoundOrderByNode& key,
           size_t rows) {
  duck::vector<ExpressionPtr> values;
  for (const ExpressionPtr& group : groups) values.push_back(group->Copy());
  values.push_back(key.expression->Copy());
  const auto suits = [](const ExpressionPtr& one) {
    return IsKeyType(one->return_type) && !one->IsVolatile();
  };
  if (!std::ranges::all_of(values, suits) || !HasOrdinals(key.expression->return_type)) return;
  auto sieve = duck::make_uniq<LeadersSieve>(std::move(values), RankingOf(key), rows);
  sieve->SetEstimatedCardinality(input->EstimateCardinality(context));
  sieve->children.push_back(std::move(input));
  input = std::move(sieve);
}

// A small number that `column` does not exceed where the condition holds.
std::optional<size_t> UpperLimit(duck::ClientContext& context, const duck::Expression& condition,
                                 const duck::Expression& column) {
  const duck::Expression* limit = nullptr;
  const ExpressionType type = condition.GetExpressionType();
  if (type == ExpressionType::COMPARE_EQUAL || type == ExpressionType::COMPARE_LESSTHAN ||
      type == ExpressionType::COMPARE_LESSTHANOREQUALTO) {
    const auto& comparison = condition.Cast<duck::BoundComparisonExpression>();
    if (comparison.left->Equals(column)) limit = comparison.right.get();
  } else if (type == ExpressionType::COMPARE_BETWEEN) {
    const auto& between = condition.Cast<duck::BoundBetweenExpression>();
    if (between.input->Equals(column)) limit = between.upper.get();
  }
  const auto value = limit == nullptr ? std::nullopt : ConstantValue(context, *limit);
  if (!value || value->IsNull() || value->type() != duck::LogicalType::BIGINT) return std::nullopt;
  const auto rows = value->GetValue<int64_t>();
  return rows >= 1 && rows <= kRowsMax ? std::optional<size_t>(rows) : std::nullopt;
}

// For a window of which only each partition's first row is wanted. Sorting a million partitions
// takes three times as long as choosing those rows as DISTINCT ON does, so that is put below it.
// Returns false, and does nothing, unless shared_groups/operator.h can run that.
bool KeepFirstRows(duck::ClientContext& context, duck::LogicalWindow& window) {
  // The call with the longest order is the one that settles ties.
  const BoundWindowExpression* longest = nullptr;
  for (const ExpressionPtr& one : window.expressions) {
    const auto& call = one->Cast<BoundWindowExpression>();
    if (call.GetExpressionType() != ExpressionType::WINDOW_ROW_NUMBER || call.IsVolatile() ||
        (longest != nullptr &&
         call.GetSharedOrders(*longest) < std::min(call.orders.size(), longest->orders.size()))) {
      return false;
    }
    if (longest == nullptr || call.orders.size() > longest->orders.size()) longest = &call;
  }
  if (longest == nullptr) return false;
  duck::unique_ptr<LogicalOperator>& input = window.children[0];
  input->ResolveOperatorTypes();
  const auto is_text = [](const ExpressionPtr& key) { return SortsAsBytes(key->return_type); };
  const auto is_key = [](const ExpressionPtr& key) { return IsKeyType(key->return_type); };
  const auto is_place = [](const duck::BoundOrderByNode& key) {
    return key.expression->return_type == duck::LogicalType::BIGINT &&
           key.type == duck::OrderType::ASCENDING &&
           key.null_order == duck::OrderByNullType::NULLS_LAST;
  };
  if (!std::ranges::any_of(longest->partitions, is_text) ||
      !std::ranges::all_of(longest->partitions, is_key) ||
      !HasOrdinals(longest->orders[0].expression->return_type) ||
      !std::all_of(longest->orders.begin() + 1, longest->orders.end(), is_place) ||
      std::ranges::any_of(input->types, &duck::LogicalType::IsNested) ||
      !MayShareGroups(context, *input)) {
    return false;
  }
  duck::vector<ExpressionPtr> keys;
  for (const ExpressionPtr& key : longest->partitions) keys.push_back(key->Copy());
  auto firsts =
      duck::make_uniq<duck::LogicalDistinct>(std::move(keys), duck::DistinctType::DISTINCT_ON);
  firsts->order_by = duck::make_uniq<duck::BoundOrderModifier>();
  for (const duck::BoundOrderByNode& key : longest->orders)
    firsts->order_by->orders.push_back(key.Copy());
  firsts->SetEstimatedCardinality(input->EstimateCardinality(context));
  firsts->AddChild(std::move(input));
  input = std::move(firsts);
  return true;
}

void SieveWindow(duck::ClientContext& context, const LogicalOperator& filter,
                 duck::LogicalWindow& window) {
  const auto& first = window.expressions[0]->Cast<BoundWindowExpression>();
  const auto counts_alike = [&](const ExpressionPtr& one) {
    const auto& call = one->Cast<BoundWindowExpression>();
    return (call.GetExpressionType() == ExpressionType::WINDOW_ROW_NUMBER ||
            call.GetExpressionType() == ExpressionType::WINDOW_RANK) &&
           call.arg_orders.empty() && call.PartitionsAreEquivalent(first) &&
           call.GetSharedOrders(first) > 0;
  };
  if (!std::ranges::all_of(window.expressions, counts_alike)) return;
  const duck::BoundColumnRefExpression number(duck::LogicalType::BIGINT, {window.window_index, 0});
  for (const ExpressionPtr& condition : filter.expressions) {
    const auto rows = UpperLimit(context, *condition, number);
    if (rows == 1U && KeepFirstRows(context, window)) return;
    if (rows) return Sieve(context, window.children[0], first.partitions, first.orders[0], *rows);
  }
}

void SieveDistinct(duck::ClientContext& context, duck::LogicalDistinct& op) {
  if (op.distinct_type != duck::DistinctType::DISTINCT_ON || !op.order_by) return;
  for (const duck::BoundOrderByNode& key : op.order_by->orders) {
    const auto is_key = [&](const ExpressionPtr& group) { return group->Equals(*key.expression); };
    if (std::ranges::any_of(op.distinct_targets, is_key)) continue;
    if (CanReorderScan(*op.children[0])) ReorderScan(context, *op.children[0], key);
    return Sieve(context, op.children[0], op.distinct_targets, key, 1);
  }
}

}  // namespace

void SieveLeadingRows(duck::ClientContext& context, LogicalOperator& op) {
  if (op.type == Type::LOGICAL_DISTINCT) {
    SieveDistinct(context, op.Cast<duck::LogicalDistinct>());
  } else if (op.type == Type::LOGICAL_FILTER && op.children[0]->type == Type::LOGICAL_WINDOW) {
    SieveWindow(context, op, op.children[0]->Cast<duck::LogicalWindow>());
  }
}

bool IsLeadersSieve(const LogicalOperator& op) {
  return dynamic_cast<const LeadersSieve*>(&op) != nullptr;
}

}  // namespace lacuna::query
