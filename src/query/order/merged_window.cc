#include "query/order/merged_window.h"

#include <algorithm>
#include <atomic>
#include <utility>

#include "query/order/window_parts.h"
#include "query/types/expressions.h"

namespace lacuna::query {
namespace {

using duck::BoundWindowExpression;

constexpr size_t kBlockRowsMax = size_t{1} << 17;

const BoundWindowExpression& Longest(const duck::vector<ExpressionPtr>& calls) {
  const auto keys = [](const ExpressionPtr& call) {
    return call->Cast<BoundWindowExpression>().orders.size();
  };
  return (*std::ranges::max_element(calls, {}, keys))->Cast<BoundWindowExpression>();
}

void AddCall(duck::ClientContext& context, const BoundWindowExpression& call, WindowShape& shape) {
  WindowShape::Call& own = shape.calls.emplace_back(MakeWindowKernel(context, call));
  own.peer_keys = call.orders.size();
  own.type = call.return_type;
  shape.looks_ahead |= own.kernel->looks_ahead || (own.kernel->needs_peers && call.orders.empty());
  shape.needs_peers |= own.kernel->needs_peers;
  duck::vector<ExpressionPtr>& values = shape.block.values;
  for (const ExpressionPtr& argument : own.kernel->arguments) {
    const auto is_same = [&](const ExpressionPtr& value) { return value->Equals(*argument); };
    own.arguments.push_back(std::ranges::find_if(values, is_same) - values.begin());
    if (own.arguments.back() == values.size()) values.push_back(argument->Copy());
  }
}

// Our own operators may give their parts only once, or only while the plan runs.
bool CanBeSampled(const duck::PhysicalOperator& input) {
  bool can = input.type != duck::PhysicalOperatorType::EXTENSION && CanReadAsParts(input);
  for (const duck::PhysicalOperator& child : input.children) can = can && CanBeSampled(child);
  return can;
}

class PhysicalMergedWindow : public PartsOperator {
 public:
  PhysicalMergedWindow(duck::PhysicalPlan& plan, duck::vector<duck::LogicalType> output,
                       duck::PhysicalOperator& input, WindowShape shape, bool is_reordered)
      : PartsOperator(plan, std::move(output), input),
        shape_(std::move(shape)),
        streams_(CanReadAsParts(input)),
        is_reordered_(is_reordered),
        is_numbered_(input.AllSourcesSupportBatchIndex()) {}

  std::string GetName() const override { return streams_ ? "STREAMED_WINDOW" : "MERGED_WINDOW"; }
  bool HasParts() const override { return streams_ && !is_reordered_; }
  std::unique_ptr<Parts> MakeParts(duck::ClientContext& context) const override {
    return std::make_unique<WindowParts>(context, shape_, types, PartsOf(context, children[0]));
  }

  duck::unique_ptr<duck::GlobalSourceState> GetGlobalSourceState(
      duck::ClientContext& context) const override {
    auto source = duck::make_uniq<Source>();
    source->parts =
        streams_ ? std::shared_ptr(MakeParts(context)) : sink_state->Cast<Collected>().window;
    source->next = 0;
    return source;
  }
  duck::unique_ptr<duck::LocalSourceState> GetLocalSourceState(
      duck::ExecutionContext&, duck::GlobalSourceState&) const override {
    return duck::make_uniq<SourceThread>();
  }
  duck::SourceResultType GetData(duck::ExecutionContext& /*context*/, duck::DataChunk& out,
                                 duck::OperatorSourceInput& input) const override {
    auto& source = input.global_state.Cast<Source>();
    auto& thread = input.local_state.Cast<SourceThread>();
    duck::DataChunk* rows = thread.reader ? thread.reader->Next() : nullptr;
    for (; rows == nullptr; rows = thread.reader->Next()) {
      thread.part = source.next++;
      if (thread.part >= source.parts->size()) return duck::SourceResultType::FINISHED;
      if (!thread.reader) thread.reader = source.parts->NewReader();
      thread.reader->Open(thread.part);
    }
    out.Reference(*rows);
    return duck::SourceResultType::HAVE_MORE_OUTPUT;
  }
  duck::OperatorPartitionData GetPartitionData(duck::ExecutionContext&, duck::DataChunk&,
                                               duck::GlobalSourceState&,
                                               duck::LocalSourceState& thread,
                                               const duck::OperatorPartitionInfo&) const override {
    return duck::OperatorPartitionData(thread.Cast<SourceThread>().part);
  }

