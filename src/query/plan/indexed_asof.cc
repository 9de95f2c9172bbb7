#include "query/plan/indexed_asof.h"

#include <algorithm>
#include <array>
#include <limits>
#include <optional>
#include <utility>

#include "base/mutex.h"
#include "duckdb/execution/expression_executor.hpp"
#include "duckdb/execution/operator/join/physical_join.hpp"
#include "duckdb/execution/physical_plan_generator.hpp"
#include "duckdb/planner/operator/logical_comparison_join.hpp"
#include "duckdb/storage/buffer_manager.hpp"
#include "query/order/streamed_asof.h"
#include "query/plan/asof_index.h"
#include "query/plan/asof_streaming.h"
#include "query/plan/asof_ties.h"
#include "query/plan/join_conditions.h"
#include "query/plan/substitute.h"
#include "query/prune/key_set.h"
#include "query/scan/asof_sieves.h"
#include "query/types/bound_values.h"
#include "query/types/expressions.h"

namespace lacuna::query {
namespace {

using duck::DataChunk;
using duck::ExpressionType;
using duck::idx_t;
using duck::JoinType;
using duck::LogicalOperator;

// Keys that are this far apart in number share a hint.
constexpr size_t kHints = 16'384;
constexpr size_t kPrefetchRows = 16;

// Works out the keys and times of one side's rows. For one thread.
class SideReader : public TimedKeys {
 public:
  // `expressions` are the keys and then the time. With `reversed`, later times come out smaller.
  SideReader(duck::ClientContext& context, const duck::vector<ExpressionPtr>& expressions,
             bool reversed)
      : executor_(context, expressions), reversed_(reversed) {
    duck::vector<duck::LogicalType> types;
    for (const ExpressionPtr& expression : expressions) types.push_back(expression->return_type);
    values_.Initialize(context, types);
  }

  void Read(DataChunk& rows, const KeyReader::Lookup& lookup) {
    values_.Reset();
    executor_.Execute(rows, values_);
    TimedKeys::Read(values_, reversed_, lookup);
  }

 private:
  duck::ExpressionExecutor executor_;
  DataChunk values_;
  bool reversed_;
};

AsofShape TakeShape(duck::LogicalComparisonJoin& join) {
  AsofShape shape = {
      .types = join.types,
      .left_columns = KeptColumns(join.left_projection_map, join.children[0]->types.size()),
      .right_columns = KeptColumns(join.right_projection_map, join.children[1]->types.size()),
      .keeps_unmatched = join.join_type == JoinType::LEFT};
  std::ranges::stable_partition(join.conditions, IsEquality);
  for (duck::JoinCondition& condition : join.conditions) {
    shape.left_values.push_back(std::move(condition.left));
    shape.right_values.push_back(std::move(condition.right));
  }
  const ExpressionType by = join.conditions.back().comparison;
  shape.looks_ahead =
      by == ExpressionType::COMPARE_LESSTHAN || by == ExpressionType::COMPARE_LESSTHANOREQUALTO;
  shape.strict =
      by == ExpressionType::COMPARE_LESSTHAN || by == ExpressionType::COMPARE_GREATERTHAN;
  return shape;
}

class PhysicalIndexedAsof : public duck::PhysicalJoin {
 public:
  PhysicalIndexedAsof(duck::PhysicalPlan& plan, duck::LogicalComparisonJoin& join,
                      duck::PhysicalOperator& left, duck::PhysicalOperator& right, AsofShape shape,
                      ExpressionPtr order)
      : PhysicalJoin(plan, join, duck::PhysicalOperatorType::EXTENSION, join.join_type,
                     join.estimated_cardinality),
        shape_(std::move(shape)),
        order_(std::move(order)) {
    children.push_back(left);
    children.push_back(right);
  }

  std::string GetName() const override { return "INDEXED_ASOF_JOIN"; }
  bool IsSink() const override { return true; }
  bool ParallelSink() const override { return true; }
  bool ParallelOperator() const override { return true; }

