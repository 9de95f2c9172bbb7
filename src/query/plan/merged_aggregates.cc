#include "query/plan/merged_aggregates.h"

#include <spdlog/spdlog.h>

#include <ranges>
#include <utility>

#include "duckdb/execution/physical_plan_generator.hpp"
#include "duckdb/planner/operator/logical_column_data_get.hpp"
#include "duckdb/planner/operator/logical_extension_operator.hpp"
#include "query/plan/recipe_writer.h"
#include "query/plan/small_side.h"
#include "query/reuse/merge_run.h"
#include "query/reuse/partial.h"
#include "query/scan/reach.h"
#include "query/scan/sift.h"
#include "query/scan/table_scan.h"

namespace lacuna::query {
namespace {

using Rows = duck::unique_ptr<duck::ColumnDataCollection>;

// Gives rows that are already known the columns of the operator that they stand for.
class KnownRows : public duck::LogicalExtensionOperator {
 public:
  KnownRows(duck::Binder& binder, duck::vector<duck::ColumnBinding> columns, Rows rows)
      : columns_(std::move(columns)) {
    SetEstimatedCardinality(rows->Count());
    types = rows->Types();
    children.push_back(duck::make_uniq<duck::LogicalColumnDataGet>(binder.GenerateTableIndex(),
                                                                   types, std::move(rows)));
    children[0]->SetEstimatedCardinality(estimated_cardinality);
  }

  duck::vector<duck::ColumnBinding> GetColumnBindings() override { return columns_; }
  duck::PhysicalOperator& CreatePlan(duck::ClientContext& /*context*/,
                                     duck::PhysicalPlanGenerator& planner) override {
    return planner.CreatePlan(*children[0]);
  }

 protected:
  void ResolveTypes() override { types = children[0]->types; }

