#include "query/plan/merged_aggregates.h"

#include <spdlog/spdlog.h>

#include <algorithm>
#include <numeric>
#include <ranges>
#include <utility>

#include "duckdb/execution/physical_plan_generator.hpp"
#include "duckdb/planner/operator/logical_column_data_get.hpp"
#include "duckdb/planner/operator/logical_extension_operator.hpp"
#include "query/plan/recipe_writer.h"
#include "query/plan/small_side.h"
#include "query/reuse/claimed_scan.h"
#include "query/reuse/merge_run.h"
#include "query/reuse/partial.h"
#include "query/reuse/row_group_keys.h"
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

std::optional<Recipe> AnyRecipeOf(duck::ClientContext& context, duck::LogicalOperator& op,
                                  Listing listing) {
  switch (op.type) {
    case duck::LogicalOperatorType::LOGICAL_AGGREGATE_AND_GROUP_BY:
      return RecipeOf(context, op.Cast<duck::LogicalAggregate>(), listing);
    case duck::LogicalOperatorType::LOGICAL_TOP_N:
      return RecipeOf(context, op.Cast<duck::LogicalTopN>(), listing);
    default:
      return std::nullopt;
  }
}

// Conditions are in no partial's key, so they only choose row groups. The recipe drops the rows.
ScanShape WithoutConditions(ScanShape shape) {
  shape.conditions.clear();
  return shape;
}

Rows Finalize(duck::ClientContext& context, const Recipe& recipe, const std::string& partial) {
  return recipe.top ? TopRows(recipe).Finalize(context, partial)
                    : Accumulator(context, recipe).Finalize(partial);
}

// Null if `compute` throws. The engine's own plan can spill, or may never need the row that failed.
// If it does, it fails in the same way.
template <typename Compute>
auto UnlessItFails(QueryState& query, const Compute& compute) -> decltype(compute()) {
  try {
    return compute();
  } catch (const duck::Exception& exception) {
    query.ThrowIfStopped();
    if (const duck::ErrorData error(exception); error.Type() == duck::ExceptionType::INTERNAL) {
      spdlog::warn("partials could not be merged: {}", error.RawMessage());
    }
    return {};
  }
}

// A join above it may then prune its scan.
bool HasGroups(const duck::LogicalOperator& aggregate) {
  return !aggregate.Cast<duck::LogicalAggregate>().groups.empty();
}

}  // namespace

// A scan that may pass over what is claimed.
struct MergedAggregates::Scan {
  explicit Scan(duck::LogicalGet& scan) : get(scan), read(WithoutConditions(ShapeOf(scan))) {}

  duck::LogicalGet& get;
  const ScanShape read;
  const duck::LogicalOperator* aggregate = nullptr;  // These two are empty if it is only fetched.
  std::optional<Recipe> recipe;
  std::unique_ptr<ClaimedScan> claimed;
  // The rest is for an abridged list.
  bool abridged = false;
  std::optional<MergeRun> run;
  Reused reused;
  std::shared_ptr<const Wave> wave;
};

MergedAggregates::MergedAggregates(duck::Binder& binder, duck::LogicalOperator& plan,
                                   bool only_fetches)
    : binder_(binder),
      context_(binder.context),
      query_(QueryState::Of(context_)),
      only_fetches_(only_fetches) {
  const bool merges = (query_.mode == Mode::kRun || query_.mode == Mode::kPrecompute) &&
                      plan.type != duck::LogicalOperatorType::LOGICAL_EXPLAIN;
  if (merges && query_.reuse != nullptr) FindRecipes(plan);
}

MergedAggregates::~MergedAggregates() = default;

void MergedAggregates::FindRecipes(duck::LogicalOperator& op) {
  auto recipe = UnlessItFails(query_, [&] { return AnyRecipeOf(context_, op, Listing::kToCome); });
  if (!recipe) {
    for (const auto& child : op.children) FindRecipes(*child);
    return;
  }
  Scan& scan = *(scans_[PlanOf(*recipe->scan)] = std::make_unique<Scan>(*recipe->scan));
  scan.aggregate = &op;
  scan.recipe = std::move(recipe);
}

