#include "query/plan/fill_planner.h"

#include <algorithm>
#include <deque>
#include <utility>

#include "duckdb/optimizer/optimizer.hpp"
#include "duckdb/optimizer/optimizer_extension.hpp"
#include "duckdb/planner/operator/logical_empty_result.hpp"
#include "duckdb/planner/operator/logical_explain.hpp"
#include "query/plan/aggregate_order.h"
#include "query/plan/asof_limit.h"
#include "query/plan/asof_ties.h"
#include "query/plan/asof_tolerance.h"
#include "query/plan/bars.h"
#include "query/plan/collated_counts.h"
#include "query/plan/distinct_items.h"
#include "query/plan/exists_join.h"
#include "query/plan/group_sharing.h"
#include "query/plan/guarded_arguments.h"
#include "query/plan/join_sides.h"
#include "query/plan/large_tops.h"
#include "query/plan/merged_aggregates.h"
#include "query/plan/one_bucket.h"
#include "query/plan/order_advice.h"
#include "query/plan/ordered_operators.h"
#include "query/plan/plain_ctes.h"
#include "query/plan/plan_analysis.h"
#include "query/plan/series_order.h"
#include "query/plan/shared_time_keys.h"
#include "query/plan/sort_ties.h"
#include "query/plan/window_join_gaps.h"
#include "query/plan/window_join_prevailing.h"
#include "query/plan/window_order.h"
#include "query/reuse/repeatable.h"
#include "query/reuse/stored_misses.h"
#include "query/scan/braids.h"
#include "query/scan/changed_rows.h"
#include "query/scan/reach.h"
#include "query/scan/sift.h"
#include "query/scan/table_scan.h"
#include "query/series/nan_quantiles.h"
#include "query/sums/exact_aggregates.h"
#include "query/types/row_lists.h"