  duck::unique_ptr<duck::GlobalSinkState> GetGlobalSinkState(
      duck::ClientContext& /*context*/) const override {
    return duck::make_uniq<Right>();
  }
  duck::unique_ptr<duck::LocalSinkState> GetLocalSinkState(
      duck::ExecutionContext& context) const override {
    return duck::make_uniq<RightThread>(context.client, *this);
  }
  duck::unique_ptr<duck::OperatorState> GetOperatorState(
      duck::ExecutionContext& context) const override {
    return duck::make_uniq<LeftThread>(context.client, *this);
  }

  duck::SinkResultType Sink(duck::ExecutionContext& /*context*/, DataChunk& rows,
                            duck::OperatorSinkInput& input) const override {
    auto& thread = input.local_state.Cast<RightThread>();
    thread.side.Read(rows,
                     [&](std::string_view key, size_t) { return thread.rows->keys.Add(key); });
    DataChunk payload;
    for (const idx_t column : shape_.right_columns) payload.data.emplace_back(rows.data[column]);
    payload.data.emplace_back(order_->return_type);
    thread.order.ExecuteExpression(rows, payload.data.back());
    thread.rows->Append(thread.side.keys, thread.side.times, payload);
    return duck::SinkResultType::NEED_MORE_INPUT;
  }

  duck::SinkCombineResultType Combine(duck::ExecutionContext& /*context*/,
                                      duck::OperatorSinkCombineInput& input) const override {
    auto& right = input.global_state.Cast<Right>();
    const MutexLock lock(right.mutex);
    right.shares.push_back(std::move(input.local_state.Cast<RightThread>().rows));
    return duck::SinkCombineResultType::FINISHED;
  }

  duck::SinkFinalizeType Finalize(duck::Pipeline& /*pipeline*/, duck::Event& /*event*/,
                                  duck::ClientContext& context,
                                  duck::OperatorSinkFinalizeInput& input) const override {
    auto& right = input.global_state.Cast<Right>();
    const MutexLock lock(right.mutex);
    const AsofIndex::Ties ties = {.by_blob = order_->return_type == duck::LogicalType::BLOB,
                                  .reversed = shape_.looks_ahead};
    right.index.emplace(context, std::move(right.shares), ties);
    return duck::SinkFinalizeType::READY;
  }

 protected:
  duck::OperatorResultType ExecuteInternal(duck::ExecutionContext& /*context*/, DataChunk& rows,
                                           DataChunk& out, duck::GlobalOperatorState& /*shared*/,
                                           duck::OperatorState& state) const override {
    auto& thread = state.Cast<LeftThread>();
    if (thread.index == nullptr) {
      auto& right = sink_state->Cast<Right>();
      const MutexLock lock(right.mutex);
      thread.index = &right.index.value();
    }
    const AsofIndex& index = *thread.index;
    thread.side.Read(rows, [&](std::string_view key, size_t) { return index.keys().Find(key); });
    duck::SelectionVector kept(rows.size());
    thread.matches.clear();
    for (size_t row = 0; row < rows.size(); ++row) {
      if (row + kPrefetchRows < rows.size()) {
        const uint32_t soon = thread.side.keys[row + kPrefetchRows];
        if (soon != kNoKey) index.Prefetch(soon, thread.hints[soon % kHints]);
      }
      const uint32_t key = thread.side.keys[row];
      int64_t time = thread.side.times[row];
      const bool possible =
          key != kNoKey && !(shape_.strict && __builtin_sub_overflow(time, 1, &time));
      const auto* match = possible ? index.Latest(key, time, thread.hints[key % kHints]) : nullptr;
      if (match == nullptr && join_type == JoinType::INNER) continue;
      kept.set_index(thread.matches.size(), row);
      thread.matches.push_back(match);
    }
    out.SetCardinality(thread.matches.size());
    for (size_t i = 0; i < shape_.left_columns.size(); ++i) {
      out.data[i].Reference(rows.data[shape_.left_columns[i]]);
      if (out.size() < rows.size()) out.data[i].Slice(kept, out.size());
    }
    for (size_t i = 0; i < shape_.right_columns.size(); ++i) {
      index.Gather(i, thread.matches, out.data[shape_.left_columns.size() + i]);
    }
    return duck::OperatorResultType::NEED_MORE_INPUT;
  }