std::optional<std::vector<RowGroup>> MergedAggregates::List(duck::LogicalGet& get,
                                                            const ScanShape& shape) {
  if (only_fetches_) scans_[PlanOf(get)] = std::make_unique<Scan>(get);
  const auto found = scans_.find(PlanOf(get));
  if (found == scans_.end()) return ListRowGroups(context_, shape);
  Scan& scan = *found->second;
  scan.claimed = ClaimedScan::For(context_, shape, ClaimedScan::Trust::kClaims);
  if (!scan.claimed) return ListRowGroups(context_, shape);
  std::optional<std::vector<RowGroup>> listed = scan.claimed->List();
  if (!listed) scan.claimed.reset();
  if (!listed || !scan.claimed->passes_over()) return listed;
  Sift(context_, shape, *listed);
  if (only_fetches_ || ListWhatMustBeRead(scan, *listed)) {
    scan.abridged = true;
    query_.proven_bytes += scan.claimed->ProvenBytesPassedOver();
    return listed;
  }
  scan.run.reset();
  scan.claimed = ClaimedScan::For(context_, shape, ClaimedScan::Trust::kNone);
  listed = scan.claimed->List();
  if (!listed) scan.claimed.reset();
  return listed;
}

// Opens what was passed over, wherever the store lacks its partials. Returns false if the scan
// should be listed in full.
bool MergedAggregates::ListWhatMustBeRead(Scan& scan, std::vector<RowGroup>& listed) {
  for (RecalledPartials known;;) {
    std::vector<size_t> places;
    MergeTree tree = scan.claimed->TreeWith(listed, places);
    // The engine itself aggregates a single row group.
    if (tree.pieces().empty() || tree.pieces().back().row_groups == 1) return false;
    scan.run.emplace(context_, *scan.recipe, scan.read, std::move(tree), std::move(places));
    const std::optional<Reused> reused = scan.run->Recall(known);
    if (!reused || reused->row_groups == 0) return false;
    scan.reused = *reused;
    const std::vector<size_t> unlisted = scan.run->Unlisted();
    if (unlisted.empty()) return true;
    scan.claimed->Open(unlisted);
    std::optional<std::vector<RowGroup>> more = scan.claimed->List();
    if (!more) return false;
    Sift(context_, ShapeOf(scan.get), *more);
    const auto earlier = std::ssize(listed);
    std::ranges::move(*more, std::back_inserter(listed));
    std::ranges::inplace_merge(listed, listed.begin() + earlier, {}, &RowGroup::first_row);
  }
}

bool MergedAggregates::IsAbridged(const ScanPlan& plan) const {
  const auto found = scans_.find(&plan);
  return found != scans_.end() && found->second->abridged;
}

void MergedAggregates::TakeAbridged(const ScanPlan& plan, std::shared_ptr<const Wave> wave) {
  scans_.at(&plan)->wave = std::move(wave);
}

// Leaves the scan's plan as it would be had nothing been claimed.
void MergedAggregates::ListInFull(Scan& scan) {
  scan.abridged = false;
  scan.run.reset();
  scan.wave.reset();
  // The next fill must not count these chunks as missing too, and a series needs their room.
  query_.FinishFills();
  ScanPlan& plan = *PlanOf(scan.get);
  const ScanShape shape = ShapeOf(scan.get);
  scan.claimed = ClaimedScan::For(context_, shape, ClaimedScan::Trust::kNone);
  std::optional<std::vector<RowGroup>> all = scan.claimed->List();
  plan.many_waves = !all;
  if (!all) return;
  Sift(context_, shape, *all);
  if (const auto fill = query_.StartFillIfItFits(ListNeedsToAwait(query_, shape, *all))) {
    plan.wave = std::make_shared<Wave>(*std::move(all), *fill);
  } else {
    ReleaseEarlyFills(query_, *all);
    plan.sifted = std::make_shared<std::vector<RowGroup>>(*std::move(all));
  }
}

// Null if its fill did not fit, if the partials are too large, or if a claim has fallen meanwhile.
Rows MergedAggregates::ComputeAbridged(Scan& scan) {
  const auto partial = scan.wave ? scan.run->Finish(scan.wave) : nullptr;
  if (!partial) return nullptr;
  Rows rows = Finalize(context_, *scan.recipe, *partial);
  if (!scan.claimed->Settle(scan.run->tree(), scan.wave->row_groups)) return nullptr;
  query_.reuse->Count(scan.reused);
  return rows;
}

