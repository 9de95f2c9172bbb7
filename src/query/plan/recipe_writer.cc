#include "query/plan/recipe_writer.h"

#include <algorithm>
#include <utility>

#include "duckdb/planner/expression/bound_columnref_expression.hpp"
#include "duckdb/planner/operator/logical_comparison_join.hpp"
#include "duckdb/planner/operator/logical_projection.hpp"
#include "query/order/column.h"
#include "query/order/extremes.h"
#include "query/plan/joins.h"
#include "query/plan/lineage.h"
#include "query/plan/small_side.h"
#include "query/reuse/lookup.h"
#include "query/reuse/purity.h"
#include "query/reuse/row_group_keys.h"
#include "query/scan/table_scan.h"
#include "query/types/expressions.h"

namespace lacuna::query {
namespace {

using Type = duck::LogicalOperatorType;

// One row group has no part to reuse, and one thread scans it in the same way each time.
bool IsWholeScan(duck::LogicalOperator& op, Listing listing) {
  const ScanPlan* plan = PlanOf(op);
  if (plan == nullptr || !plan->goals.empty() || plan->on_demand) return false;
  if (listing != Listing::kDone) return true;
  if (plan->wave) return plan->wave->row_groups.size() > 1;
  if (plan->sifted) return plan->sifted->size() > 1;
  return !plan->watchers.empty() &&
         TableOf(op.Cast<duck::LogicalGet>()).root->tree.summary.row_groups > 1;
}

// Its probe can run now, or its bounds have already decided on several row groups.
bool IsRankedScan(duck::LogicalOperator& op) {
  const ScanPlan* plan = PlanOf(op);
  if (plan == nullptr || plan->goals.empty()) return false;
  if (plan->wave) return plan->wave->row_groups.size() > 1;
  return plan->watchers.empty() && plan->late_conditions.empty();
}

// Each row group gives its own first rows, which must be few beside those that it has. One batch
// holds the result, and so keeps its order.
bool AreFew(uint64_t rows, const duck::LogicalGet& scan) {
  constexpr uint64_t kAlwaysFew = 100;
  constexpr uint64_t kRowsPerTopRow = 500;
  const format::Summary& table = TableOf(scan).root->tree.summary;
  const uint64_t share = table.rows / std::max<uint64_t>(table.row_groups, 1) / kRowsPerTopRow;
  return rows > 0 && rows <= std::clamp<uint64_t>(share, kAlwaysFew, STANDARD_VECTOR_SIZE);
}

bool IsOnOneEqualKey(const duck::LogicalComparisonJoin& join) {
  using duck::JoinType;
  return (join.join_type == JoinType::INNER || join.join_type == JoinType::LEFT ||
          join.join_type == JoinType::SEMI) &&
         !join.predicate && join.conditions.size() == 1 &&
         join.conditions[0].comparison == duck::ExpressionType::COMPARE_EQUAL;
}

class RecipeWriter {
 public:
  RecipeWriter(duck::ClientContext& context, Listing listing)
      : context_(context), listing_(listing), key_(KeyOfSession(context)) {}

  std::optional<Recipe> Write(duck::LogicalAggregate& op) {
    if (!Descend(*op.children[0])) return std::nullopt;
    for (const ExpressionPtr& group : op.groups) {
      if (!IsFlat(group->return_type) || !Add(KeyPart::kGroup, *group, recipe_.groups)) return {};
    }
    recipe_.grouped = !op.groups.empty();
    if (!recipe_.grouped) recipe_.groups.push_back(Constant(duck::Value::TINYINT(0)));
    for (const ExpressionPtr& aggregate : op.expressions) {
      if (!AddAggregate(*aggregate)) return std::nullopt;
    }
    for (const auto& aggregate : recipe_.aggregates) {
      if (!aggregate->filter) continue;
      ExpressionPtr input = Reference(duck::LogicalType::BOOLEAN, recipe_.inputs.size());
      recipe_.inputs.push_back(std::exchange(aggregate->filter, std::move(input)));
    }
    return Finish();
  }