 private:
  duck::vector<duck::ColumnBinding> columns_;
};

// For a scan that joins prune. Null unless their other sides can all be known now.
std::shared_ptr<const Wave> StartJoinedScan(duck::ClientContext& context,
                                            duck::LogicalOperator& root, const ScanPlan& plan,
                                            ScanShape shape, bool may_be_series) {
  QueryState& query = QueryState::Of(context);
  if (query.mode == Mode::kExplain) return nullptr;
  const Foreknowledge values_of = [&](duck::LogicalOperator& input, const auto& expressions) {
    const std::optional<SmallSide> side = SmallSide::Of(context, input);
    return side ? side->Evaluate(expressions) : nullptr;
  };
  for (const auto& watcher : plan.watchers) {
    ShowEarly(root, *watcher, values_of);
    if (!watcher->saw_all()) return nullptr;
  }
  for (const LateCondition& late : plan.late_conditions) {
    if (ExpressionPtr known = late(context, shape)) shape.conditions.emplace_back(known.release());
  }
  auto row_groups = ListRowGroups(context, shape);
  if (!row_groups || row_groups->size() <= 1) return nullptr;
  Sift(context, shape, *row_groups);
  auto fill = query.StartFillIfItFits(ListNeedsToAwait(query, shape, *row_groups));
  if (!fill) ReleaseEarlyFills(query, *row_groups);
  if (!fill && !may_be_series) return nullptr;
  return std::make_shared<Wave>(*std::move(row_groups), fill.value_or(nullptr));
}

// For a scan that a probe prunes. Null if its row groups are too many for one fill. The engine's
// scan takes the same wave, if it comes to that.
std::shared_ptr<const Wave> StartRankedScan(duck::ClientContext& context, ScanPlan& plan,
                                            const ScanShape& shape) {
  QueryState& query = QueryState::Of(context);
  if (query.mode == Mode::kExplain) return nullptr;
  auto row_groups = DecidingRowGroups(context, shape, plan.goals);
  if (!row_groups) return nullptr;
  Sift(context, shape, *row_groups);
  auto fill = query.StartFillIfItFits(ListNeeds(shape, *row_groups));
  if (fill) plan.wave = std::make_shared<Wave>(*std::move(row_groups), *std::move(fill));
  return plan.wave;
}

std::optional<Recipe> AnyRecipeOf(duck::ClientContext& context, duck::LogicalOperator& op) {
  switch (op.type) {
    case duck::LogicalOperatorType::LOGICAL_AGGREGATE_AND_GROUP_BY:
      return RecipeOf(context, op.Cast<duck::LogicalAggregate>());
    case duck::LogicalOperatorType::LOGICAL_TOP_N:
      return RecipeOf(context, op.Cast<duck::LogicalTopN>());
    default:
      return std::nullopt;
  }
}

// Null if the engine is to compute it.
Rows Compute(duck::ClientContext& context, duck::LogicalOperator& root, duck::LogicalOperator& op) {
  QueryState& query = QueryState::Of(context);
  const std::optional<Recipe> recipe = AnyRecipeOf(context, op);
  if (!recipe) return nullptr;
  ScanShape shape = ShapeOf(*recipe->scan);
  std::optional<RowGroupKeys> keys = RowGroupKeys::For(shape);
  if (!keys) return nullptr;
  ScanPlan& plan = *PlanOf(*recipe->scan);
  if (!plan.wave && !plan.goals.empty() && !StartRankedScan(context, plan, shape)) return nullptr;
  // In a series, giving up means fetching again. Only repeatable rounding is worth that.
  const bool may_be_series = query.mode == Mode::kRun && MayRound(op);
  std::shared_ptr<const Wave> wave = plan.wave;
  if (plan.sifted) {
    if (may_be_series) wave = std::make_shared<Wave>(*plan.sifted);
  } else if (!wave) {
    wave = StartJoinedScan(context, root, plan, shape, may_be_series);
  }
  if (!wave || wave->row_groups.empty()) return nullptr;
  // Conditions are in no key, so they only choose row groups. The recipe drops the rows.
  shape.conditions.clear();
  MergeRun run(context, *recipe, shape, wave, BuildMergeTree(recipe->key, *keys, wave->row_groups));
  const std::optional<Reused> reused = run.Recall();
  Rows rows;
  if (query.mode != Mode::kExplain) {
    const std::optional<std::string> partial = reused ? run.Finish() : std::nullopt;
    // The scan's own fill must not count these chunks as missing too, and a series needs their
    // room.
    if (!plan.wave && (!partial || !wave->fill)) query.FinishFills();
    if (!partial) return nullptr;
    rows = recipe->top ? TopRows(*recipe).Finalize(context, *partial)
                       : Accumulator(context, *recipe).Finalize(*partial);
  }
  if (reused && reused->row_groups > 0) query.reuse->Count(*reused);
  return rows;
}

// A join above it may then prune its scan.
bool HasGroups(const duck::LogicalOperator& aggregate) {
  return !aggregate.Cast<duck::LogicalAggregate>().groups.empty();
}

// A join's right side goes first, since its result may be what the left side is joined with.
void Visit(duck::Binder& binder, const duck::unique_ptr<duck::LogicalOperator>& root,
           duck::unique_ptr<duck::LogicalOperator>& plan, bool joined) {
  joined = joined || IsJoin(*plan);
  for (auto& child : plan->children | std::views::reverse) Visit(binder, root, child, joined);
  try {
    if (Rows rows = Compute(binder.context, *root, *plan)) {
      if (MayRound(*plan) && (HasJoin(*plan) || (joined && HasGroups(*plan)))) {
        NoteDependence(binder.context, Dependence::kVersion);
      }
      plan = duck::make_uniq<KnownRows>(binder, plan->GetColumnBindings(), std::move(rows));
    }
  } catch (const duck::Exception& exception) {
    // The engine's own plan can spill, or may never need the row that failed. If it does, it fails
    // in the same way.
    QueryState::Of(binder.context).ThrowIfStopped();
    if (const duck::ErrorData error(exception); error.Type() == duck::ExceptionType::INTERNAL) {
      spdlog::warn("partials could not be merged: {}", error.RawMessage());
    }
  }
}

}  // namespace

void MergeAggregates(duck::Binder& binder, duck::unique_ptr<duck::LogicalOperator>& plan) {
  Visit(binder, plan, plan, /*joined=*/false);
}

}  // namespace lacuna::query
