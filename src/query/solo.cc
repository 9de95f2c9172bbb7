#include "query/solo.h"

#include <algorithm>

#include "duckdb/execution/operator/scan/physical_table_scan.hpp"
#include "duckdb/main/client_context_state.hpp"
#include "duckdb/parallel/task_scheduler.hpp"
#include "query/scan/table_scan.h"

namespace lacuna::query {
namespace {

constexpr const char* kStateKey = "lacuna_solo";
// A sort or a grouping of more rows than this gains from other threads.
constexpr uint64_t kRowsMax = 150'000;

// A scheduler with no threads.
struct Solo : duck::ClientContextState {
  explicit Solo(duck::DatabaseInstance& database) : scheduler(database) {}
  duck::TaskScheduler scheduler;
};

bool IsSmallScan(const duck::PhysicalTableScan& scan) {
  const ScanPlan* plan = PlanOf(scan);
  return plan != nullptr && plan->wave && plan->wave->row_groups.size() <= 1 &&
         std::ranges::all_of(plan->wave->row_groups,
                             [](const RowGroup& row_group) { return row_group.rows <= kRowsMax; });
}

// At most one row group, under operators that never give more rows than they take.
bool IsSmall(const duck::PhysicalOperator& plan) {
  using enum duck::PhysicalOperatorType;
  switch (plan.type) {
    case TABLE_SCAN:
      return IsSmallScan(plan.Cast<duck::PhysicalTableScan>());
    case DUMMY_SCAN:
    case EMPTY_RESULT:
      return true;
    case EXPRESSION_SCAN:  // VALUES, as for a count that the root has answered
    case FILTER:
    case PROJECTION:
    case UNGROUPED_AGGREGATE:
    case PERFECT_HASH_GROUP_BY:
    case HASH_GROUP_BY:
    case ORDER_BY:
    case TOP_N:
    case LIMIT:
    case STREAMING_LIMIT:
      return plan.children.size() == 1 && IsSmall(plan.children[0].get());
    default:
      return false;
  }
}

}  // namespace

void ChooseScheduler(duck::ClientContext& context, const duck::PhysicalOperator& plan) {
  if (IsSmall(plan)) {
    context.registered_state->GetOrCreate<Solo>(kStateKey, *context.db);
  } else {
    context.registered_state->Remove(kStateKey);
  }
}

bool RunsSolo(duck::ClientContext& context) {
  return context.registered_state->Get<Solo>(kStateKey) != nullptr;
}

}  // namespace lacuna::query

// DuckDB has no setting for one query's threads. But every query finds its scheduler through this
// function, and the dynamic linker prefers our definition to libduckdb's.
duckdb::TaskScheduler& duckdb::TaskScheduler::GetScheduler(ClientContext& context) {
  using lacuna::query::Solo;
  const auto solo = context.registered_state->Get<Solo>(lacuna::query::kStateKey);
  return solo ? solo->scheduler : context.db->GetScheduler();
}
