#include "query/plan/window_join.h"

#include <algorithm>
#include <optional>
#include <utility>

#include "duckdb/planner/expression/bound_columnref_expression.hpp"
#include "duckdb/planner/expression_iterator.hpp"
#include "duckdb/planner/operator/logical_filter.hpp"
#include "query/plan/asof_join.h"
#include "query/plan/join_conditions.h"
#include "query/plan/window_join_buckets.h"
#include "query/plan/window_join_prevailing.h"
#include "query/prune/key_set.h"
#include "query/scan/asof_keys.h"
#include "query/series/functions.h"
#include "query/types/bound_values.h"
#include "query/types/expressions.h"

namespace lacuna::query {
namespace {

using duck::ExpressionType;
using duck::JoinCondition;
using duck::JoinType;
using duck::LogicalComparisonJoin;
using duck::LogicalOperator;
using Plan = duck::unique_ptr<LogicalOperator>;
using Type = duck::LogicalOperatorType;

// Spans that are much fewer than this are mostly the lives of a dimension's rows, a few for each
// key. DuckDB's join is quick for those, and keeps only them in memory.
constexpr size_t kRowsPerSpanMax = 1000;

duck::column_binding_set_t ColumnsIn(const duck::Expression& expression) {
  duck::column_binding_set_t columns;
  duck::ExpressionIterator::VisitExpression<duck::BoundColumnRefExpression>(
      expression, [&](const auto& column) { columns.insert(column.binding); });
  return columns;
}

// The conditions that bound a right row's time, if the operator can run the join as it stands.
std::optional<Band> IndexedBand(LogicalComparisonJoin& join) {
  const auto is_unknown = [](const JoinCondition& condition) {
    return (IsEquality(condition) && !IsWindowKey(condition)) || condition.left->IsVolatile() ||
           condition.right->IsVolatile();
  };
  if ((join.join_type != JoinType::INNER && join.join_type != JoinType::LEFT &&
       join.join_type != JoinType::SEMI && join.join_type != JoinType::ANTI) ||
      join.predicate || std::ranges::any_of(join.conditions, is_unknown)) {
    return std::nullopt;
  }
  return BandOf(join);
}

bool Gains(duck::ClientContext& context, LogicalComparisonJoin& join, bool is_aggregated) {
  const std::optional<Band> band = IndexedBand(join);
  if (!band) return false;
  join.children[1]->ResolveOperatorTypes();
  if (std::ranges::any_of(join.children[1]->types, &duck::LogicalType::IsNested)) return false;
  const auto in_start = ColumnsIn(*join.conditions[band->start].left);
  const auto in_end = ColumnsIn(*join.conditions[band->end].left);
  if (std::ranges::any_of(in_start, [&](auto column) { return in_end.contains(column); }))
    return true;
  return is_aggregated && join.children[0]->EstimateCardinality(context) >=
                              join.children[1]->EstimateCardinality(context) / kRowsPerSpanMax;
}

bool IfFlipped(LogicalComparisonJoin& join, const auto& test) {
  if (!duck::HasInverseJoinType(join.join_type)) return false;
  Flip(join);
  const bool holds = test();
  Flip(join);
  return holds;
}

Plan AsWindowJoin(duck::Binder& binder, LogicalComparisonJoin& old, Band band) {
  auto join = duck::make_uniq<WindowJoin>(old.join_type);
  join->SetEstimatedCardinality(old.EstimateCardinality(binder.context));
  join->children = std::move(old.children);
  join->left_projection_map = std::move(old.left_projection_map);
  join->right_projection_map = std::move(old.right_projection_map);
  JoinCondition& start = old.conditions[band.start];
  JoinCondition& end = old.conditions[band.end];
  join->order = OrderOfPrevailing(*start.left);
  if (!join->order) join->order = Constant(duck::Value::BIGINT(0));
  join->ends = {.open_start = start.comparison == ExpressionType::COMPARE_LESSTHAN,
                .open_end = end.comparison == ExpressionType::COMPARE_GREATERTHAN,
                .prevailing = TakeOutPrevailing(start.left)};
  for (JoinCondition& condition : old.conditions) {
    if (IsWindowKey(condition)) join->conditions.push_back(std::move(condition));
  }
  join->keys = join->conditions.size();
  join->conditions.push_back(std::move(start));
  join->conditions.push_back(std::move(end));
  for (JoinCondition& condition : old.conditions) {
    if (condition.left) join->conditions.push_back(std::move(condition));
  }
  return join;
}

void Find(duck::Binder& binder, Plan& place, bool is_aggregated) {
  const bool aggregates = place->type == Type::LOGICAL_AGGREGATE_AND_GROUP_BY ||
                          (is_aggregated && place->type == Type::LOGICAL_PROJECTION);
  for (Plan& child : place->children) Find(binder, child, aggregates);
  if (place->type != Type::LOGICAL_COMPARISON_JOIN) return;
  auto& join = place->Cast<LogicalComparisonJoin>();
  const auto gains = [&] {
    return HasPrevailingStart(join) || Gains(binder.context, join, is_aggregated);
  };
  const bool as_it_stands = gains();
  if (!as_it_stands && !IfFlipped(join, gains)) return;
  const auto columns = join.GetColumnBindings();
  if (!as_it_stands) Flip(join);
  const std::optional<Band> band = IndexedBand(join);
  if (!band) RefusePrevailing();
  if (duck::ClientConfig::GetConfig(binder.context).force_external && !HasPrevailingStart(join)) {
    AddBucketsOfTime(binder, join, *band);
    if (!as_it_stands) Flip(join);
    return;
  }
  place = AsWindowJoin(binder, join, *band);
  const auto flipped = place->GetColumnBindings();
  if (flipped == columns) return;
  auto as_before = duck::make_uniq<duck::LogicalFilter>();
  for (const duck::ColumnBinding& column : columns)
    as_before->projection_map.push_back(std::ranges::find(flipped, column) - flipped.begin());
  as_before->AddChild(std::move(place));
  place = std::move(as_before);
}

// Shows an ASOF join's watcher both ends of each window, as if they were two left rows.
class BothEnds : public AsofKeys {
 public:
  using AsofKeys::AsofKeys;

