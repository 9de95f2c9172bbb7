#include "query/plan/bars.h"

#include <algorithm>
#include <atomic>
#include <functional>
#include <optional>

#include "base/mutex.h"
#include "duckdb/execution/physical_plan_generator.hpp"
#include "duckdb/planner/expression/list.hpp"
#include "duckdb/planner/operator/list.hpp"
#include "query/plan/memory_steps.h"
#include "query/plan/substitute.h"
#include "query/prune/key_set.h"
#include "query/series/bar_table.h"
#include "query/shared_groups/min_max.h"
#include "query/types/bound_values.h"

namespace lacuna::query {
namespace {

using duck::BoundAggregateExpression;
using duck::ExpressionClass;
using duck::LogicalOperator;
using Type = duck::LogicalOperatorType;

// Each thread numbers the keys for itself, and a new key costs as much as the engine's grouping of
// several rows.
constexpr size_t kFewKeysMax = 50'000;
constexpr size_t kRowsPerKeyMin = 8;

class PhysicalBars : public duck::PhysicalOperator {
 public:
  PhysicalBars(duck::PhysicalPlan& plan, const LogicalOperator& op, BarSpec spec,
               std::function<void()> decline)
      : PhysicalOperator(plan, duck::PhysicalOperatorType::EXTENSION, op.types,
                         op.estimated_cardinality),
        spec_(std::move(spec)),
        decline_(std::move(decline)) {}

  std::string GetName() const override { return "BARS"; }
  bool IsSink() const override { return true; }
  bool ParallelSink() const override { return true; }
  bool IsSource() const override { return true; }
  bool ParallelSource() const override { return true; }
  duck::OrderPreservationType SourceOrder() const override {
    return duck::OrderPreservationType::NO_ORDER;
  }

  duck::unique_ptr<duck::GlobalSinkState> GetGlobalSinkState(
      duck::ClientContext& /*context*/) const override {
    return duck::make_uniq<Tables>();
  }
  duck::unique_ptr<duck::LocalSinkState> GetLocalSinkState(
      duck::ExecutionContext& /*context*/) const override {
    return duck::make_uniq<Adding>();
  }
  duck::unique_ptr<duck::GlobalSourceState> GetGlobalSourceState(
      duck::ClientContext& /*context*/) const override {
    return duck::make_uniq<Parts>(sink_state->Cast<Tables>().all.size());
  }
  duck::unique_ptr<duck::LocalSourceState> GetLocalSourceState(
      duck::ExecutionContext& /*context*/, duck::GlobalSourceState& /*parts*/) const override {
    return duck::make_uniq<Giving>();
  }

  duck::SinkResultType Sink(duck::ExecutionContext& context, duck::DataChunk& rows,
                            duck::OperatorSinkInput& input) const override {
    auto& adding = input.local_state.Cast<Adding>();
    std::unique_ptr<BarTable>& table = adding.table;
    if (!table) table = std::make_unique<BarTable>(context.client, spec_);
    table->Add(rows);
    adding.rows += rows.size();
    if (decline_ && table->keys() > std::max(kFewKeysMax, adding.rows / kRowsPerKeyMin)) decline_();
    return duck::SinkResultType::NEED_MORE_INPUT;
  }

  duck::SinkCombineResultType Combine(duck::ExecutionContext& /*context*/,
                                      duck::OperatorSinkCombineInput& input) const override {
    auto& tables = input.global_state.Cast<Tables>();
    const MutexLock lock(tables.mutex);
    if (auto& table = input.local_state.Cast<Adding>().table)
      tables.all.push_back(std::move(table));
    return duck::SinkCombineResultType::FINISHED;
  }

  duck::SourceResultType GetData(duck::ExecutionContext& context, duck::DataChunk& out,
                                 duck::OperatorSourceInput& input) const override {
    std::optional<MergedBars>& bars = input.local_state.Cast<Giving>().bars;
    while (!bars || !bars->Next(out)) {
      const size_t part = input.global_state.Cast<Parts>().next++;
      if (part >= kBarParts) return duck::SourceResultType::FINISHED;
      bars.emplace(context.client, spec_, sink_state->Cast<Tables>().all, part);
    }
    return duck::SourceResultType::HAVE_MORE_OUTPUT;
  }

 private:
  struct Tables : duck::GlobalSinkState {
    Mutex mutex;  // until all rows have come
    std::vector<std::unique_ptr<BarTable>> all;
  };
  struct Adding : duck::LocalSinkState {
    std::unique_ptr<BarTable> table;
    size_t rows = 0;
  };
  struct Parts : duck::GlobalSourceState {
    explicit Parts(size_t tables) : threads(std::max<size_t>(tables, 1)) {}
    duck::idx_t MaxThreads() override { return threads; }
    const size_t threads;
    std::atomic<size_t> next = 0;
  };
  struct Giving : duck::LocalSourceState {
    std::optional<MergedBars> bars;
  };