 private:
  struct Right : duck::GlobalSinkState {
    Mutex mutex;
    std::vector<std::unique_ptr<AsofRows>> shares;
    std::optional<AsofIndex> index;
  };
  struct RightThread : duck::LocalSinkState {
    RightThread(duck::ClientContext& context, const PhysicalIndexedAsof& join)
        : side(context, join.shape_.right_values, join.shape_.looks_ahead),
          order(context, *join.order_),
          rows(std::make_unique<AsofRows>(duck::BufferAllocator::Get(context))) {}
    SideReader side;
    duck::ExpressionExecutor order;
    std::unique_ptr<AsofRows> rows;
  };
  struct LeftThread : duck::CachingOperatorState {
    LeftThread(duck::ClientContext& context, const PhysicalIndexedAsof& join)
        : side(context, join.shape_.left_values, join.shape_.looks_ahead) {}
    SideReader side;
    const AsofIndex* index = nullptr;
    std::array<size_t, kHints> hints{};
    std::vector<const AsofIndex::Entry*> matches;
  };

  AsofShape shape_;
  ExpressionPtr order_;  // of the right side's rows
};

// The join's last condition is there only to hold the order of its right side.
class IndexedAsof : public Substitute {
 public:
  duck::PhysicalOperator& CreatePlan(duck::ClientContext& /*context*/,
                                     duck::PhysicalPlanGenerator& planner) override {
    auto& join = children[0]->Cast<duck::LogicalComparisonJoin>();
    const bool streams = IsLookedInto(*join.children[1]);
    ExpressionPtr order = std::move(join.conditions.back().right);
    join.conditions.pop_back();
    AsofShape shape = TakeShape(join);
    auto& left = planner.CreatePlan(*join.children[0]);
    auto& right = planner.CreatePlan(*join.children[1]);
    if (streams) return PlanStreamedAsof(planner, left, right, std::move(shape));
    return planner.Make<PhysicalIndexedAsof>(join, left, right, std::move(shape), std::move(order));
  }
};

}  // namespace

bool CanIndex(duck::ClientContext& context, duck::LogicalComparisonJoin& join) {
  if (duck::ClientConfig::GetConfig(context).force_external) return false;
  if (join.join_type != JoinType::INNER && join.join_type != JoinType::LEFT) return false;
  const auto is_known = [](const duck::JoinCondition& condition) {
    const duck::LogicalType& type = condition.left->return_type;
    if (type != condition.right->return_type) return false;
    switch (condition.comparison) {
      case ExpressionType::COMPARE_EQUAL:
        return IsOrdered(type);
      case ExpressionType::COMPARE_LESSTHAN:
      case ExpressionType::COMPARE_LESSTHANOREQUALTO:
      case ExpressionType::COMPARE_GREATERTHAN:
      case ExpressionType::COMPARE_GREATERTHANOREQUALTO:
        return KeySet::Takes(type);
      default:
        return false;
    }
  };
  join.ResolveOperatorTypes();
  return std::ranges::all_of(join.conditions, is_known) &&
         std::ranges::none_of(join.children[1]->types, &duck::LogicalType::IsNested);
}

bool IsStreamedAsof(LogicalOperator& op) {
  return dynamic_cast<IndexedAsof*>(&op) != nullptr && IsLookedInto(*op.children[0]->children[1]);
}

void IndexAsofJoins(duck::ClientContext& context, duck::unique_ptr<LogicalOperator>& plan) {
  for (auto& child : plan->children) IndexAsofJoins(context, child);
  if (plan->type != duck::LogicalOperatorType::LOGICAL_ASOF_JOIN) return;
  auto& join = plan->Cast<duck::LogicalComparisonJoin>();
  if (!CanIndex(context, join)) {
    FoldOrderIntoTime(context, join);
    return;
  }
  duck::JoinCondition& holder = join.conditions.emplace_back();
  holder.right = TakeAsofOrder(join);
  holder.left = Constant(duck::Value(holder.right->return_type));
  holder.comparison = ExpressionType::COMPARE_DISTINCT_FROM;
  Substitute::Put(context, duck::make_uniq<IndexedAsof>(), plan);
}

}  // namespace lacuna::query