  bool Observe(duck::DataChunk& values) override {
    const size_t keys = values.ColumnCount() - 2;
    for (const size_t time : {keys, keys + 1}) {
      duck::DataChunk rows;
      for (size_t i = 0; i < keys; ++i) rows.data.emplace_back(values.data[i]);
      rows.data.emplace_back(values.data[time]);
      rows.SetCardinality(values.size());
      if (!AsofKeys::Observe(rows)) return false;
    }
    return true;
  }
};

void PruneByWindows(duck::ClientContext& context, WindowJoin& join, const Lineage& right) {
  std::vector<KeyComparison> comparisons;
  duck::vector<ExpressionPtr> values;
  for (const JoinCondition& condition : std::span(join.conditions).first(join.keys + 2)) {
    Condition scanned = join.ends.prevailing && IsEquality(condition)
                            ? Condition(right.Translate(*condition.right).release())
                            : right.Bounded(context, *condition.right);
    if (!scanned && join.ends.prevailing && !IsEquality(condition)) return;
    if (!scanned) continue;
    comparisons.push_back(
        {std::move(scanned), duck::FlipComparisonExpression(condition.comparison)});
    values.push_back(condition.left->Copy());
  }
  if (values.empty()) return;
  std::shared_ptr<Watcher> watcher;
  if (join.ends.prevailing) {
    const KeyComparison time = {comparisons.back().scanned,
                                ExpressionType::COMPARE_LESSTHANOREQUALTO};
    comparisons.resize(comparisons.size() - 2);
    const bool finds_starts = right.exact && !right.grouped && comparisons.size() == join.keys;
    auto ends = std::make_shared<BothEnds>(std::move(comparisons), time, finds_starts);
    right.plan().late_conditions.emplace_back(std::bind_front(&AsofKeys::ToCondition, ends));
    watcher = std::move(ends);
  } else {
    auto keys = std::make_shared<JoinKeys>(std::move(comparisons));
    right.plan().late_conditions.emplace_back([keys](auto&, auto&) { return keys->ToCondition(); });
    watcher = std::move(keys);
  }
  Watch(join.children[0], std::move(values), watcher);
  right.plan().watchers.push_back(std::move(watcher));
}

}  // namespace

void FindWindowJoins(duck::Binder& binder, Plan& plan) { Find(binder, plan, false); }

bool RunWindowsFirst(duck::Binder& binder, Plan& place, std::span<const Lineage> right_scans) {
  auto* join = dynamic_cast<WindowJoin*>(place.get());
  if (join == nullptr) return false;
  // A prevailing row does not meet the join's conditions, so those say nothing about the left side.
  if (right_scans.empty()) return join->ends.prevailing;
  // A much smaller right side prunes the left instead, as in any join.
  constexpr size_t kMuch = 8;
  if (!join->ends.prevailing &&
      join->children[1]->EstimateCardinality(binder.context) <
          join->children[0]->EstimateCardinality(binder.context) / kMuch) {
    return false;
  }
  duck::vector<ExpressionPtr> windows;
  for (size_t i = 0; i < join->keys + 2; ++i) windows.push_back(join->conditions[i].left->Copy());
  join->cover = std::make_shared<WindowCover>(join->ends);
  Watch(join->children[0], std::move(windows), join->cover);
  for (const Lineage& right : right_scans) {
    right.plan().watchers.push_back(join->cover);
    PruneByWindows(binder.context, *join, right);
  }
  PutLeftSideInCte(binder, place);
  return true;
}

}  // namespace lacuna::query
