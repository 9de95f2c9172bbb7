#include "query/schedulers.h"

#include <algorithm>
#include <atomic>
#include <memory>

#include "duckdb/execution/operator/aggregate/physical_ungrouped_aggregate.hpp"
#include "duckdb/execution/operator/scan/physical_column_data_scan.hpp"
#include "duckdb/execution/operator/scan/physical_table_scan.hpp"
#include "duckdb/parallel/chosen_scheduler.hpp"
#include "duckdb/parallel/task_scheduler.hpp"
#include "duckdb/planner/expression/bound_aggregate_expression.hpp"
#include "duckdb/storage/object_cache.hpp"
#include "query/order/parts.h"
#include "query/scan/table_scan.h"

namespace lacuna::query {
namespace {

constexpr const char* kKey = duck::ChosenScheduler::KEY;
// A sort or a grouping of more rows than this gains from other threads.
constexpr uint64_t kRowsMax = 150'000;
// For a row group's chunks and a batch of the result.
constexpr uint64_t kLightThreadBytes = uint64_t{32} << 20;

// Kept by the database.
struct LightScheduler : duck::ObjectCacheEntry {
  explicit LightScheduler(duck::DatabaseInstance& database) : scheduler(database) {}
  static std::string ObjectType() { return kKey; }
  std::string GetObjectType() override { return kKey; }

  duck::TaskScheduler scheduler;
  std::atomic<bool> taken = false;
};

// A context's scheduler, if that is not the database's own.
struct Choice : duck::ChosenScheduler {
  bool solo = false;
};

// Null if there is none, or it is taken. It is free again once the result is dropped.
std::shared_ptr<duck::TaskScheduler> TakeLightScheduler(duck::DatabaseInstance& database) {
  const auto light = database.GetObjectCache().Get<LightScheduler>(kKey);
  if (!light || light->taken.exchange(true)) return nullptr;
  return {&light->scheduler, [light](duck::TaskScheduler*) { light->taken = false; }};
}

bool IsSmallScan(const duck::PhysicalTableScan& scan) {
  const ScanPlan* plan = PlanOf(scan);
  return plan != nullptr && plan->wave && plan->wave->row_groups.size() <= 1 &&
         std::ranges::all_of(plan->wave->row_groups,
                             [](const RowGroup& row_group) { return row_group.rows <= kRowsMax; });
}

// As that of median() or count(DISTINCT) does, with the rows.
bool MayGrow(const duck::unique_ptr<duck::Expression>& call) {
  const auto& aggregate = call->Cast<duck::BoundAggregateExpression>();
  return aggregate.IsDistinct() || aggregate.function.destructor != nullptr;
}

enum class Weight : uint8_t { kSmall, kLight, kHeavy };

// No operator of a small plan gives more rows than it takes.
Weight WeightOf(const duck::PhysicalOperator& plan) {
  using enum duck::PhysicalOperatorType;
  if (plan.type == DUMMY_SCAN || plan.type == EMPTY_RESULT) return Weight::kSmall;
  if (plan.type == COLUMN_DATA_SCAN) {
    const auto& rows = plan.Cast<duck::PhysicalColumnDataScan>().collection;
    return rows && rows->Count() <= kRowsMax ? Weight::kSmall : Weight::kHeavy;
  }
  if (plan.type == TABLE_SCAN) {
    return IsSmallScan(plan.Cast<duck::PhysicalTableScan>()) ? Weight::kSmall : Weight::kLight;
  }
  if (plan.children.size() != 1) return Weight::kHeavy;
  const Weight below = WeightOf(plan.children[0].get());
  const Weight if_rows_are_kept = below == Weight::kSmall ? below : Weight::kHeavy;
  switch (plan.type) {
    case EXPRESSION_SCAN:  // VALUES, as for a count that the root has answered
    case FILTER:
    case PROJECTION:
    case LIMIT:
    case STREAMING_LIMIT:
      return below;
    case UNGROUPED_AGGREGATE:
      return std::ranges::any_of(plan.Cast<duck::PhysicalUngroupedAggregate>().aggregates, MayGrow)
                 ? if_rows_are_kept
                 : below;
    case PERFECT_HASH_GROUP_BY:
    case HASH_GROUP_BY:
    case TOP_N:
    case ORDER_BY:
      return if_rows_are_kept;
    default:
      return dynamic_cast<const PartsOperator*>(&plan) != nullptr ? if_rows_are_kept
                                                                  : Weight::kHeavy;
  }
}

}  // namespace

void StartLightScheduler(duck::DatabaseInstance& database, size_t threads_max) {
  const duck::DBConfigOptions& options = duck::DBConfig::GetConfig(database).options;
  const uint64_t threads = std::min(threads_max, options.maximum_memory / kLightThreadBytes);
  if (threads <= options.maximum_threads) return;
  auto light = duck::make_shared_ptr<LightScheduler>(database);
  light->scheduler.SetThreads(threads, options.external_threads);
  light->scheduler.RelaunchThreads();
  database.GetObjectCache().Put(kKey, std::move(light));
}

void ChooseScheduler(duck::ClientContext& context, const duck::PhysicalOperator& plan) {
  context.registered_state->Remove(kKey);
  const Weight weight = WeightOf(plan);
  auto choice = duck::make_shared_ptr<Choice>();
  if (weight == Weight::kSmall) {
    choice->scheduler = std::make_shared<duck::TaskScheduler>(*context.db);  // It has no threads.
    choice->solo = true;
  } else if (weight == Weight::kLight && !duck::ClientConfig::GetConfig(context).force_external) {
    // A plan that proves too heavy runs again with `force_external`, and so without these threads.
    choice->scheduler = TakeLightScheduler(*context.db);
  }
  if (choice->scheduler) context.registered_state->Insert(kKey, std::move(choice));
}

bool RunsSolo(duck::ClientContext& context) {
  const auto choice = context.registered_state->Get<Choice>(kKey);
  return choice && choice->solo;
}

}  // namespace lacuna::query