namespace lacuna::query {
namespace {

// One scan, and the row groups that it will read if they can be known before execution.
struct Foreseen {
  ScanPlan* plan;
  ScanShape shape;
  std::vector<RowGroup> row_groups;
  Foresight foresight = Foresight::kExact;
  bool listed = true;  // false if `row_groups` leaves out some that the foresight covers
};

void ListFirstWaves(duck::ClientContext& context, std::span<const Goal> goals, Foreseen& scan) {
  for (const Goal& goal : goals) {
    FirstWave first = FirstWaveOf(context, scan.shape, goal);
    if (!first.decides) scan.foresight = Foresight::kAtLeast;
    std::ranges::move(first.row_groups, std::back_inserter(scan.row_groups));
  }
  SortAndDeduplicate(scan.row_groups);
}

bool IsPrunedWhileItRuns(duck::LogicalGet& get) {
  const ScanPlan& plan = *PlanOf(get);
  return get.dynamic_filters || plan.unfetched || !plan.late_conditions.empty();
}

bool CanBeListed(duck::LogicalGet* get) {
  return PlanOf(*get)->goals.empty() && !PlanOf(*get)->on_demand && !IsPrunedWhileItRuns(*get);
}

Foreseen Foresee(duck::ClientContext& context, duck::LogicalGet& get, MergedAggregates& merged) {
  Foreseen scan = {PlanOf(get), ShapeOf(get)};
  const ScanPlan& plan = *scan.plan;
  const bool explaining = QueryState::Of(context).mode == Mode::kExplain;
  if (!plan.goals.empty()) {
    ListFirstWaves(context, plan.goals, scan);
  } else if (plan.on_demand) {
    if (explaining) ListFirstWaves(context, {{Goal{1, plan.on_demand->key}}}, scan);
    scan.foresight = Foresight::kAtLeast;
  } else if (IsPrunedWhileItRuns(get)) {
    scan.foresight = Foresight::kAtMost;
    scan.listed = false;
  } else {
    auto all = explaining ? std::nullopt : merged.List(get, scan.shape);
    scan.listed = all.has_value();
    scan.plan->many_waves = !explaining && !all;
    if (all) scan.row_groups = *std::move(all);
  }
  return scan;
}

void Explain(duck::ClientContext& context, std::deque<Foreseen>& scans) {
  QueryState& query = QueryState::Of(context);
  std::vector<ScanPart> parts;
  for (Foreseen& scan : scans) {
    query.foresight = std::max(query.foresight, scan.foresight);
    OrderAdvisor advisor(context, scan.shape);
    const auto sift = [&] {
      if (!Sift(context, scan.shape, scan.row_groups))
        query.foresight = std::max(query.foresight, Foresight::kAtMost);
    };
    if (!scan.listed) {
      TreeWalk walk(context, scan.shape);
      walk.TakeSample();
      const TreeWalk::Amount amount = {.footer_bytes = query.options().scan_footer_bytes_max};
      for (scan.row_groups = walk.Next(amount).row_groups; !walk.done();) {
        sift();
        query.Check(query.source().Explain(ListNeedsToAwait(query, scan.shape, scan.row_groups)));
        advisor.Add(scan.row_groups);
        scan.row_groups.clear();
        scan.row_groups = walk.Next(amount).row_groups;
      }
    }
    sift();
    advisor.Add(scan.row_groups);
    if (const auto advice = advisor.Advice()) query.advice.push_back(*advice);
    parts.push_back({&scan.shape, scan.row_groups});
  }
  query.Check(query.source().Explain(ListNeedsToAwait(query, parts)));
  for (Foreseen& scan : scans) {
    if (scan.foresight != Foresight::kExact) continue;
    scan.plan->wave = std::make_shared<Wave>(std::move(scan.row_groups));
  }
}

// Returns whether that was all that the query needs.
bool StartKnownFill(duck::ClientContext& context, std::deque<Foreseen>& scans,
                    MergedAggregates& merged) {
  const size_t unknown = std::erase_if(scans, [](const Foreseen& scan) {
    return !scan.listed || scan.foresight != Foresight::kExact;
  });
  std::vector<ScanPart> parts;
  parts.reserve(scans.size());
  for (Foreseen& scan : scans) {
    if (!merged.IsAbridged(*scan.plan)) Sift(context, scan.shape, scan.row_groups);
    parts.push_back({&scan.shape, scan.row_groups});
  }
  QueryState& query = QueryState::Of(context);
  const auto fill = query.StartFillIfItFits(ListNeedsToAwait(query, parts));
  if (!fill) {  // Each scan then makes its own series of fills.
    for (Foreseen& scan : scans) {
      ReleaseEarlyFills(query, scan.row_groups);
      if (merged.IsAbridged(*scan.plan)) continue;
      scan.plan->sifted = std::make_shared<std::vector<RowGroup>>(std::move(scan.row_groups));
    }
    return false;
  }
  for (Foreseen& scan : scans) {
    auto wave = std::make_shared<Wave>(std::move(scan.row_groups), *fill, scans.size() > 1);
    if (merged.IsAbridged(*scan.plan)) {
      merged.TakeAbridged(*scan.plan, std::move(wave));
    } else {
      scan.plan->wave = std::move(wave);
    }
  }
  return unknown == 0;
}

bool WillExecute(const duck::LogicalOperator& plan) {
  return plan.type != duck::LogicalOperatorType::LOGICAL_EXPLAIN ||
         plan.Cast<duck::LogicalExplain>().explain_type == duck::ExplainType::EXPLAIN_ANALYZE;
}

void PlanFills(duck::OptimizerExtensionInput& input,
               duck::unique_ptr<duck::LogicalOperator>& plan) {
  QueryState& query = QueryState::Of(input.context);
  query.known_misses = StoredMissesFor;
  PlanExistsAsJoins(input.context, *plan);
  const auto gets = AnalyzePlan(input.optimizer.binder, plan);
  if (!WillExecute(*plan)) return;
  MergedAggregates merged(input.optimizer.binder, *plan,
                          query.mode == Mode::kFetch && std::ranges::all_of(gets, CanBeListed));
  std::deque<Foreseen> scans;
  for (duck::LogicalGet* get : gets) scans.push_back(Foresee(input.context, *get, merged));
  if (query.mode == Mode::kExplain) {
    Explain(input.context, scans);
    if (query.reuse != nullptr) merged.Merge(plan);
  } else if (query.mode == Mode::kRun) {
    StartKnownFill(input.context, scans, merged);
    // EXPLAIN ANALYZE shows the work of the engine's own operators.
    if (plan->type == duck::LogicalOperatorType::LOGICAL_EXPLAIN) return;
    merged.Merge(plan);
    return;
  } else if (query.mode == Mode::kPrecompute) {
    StartKnownFill(input.context, scans, merged);
    merged.Merge(plan);
  } else if (!StartKnownFill(input.context, scans, merged)) {
    // So that it fetches all that a run would.
    merged.Merge(plan);
    return;
  } else {
    merged.FinishFetch();
  }
  plan = duck::make_uniq<duck::LogicalEmptyResult>(std::move(plan));
}

}  // namespace

void RegisterFillPlanner(duck::DatabaseInstance& database) {
  RegisterAsofLimit(database);
  // It wraps grouping keys in functions through which a join's keys could no longer prune.
  duck::DBConfig::GetConfig(database).options.disabled_optimizers.insert(
      duck::OptimizerType::COMPRESSED_MATERIALIZATION);
  duck::OptimizerExtension extension;
  extension.pre_optimize_function = [](duck::OptimizerExtensionInput& input,
                                       duck::unique_ptr<duck::LogicalOperator>& plan) {
    CheckPlanRepeats(input.context, *plan);
    CollateCounts(input.context, *plan);
    NoteDependence(input.context, DependenceOf(*plan));
    CompareRowsByFields(input.context, *plan);
    ShareTimeKeysOfAsofJoins(input.context, *plan);
    ApplyTolerancesAfterAsofJoins(input.optimizer.binder, plan);
    InlinePlainCtes(*plan);
    WeighJoinedScans(input.context, *plan);
    GuardFilteredArguments(*plan);
    RowOrder order(input.optimizer.binder, plan);
    OrderDistinctItemsOfWindows(order);
    if (ReadsOnlyChangedRows(input.context)) SortAnswer(order);
    NoteAsofOrders(order);
    OrderWeightedAggregates(order);
    SettleTies(order);
    // PostgreSQL, too, gives rows as a window has sorted them.
    KeepOrderInWindows(order,
                       /*restores=*/!QueryState::Of(input.context).dialect.postgres);
    TurnGapsIntoBounds(input.context, plan);
    HidePrevailingJoins(order, plan);
  };
  extension.optimize_function = [](duck::OptimizerExtensionInput& input,
                                   duck::unique_ptr<duck::LogicalOperator>& plan) {
    ShareTimeKeysOfBands(input.context, *plan);
    RestorePrevailingJoins(*plan);
    LetQuantilesTakeNan(*plan);
    RoundAggregatesOnce(*plan);
    GatherWeightedAggregates(input.context, *plan);
    ShowKeysOfExtremes(*plan);
    TryOneBucketFirst(input.context, *plan);
    PlanFills(input, plan);
    CompareTiesInExtremes(input.context, *plan);
    PlanLargeTops(input.optimizer.binder, plan);
    PlanOrderedOperators(input.context, plan);
    PlanBars(input.context, plan);
    PlanSharedGroups(input.context, plan);
  };
  duck::DBConfig::GetConfig(database).optimizer_extensions.push_back(std::move(extension));
}

}  // namespace lacuna::query