  std::optional<Recipe> Write(duck::LogicalTopN& op) {
    Recipe::Top& top = recipe_.top.emplace(Recipe::Top{op.limit + op.offset, op.offset});
    duck::LogicalOperator& input = *op.children[0];
    if (!Descend(input) || !AreFew(top.rows, *recipe_.scan)) return std::nullopt;
    key_.Add(KeyPart::kLimit, top.rows);
    for (const duck::BoundOrderByNode& order : op.orders) {
      // Rows that tie so far stay in the table's order anyway.
      if (IsRowNumber(*order.expression) && !top.order.empty()) break;
      // Intervals that compare as equal have different sort keys.
      const duck::LogicalType& type = order.expression->return_type;
      if (!IsFlat(type) || type.id() == duck::LogicalTypeId::INTERVAL) return std::nullopt;
      if (!Add(KeyPart::kSortKey, *order.expression, recipe_.groups)) return std::nullopt;
      key_.Add(KeyPart::kSortOrder, static_cast<uint64_t>(order.type));
      key_.Add(KeyPart::kSortOrder, static_cast<uint64_t>(order.null_order));
      top.order.emplace_back(order.type, order.null_order);
    }
    input.ResolveOperatorTypes();
    const auto columns = input.GetColumnBindings();
    for (size_t i = 0; i < columns.size(); ++i) {
      const duck::BoundColumnRefExpression column(input.types[i], columns[i]);
      ExpressionPtr value = column.Copy();
      if (IsRowNumber(column)) {
        top.numbered.push_back(i);
        value = Constant(duck::Value(column.return_type));
      }
      if (!IsFlat(input.types[i]) || !Add(KeyPart::kOutput, *value, recipe_.inputs)) return {};
    }
    return Finish();
  }

 private:
  std::optional<Recipe> Finish() {
    for (auto* expressions : {&recipe_.filters, &recipe_.groups, &recipe_.inputs}) {
      if (!std::ranges::all_of(*expressions, HashLongLists)) return std::nullopt;
    }
    recipe_.key = key_.Finish();
    return std::move(recipe_);
  }

  bool Descend(duck::LogicalOperator& op) {
    if (IsWholeScan(op, listing_) ||
        (recipe_.top && listing_ == Listing::kDone && IsRankedScan(op))) {
      recipe_.scan = &op.Cast<duck::LogicalGet>();
      lineage_.emplace(*recipe_.scan);
      const auto& slots = recipe_.scan->GetColumnIds();
      for (size_t slot = 0; slot < slots.size(); ++slot) {
        if (slots[slot].GetPrimaryIndex() == kRowNumberColumn)
          row_numbers_.emplace(recipe_.scan->table_index, slot);
      }
      return true;
    }
    if (op.children.empty() || !Descend(*op.children[0])) return false;
    switch (op.type) {
      case Type::LOGICAL_PROJECTION:
        for (size_t i = 0; i < op.expressions.size(); ++i) {
          const duck::ColumnBinding column(op.Cast<duck::LogicalProjection>().table_index, i);
          lineage_->Define(column, lineage_->Translate(*op.expressions[i]));
          if (IsRowNumber(*op.expressions[i])) row_numbers_.insert(column);
        }
        return true;
      case Type::LOGICAL_FILTER:
        return std::ranges::all_of(op.expressions, [&](const ExpressionPtr& filter) {
          return Add(KeyPart::kPlanFilter, *filter, recipe_.filters);
        });
      case Type::LOGICAL_COMPARISON_JOIN:
        return DefineLongInList(op.Cast<duck::LogicalComparisonJoin>(), *lineage_) ||
               JoinSmallSide(op.Cast<duck::LogicalComparisonJoin>());
      default:
        return PassesRowsOn(op);
    }
  }