  const BarSpec spec_;
  const std::function<void()> decline_;  // null if the answer may have begun
};

class LogicalBars : public Substitute {
 public:
  LogicalBars(size_t bucket, std::function<void()> decline)
      : bucket_(bucket), decline_(std::move(decline)) {}

  duck::PhysicalOperator& CreatePlan(duck::ClientContext& /*context*/,
                                     duck::PhysicalPlanGenerator& planner) override {
    auto& op = children[0]->Cast<duck::LogicalAggregate>();
    BarSpec spec = {.bar_bytes = sizeof(Bar)};
    for (size_t i = 0; i < op.groups.size(); ++i) {
      if (i != bucket_) spec.places.push_back(i);
    }
    spec.places.push_back(bucket_);
    for (const size_t i : spec.places) spec.values.push_back(std::move(op.groups[i]));
    for (ExpressionPtr& expression : op.expressions) {
      spec.calls.push_back(
          {duck::unique_ptr_cast<duck::Expression, BoundAggregateExpression>(std::move(expression)),
           spec.values.size(), spec.bar_bytes});
      BoundAggregateExpression& call = *spec.calls.back().aggregate;
      UseQuickMinMax(call);
      for (const ExpressionPtr& argument : call.children) spec.values.push_back(argument->Copy());
      if (call.filter) spec.values.push_back(call.filter->Copy());
      spec.bar_bytes += duck::AlignValue(call.function.state_size(call.function));
    }
    auto& input = planner.CreatePlan(*op.children[0]);
    auto& bars = planner.Make<PhysicalBars>(op, std::move(spec), decline_);
    bars.children.push_back(input);
    return bars;
  }

 private:
  const size_t bucket_;
  const std::function<void()> decline_;
};

// `value` is over the rows of `op`.
bool IsBucket(const duck::Expression& value, const LogicalOperator& op) {
  if (value.GetExpressionClass() == ExpressionClass::BOUND_FUNCTION) {
    const std::string& name = value.Cast<duck::BoundFunctionExpression>().function.name;
    return (name == "time_bucket" || name == "date_trunc") && KeySet::Takes(value.return_type);
  }
  if (value.GetExpressionClass() != ExpressionClass::BOUND_COLUMN_REF ||
      op.type != Type::LOGICAL_PROJECTION) {
    return false;
  }
  const size_t column = value.Cast<duck::BoundColumnRefExpression>().binding.column_index;
  return IsBucket(*op.expressions[column], *op.children[0]);
}

bool IsKnown(const ExpressionPtr& expression) {
  const auto& call = expression->Cast<BoundAggregateExpression>();
  return !call.IsDistinct() && !call.order_bys && call.function.destructor == nullptr &&
         call.function.combine != nullptr;
}

void Replace(duck::ClientContext& context, duck::unique_ptr<LogicalOperator>& plan,
             BeforeAnswer before_answer) {
  if (plan->type == Type::LOGICAL_RECURSIVE_CTE ||
      duck::ClientConfig::GetConfig(context).force_external)
    return;
  for (auto& child : plan->children)
    Replace(context, child, BeforeAnswerBelow(*plan, before_answer));
  if (plan->type != Type::LOGICAL_AGGREGATE_AND_GROUP_BY) return;
  auto& op = plan->Cast<duck::LogicalAggregate>();
  const auto bucket = std::ranges::find_if(
      op.groups, [&](auto& group) { return IsBucket(*group, *op.children[0]); });
  // The keys are numbered quickly only if there is one, and it comes with a dictionary.
  if (bucket == op.groups.end() || op.groups.size() > 2 || op.grouping_sets.size() > 1 ||
      !op.grouping_functions.empty() || !std::ranges::all_of(op.expressions, IsKnown) ||
      !std::ranges::all_of(op.groups, [](auto& group) { return IsOrdered(group->return_type); })) {
    return;
  }
  if (HasTakenStep(context, MemoryStep::kLeaveBars)) return;
  auto bars = duck::make_uniq<LogicalBars>(bucket - op.groups.begin(),
                                           before_answer == BeforeAnswer::kNone
                                               ? nullptr
                                               : WayToDecline(context, MemoryStep::kLeaveBars));
  Substitute::Put(context, std::move(bars), plan);
}

}  // namespace

void PlanBars(duck::ClientContext& context, duck::unique_ptr<LogicalOperator>& plan) {
  Replace(context, plan, BeforeAnswer::kFirst);
}

}  // namespace lacuna::query