  bool IsSink() const override { return !streams_; }
  bool ParallelSink() const override { return true; }
  duck::OperatorPartitionInfo RequiredPartitionInfo() const override {
    return duck::OperatorPartitionInfo(is_numbered_);
  }
  duck::unique_ptr<duck::GlobalSinkState> GetGlobalSinkState(
      duck::ClientContext& context) const override {
    auto all = duck::make_uniq<Collected>();
    const MutexLock hold(all->mutex);
    all->window = std::make_shared<WindowParts>(context, shape_, types, nullptr);
    return all;
  }
  duck::unique_ptr<duck::LocalSinkState> GetLocalSinkState(duck::ExecutionContext&) const override {
    auto& all = sink_state->Cast<Collected>();
    const MutexLock hold(all.mutex);
    return duck::make_uniq<SinkThread>(*all.window);
  }
  duck::SinkResultType Sink(duck::ExecutionContext& /*context*/, duck::DataChunk& rows,
                            duck::OperatorSinkInput& input) const override {
    auto& thread = input.local_state.Cast<SinkThread>();
    thread.loader.Add(is_numbered_ ? thread.partition_info.batch_index.GetIndex() : 0, rows);
    if (thread.loader.size() >= kBlockRowsMax) Flush(input.global_state, thread);
    return duck::SinkResultType::NEED_MORE_INPUT;
  }
  duck::SinkNextBatchType NextBatch(duck::ExecutionContext&,
                                    duck::OperatorSinkNextBatchInput& input) const override {
    Flush(input.global_state, input.local_state);
    return duck::SinkNextBatchType::READY;
  }
  duck::SinkCombineResultType Combine(duck::ExecutionContext&,
                                      duck::OperatorSinkCombineInput& input) const override {
    Flush(input.global_state, input.local_state);
    return duck::SinkCombineResultType::FINISHED;
  }
  duck::SinkFinalizeType Finalize(duck::Pipeline&, duck::Event&, duck::ClientContext&,
                                  duck::OperatorSinkFinalizeInput& input) const override {
    auto& all = input.global_state.Cast<Collected>();
    const MutexLock hold(all.mutex);
    all.window->Adopt(std::move(all.rows));
    return duck::SinkFinalizeType::READY;
  }

 private:
  struct Source : duck::GlobalSourceState {
    duck::idx_t MaxThreads() override { return parts->threads_max; }
    std::shared_ptr<Parts> parts;
    std::atomic<size_t> next;
  };
  struct SourceThread : duck::LocalSourceState {
    std::unique_ptr<Parts::Reader> reader;
    size_t part = 0;
  };
  struct Collected : duck::GlobalSinkState {
    Mutex mutex;
    std::shared_ptr<WindowParts> window;
    std::vector<std::unique_ptr<Partitions::Rows>> rows LACUNA_GUARDED_BY(mutex);
  };
  struct SinkThread : duck::LocalSinkState {
    explicit SinkThread(WindowParts& window) : loader(window) {}
    WindowParts::Loader loader;
  };

  static void Flush(duck::GlobalSinkState& shared, duck::LocalSinkState& thread) {
    auto rows = thread.Cast<SinkThread>().loader.Finish();
    auto& all = shared.Cast<Collected>();
    const MutexLock hold(all.mutex);
    if (rows) all.rows.push_back(std::move(rows));
  }

  WindowShape shape_;
  bool streams_;
  bool is_reordered_;
  bool is_numbered_;  // The engine says in which order the input's rows belong.
};

}  // namespace

bool CanMergeWindow(duck::ClientContext& context, const duck::vector<ExpressionPtr>& calls) {
  const BoundWindowExpression& longest = Longest(calls);
  const auto is_key = [](const ExpressionPtr& key) { return IsKeyType(key->return_type); };
  const auto is_flat = [](const ExpressionPtr& value) { return IsFlat(value->return_type); };
  return std::ranges::all_of(longest.partitions, is_key) &&
         std::ranges::all_of(longest.orders, is_key, &duck::BoundOrderByNode::expression) &&
         std::ranges::all_of(calls, [&](const ExpressionPtr& one) {
           const auto& call = one->Cast<BoundWindowExpression>();
           if (call.partitions.empty() && call.orders.empty()) return false;
           if (call.IsVolatile() || !is_flat(one) || !longest.PartitionsAreEquivalent(call) ||
               longest.GetSharedOrders(call) != call.orders.size()) {
             return false;
           }
           const auto kernel = MakeWindowKernel(context, call);
           return kernel && std::ranges::all_of(kernel->arguments, is_flat);
         });
}

duck::PhysicalOperator& PlanMergedWindow(duck::ClientContext& context,
                                         duck::PhysicalPlanGenerator& planner,
                                         duck::PhysicalOperator& input,
                                         const duck::vector<ExpressionPtr>& calls,
                                         WindowInput rows) {
  WindowShape shape = {.feeds_answer = rows.feeds_answer,
                       .decline = rows.may_start_late ? nullptr : rows.decline,
                       .used = std::move(rows.used)};
  const BoundWindowExpression& longest = Longest(calls);
  for (const ExpressionPtr& key : longest.partitions) shape.block.groups.push_back(key->Copy());
  for (const duck::BoundOrderByNode& key : longest.orders) shape.block.order.push_back(key.Copy());
  // Parts have their rows in order, and merging keeps it.
  if (rows.order && (shape.block.order.empty() || rows.is_reordered || !CanReadAsParts(input))) {
    shape.block.order.push_back(*std::move(rows.order));
  } else if (shape.block.order.empty()) {
    shape.block.order.emplace_back(duck::OrderType::ASCENDING, duck::OrderByNullType::NULLS_LAST,
                                   Constant(duck::Value::BIGINT(0)));
  }
  duck::vector<duck::LogicalType> types = input.types;
  for (const ExpressionPtr& call : calls) {
    AddCall(context, call->Cast<BoundWindowExpression>(), shape);
    types.push_back(call->return_type);
  }
  if (rows.may_start_late && CanBeSampled(input) &&
      SampleHasNoRuns(context, shape.block, *PartsOf(context, input))) {
    rows.decline();
  }
  return planner.Make<PhysicalMergedWindow>(std::move(types), input, std::move(shape),
                                            rows.is_reordered);
}

}  // namespace lacuna::query
