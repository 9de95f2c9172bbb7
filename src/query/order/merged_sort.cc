#include "query/order/merged_sort.h"

#include <algorithm>
#include <utility>

#include "query/order/merge_sweep.h"
#include "query/query_state.h"
#include "query/types/expressions.h"

namespace lacuna::query {
namespace {

// Spilling is quicker than reading the same rows more often than this.
constexpr uint64_t kReadingsMax = 6;
// Where they can't be spilled, the query is refused rather than read them more often than this.
constexpr uint64_t kReadingsWithoutSpillMax = 256;
constexpr uint64_t kBytesPerThreadMin = uint64_t{256} << 10;
constexpr size_t kFewPartsMax = 4;

bool MayBeTime(const duck::BoundOrderByNode& key) {
  const duck::LogicalType& type = key.expression->return_type;
  return type.InternalType() == duck::PhysicalType::INT64 && !type.IsNumeric();
}

class PhysicalMergedSort : public PartsOperator {
 public:
  PhysicalMergedSort(duck::PhysicalPlan& plan, duck::vector<duck::LogicalType> output,
                     duck::PhysicalOperator& input, BlockShape shape)
      : PartsOperator(plan, std::move(output), input), shape_(std::move(shape)) {}

  std::string GetName() const override { return "STREAMED_ORDER_BY"; }
  duck::OrderPreservationType SourceOrder() const override {
    return duck::OrderPreservationType::FIXED_ORDER;
  }

  duck::unique_ptr<duck::GlobalSourceState> GetGlobalSourceState(
      duck::ClientContext& context) const override {
    return duck::make_uniq<Source>(context, *this);
  }
  duck::unique_ptr<duck::LocalSourceState> GetLocalSourceState(
      duck::ExecutionContext& context, duck::GlobalSourceState& source) const override {
    LACUNA_CHECK(source.Cast<Source>().started.load());
    return duck::make_uniq<Thread>(context.client, shape_);
  }

  duck::SourceResultType GetData(duck::ExecutionContext& /*context*/, duck::DataChunk& out,
                                 duck::OperatorSourceInput& input) const override {
    auto& thread = input.local_state.Cast<Thread>();
    MergeSweep::Piece& piece = thread.piece;
    while (piece.begin == piece.end) {
      piece.block.reset();
      auto next = input.global_state.Cast<Source>().sweep.Next(thread.hands);
      if (!next) return duck::SourceResultType::FINISHED;
      piece = *std::move(next);
    }
    const size_t count = std::min<size_t>(piece.end - piece.begin, STANDARD_VECTOR_SIZE);
    for (size_t i = 0; const Column& column : piece.block->values) {
      if (piece.order.rows().empty()) {
        column.Show(piece.begin, count, out.data[i++]);
      } else {
        column.Gather(piece.order.rows().subspan(piece.begin, count), out.data[i++]);
      }
    }
    piece.begin += count;
    out.SetCardinality(count);
    return duck::SourceResultType::HAVE_MORE_OUTPUT;
  }
  duck::OperatorPartitionData GetPartitionData(duck::ExecutionContext&, duck::DataChunk&,
                                               duck::GlobalSourceState&,
                                               duck::LocalSourceState& thread,
                                               const duck::OperatorPartitionInfo&) const override {
    return duck::OperatorPartitionData(thread.Cast<Thread>().piece.number);
  }

 private:
  struct Source : duck::GlobalSourceState {
    Source(duck::ClientContext& context, const PhysicalMergedSort& sort)
        : sweep(context, sort.shape_, PartsOf(context, sort.children[0])) {
      started.store(true);
    }
    duck::idx_t MaxThreads() override {
      return std::min(sweep.plan().threads, 1 + (sweep.plan().total_bytes / kBytesPerThreadMin));
    }

    MergeSweep sweep;
    // The engine's task queue hands it to the threads. This shows that order to the sanitizer.
    std::atomic<bool> started = false;
  };
  struct Thread : duck::LocalSourceState {
    Thread(duck::ClientContext& context, const BlockShape& shape)
        : hands{nullptr, {context, shape}} {}
    MergeSweep::Hands hands;
    MergeSweep::Piece piece;
  };

  BlockShape shape_;
};

}  // namespace

duck::PhysicalOperator* PlanMergedSort(duck::ClientContext& context,
                                       duck::PhysicalPlanGenerator& planner,
                                       duck::PhysicalOperator& input,
                                       std::span<const duck::BoundOrderByNode> order,
                                       std::span<const duck::idx_t> columns) {
  if (order.empty() || !CanReadAsParts(input)) return nullptr;
  BlockShape shape;
  duck::vector<duck::LogicalType> types;
  for (const duck::BoundOrderByNode& key : order) {
    if (!IsKeyType(key.expression->return_type) || key.expression->IsVolatile()) return nullptr;
    shape.order.push_back(key.Copy());
  }
  for (const duck::idx_t column : columns) {
    types.push_back(input.types[column]);
    if (!IsFlat(types.back())) return nullptr;
    shape.values.push_back(Reference(types.back(), column));
  }
  const std::unique_ptr<Parts> parts = PartsOf(context, input);
  const SweepPlan plan = PlanSweep(context, shape, *parts);
  // Times are in runs even where bounds show no order. Anything else would simply be sorted twice.
  const bool shows_order =
      parts->size() < kFewPartsMax || plan.overlap_max <= parts->size() / 4 * 3;
  if (!shows_order && std::ranges::none_of(order, MayBeTime)) return nullptr;
  const EngineOptions& options = QueryState::Of(context).options();
  const bool can_spill =
      !options.spill_folder.empty() && plan.total_bytes < options.spill_bytes_max / 2;
  const uint64_t readings_max = can_spill ? kReadingsMax : kReadingsWithoutSpillMax;
  if (plan.peak_bytes > plan.room_bytes * (parts->repeatable ? readings_max : 1)) return nullptr;
  return &planner.Make<PhysicalMergedSort>(std::move(types), input, std::move(shape));
}

}  // namespace lacuna::query