  // Where each row has one match at most, the other side's columns are functions of its key.
  bool JoinSmallSide(duck::LogicalComparisonJoin& join) {
    if (listing_ == Listing::kToCome || !IsOnOneEqualKey(join)) return false;
    const ExpressionPtr key = lineage_->Translate(*join.conditions[0].left);
    const auto side = key ? SmallSide::Of(context_, *join.children[1]) : std::nullopt;
    if (!side) return false;
    const bool only_tests = join.join_type == duck::JoinType::SEMI;
    const auto look_up = [&](ExpressionPtr value, const duck::Value& missing) -> ExpressionPtr {
      duck::vector<ExpressionPtr> columns;
      columns.push_back(join.conditions[0].right->Copy());
      columns.push_back(std::move(value));
      const KnownValues pairs = side->Evaluate(columns);
      return pairs ? LookUp(key->Copy(), *pairs, missing, only_tests) : nullptr;
    };
    const ExpressionPtr matches =
        look_up(Constant(duck::Value::BOOLEAN(true)), duck::Value::BOOLEAN(false));
    if (!matches) return false;
    if (!only_tests) {
      duck::LogicalOperator& right = *join.children[1];
      right.ResolveOperatorTypes();
      const auto columns = right.GetColumnBindings();
      for (size_t i = 0; i < columns.size(); ++i) {
        auto column = duck::make_uniq<duck::BoundColumnRefExpression>(right.types[i], columns[i]);
        lineage_->Define(columns[i], look_up(std::move(column), duck::Value(right.types[i])));
      }
    }
    return join.join_type == duck::JoinType::LEFT ||
           Add(KeyPart::kPlanFilter, *matches, recipe_.filters);
  }

  bool Add(KeyPart part, const duck::Expression& expression, duck::vector<ExpressionPtr>& list) {
    ExpressionPtr translated = lineage_->Translate(expression);
    if (!translated || !IsPure(*translated)) return false;
    key_.Add(part, Fingerprint(*translated));
    list.push_back(std::move(translated));
    return true;
  }

  bool IsRowNumber(const duck::Expression& value) const {
    return value.GetExpressionClass() == duck::ExpressionClass::BOUND_COLUMN_REF &&
           row_numbers_.contains(value.Cast<duck::BoundColumnRefExpression>().binding);
  }

  bool AddAggregate(const duck::Expression& expression) {
    const ExpressionPtr call = expression.Copy();
    // Partials take rows in the order of the scanned table, which must be the one that is wanted.
    if (const auto& order = call->Cast<duck::BoundAggregateExpression>().order_bys) {
      if (!IsRowNumber(*order->orders[0].expression)) return false;
      for (auto& key : order->orders) key.expression = Constant(duck::Value::BIGINT(0));
    }
    ExpressionPtr translated = lineage_->Translate(*call);
    if (!translated) return false;
    const auto& aggregate = recipe_.aggregates.emplace_back(
        duck::unique_ptr_cast<duck::Expression, duck::BoundAggregateExpression>(
            std::move(translated)));
    if (IsExtreme(*aggregate) && !SettleTiesByArrival(context_, *aggregate)) return false;
    if (!IsMergeable(*aggregate)) return false;
    key_.Add(KeyPart::kAggregate, Fingerprint(*aggregate));
    for (const ExpressionPtr& child : aggregate->children) recipe_.inputs.push_back(child->Copy());
    return true;
  }

  duck::ClientContext& context_;
  const Listing listing_;
  Recipe recipe_;
  KeyWriter key_;
  std::optional<Lineage> lineage_;
  duck::column_binding_set_t row_numbers_;  // The scan's own, which `lineage_` does not know.
};

}  // namespace

std::optional<Recipe> RecipeOf(duck::ClientContext& context, duck::LogicalAggregate& op,
                               Listing listing) {
  const bool rolls_up =
      op.grouping_sets.size() > 1 ||
      (op.grouping_sets.size() == 1 && op.grouping_sets[0].size() != op.groups.size());
  if (rolls_up || !op.grouping_functions.empty()) return std::nullopt;
  return RecipeWriter(context, listing).Write(op);
}

std::optional<Recipe> RecipeOf(duck::ClientContext& context, duck::LogicalTopN& op,
                               Listing listing) {
  return RecipeWriter(context, listing).Write(op);
}

}  // namespace lacuna::query