// Null if the engine is to compute it.
Rows MergedAggregates::Compute(duck::LogicalOperator& root, duck::LogicalOperator& op) {
  const auto found =
      std::ranges::find(scans_, &op, [](const auto& entry) { return entry.second->aggregate; });
  Scan* const scan = found == scans_.end() ? nullptr : found->second.get();
  if (scan != nullptr && scan->abridged) {
    if (Rows rows = UnlessItFails(query_, [&] { return ComputeAbridged(*scan); })) return rows;
    ListInFull(*scan);
  }
  const std::optional<Recipe> recipe = AnyRecipeOf(context_, op, Listing::kDone);
  if (!recipe) return nullptr;
  const ScanShape shape = ShapeOf(*recipe->scan);
  std::optional<RowGroupKeys> keys = RowGroupKeys::For(shape);
  if (!keys) return nullptr;
  ScanPlan& plan = *PlanOf(*recipe->scan);
  if (!plan.wave && !plan.goals.empty() && !StartRankedScan(context_, plan, shape)) return nullptr;
  // In a series, giving up means fetching again. Only repeatable rounding is worth that.
  const bool may_be_series = query_.mode == Mode::kRun && MayRound(op);
  std::shared_ptr<const Wave> wave = plan.wave;
  if (plan.sifted) {
    if (may_be_series) wave = std::make_shared<Wave>(*plan.sifted);
  } else if (!wave) {
    wave = StartJoinedScan(context_, root, plan, shape, may_be_series);
  }
  if (!wave || wave->row_groups.empty()) return nullptr;
  ClaimedScan* const claimed = scan != nullptr && plan.wave ? scan->claimed.get() : nullptr;
  std::vector<size_t> places(wave->row_groups.size());
  std::iota(places.begin(), places.end(), 0);
  MergeTree tree = claimed != nullptr ? claimed->TreeWith(wave->row_groups, places)
                                      : MergeTree(keys->StripsOf(wave->row_groups));
  const ScanShape read = WithoutConditions(shape);
  MergeRun run(context_, *recipe, read, std::move(tree), std::move(places));
  const std::optional<Reused> reused = [&, known = RecalledPartials()]() mutable {
    return run.Recall(known);
  }();
  Rows rows;
  if (query_.mode != Mode::kExplain) {
    const auto partial = reused ? run.Finish(wave) : nullptr;
    // The scan's own fill must not count these chunks as missing too, and a series needs their
    // room.
    if (!plan.wave && (!partial || !wave->fill)) query_.FinishFills();
    if (!partial) return nullptr;
    rows = Finalize(context_, *recipe, *partial);
    if (claimed != nullptr) claimed->Settle(run.tree(), wave->row_groups);
  }
  if (reused && reused->row_groups > 0) query_.reuse->Count(*reused);
  return rows;
}

// A join's right side goes first, since its result may be what the left side is joined with.
void MergedAggregates::Visit(const duck::unique_ptr<duck::LogicalOperator>& root,
                             duck::unique_ptr<duck::LogicalOperator>& plan, bool joined) {
  joined = joined || IsJoin(*plan);
  for (auto& child : plan->children | std::views::reverse) Visit(root, child, joined);
  Rows rows = UnlessItFails(query_, [&] { return Compute(*root, *plan); });
  if (!rows) return;
  if (MayRound(*plan) && (HasJoin(*plan) || (joined && HasGroups(*plan)))) {
    NoteDependence(context_, Dependence::kVersion);
  }
  // Another operator may come to have its address.
  std::erase_if(scans_, [&](const auto& entry) { return entry.second->aggregate == plan.get(); });
  plan = duck::make_uniq<KnownRows>(binder_, plan->GetColumnBindings(), std::move(rows));
}

void MergedAggregates::Merge(duck::unique_ptr<duck::LogicalOperator>& plan) {
  // A fetch that has to be run reads its scans after all.
  for (const auto& scan : std::views::values(scans_)) {
    if (scan->abridged && scan->aggregate == nullptr) ListInFull(*scan);
  }
  Visit(plan, plan, /*joined=*/false);
}

void MergedAggregates::FinishFetch() {
  query_.FinishFills();
  const auto settle = [](Scan& scan, const Wave& wave) {
    std::vector<size_t> places;
    return scan.claimed->Settle(scan.claimed->TreeWith(wave.row_groups, places), wave.row_groups);
  };
  for (const auto& [plan, scan] : scans_) {
    if (scan->abridged && !settle(*scan, *scan->wave)) ListInFull(*scan);
    if (scan->claimed && plan->wave) settle(*scan, *plan->wave);
  }
}

}  // namespace lacuna::query
