#include "query/order/parts.h"

#include <algorithm>
#include <array>
#include <utility>

#include "duckdb/execution/operator/filter/physical_filter.hpp"
#include "duckdb/execution/operator/projection/physical_projection.hpp"
#include "duckdb/parallel/meta_pipeline.hpp"
#include "duckdb/parallel/thread_context.hpp"
#include "query/scan/braids.h"
#include "query/scan/part_bounds.h"
#include "query/scan/row_group_reader.h"
#include "query/scan/table_scan.h"
#include "query/types/bound_values.h"

namespace lacuna::query {
namespace {

using duck::DataChunk;
using duck::PhysicalOperatorType;
using format::Bounds;

std::shared_ptr<const Wave> WaveOf(const duck::PhysicalTableScan& scan) {
  const ScanPlan* plan = PlanOf(scan);
  if (plan == nullptr) return nullptr;
  return plan->wave ? plan->wave : plan->unfetched;
}

class ScanParts : public Parts {
 public:
  ScanParts(duck::ClientContext& context, const duck::PhysicalTableScan& scan)
      : context_(context), scan_(scan), shape_(ShapeOf(scan)), wave_(WaveOf(scan)) {
    for (const RowGroup& row_group : wave_->row_groups) rows_max.push_back(row_group.rows);
    threads_max = UsefulThreads(QueryState::Of(context), shape_, wave_->row_groups);
  }

  std::vector<Bounds> ColumnBounds(size_t column) const override {
    const size_t place = scan_.projection_ids.empty() ? column : scan_.projection_ids[column];
    const Slot& slot = shape_.slots[place];
    std::vector<Bounds> all = BoundsOfSlot(slot, wave_->row_groups);
    if (shape_.table->root->tree.moves && slot.output && !slot.type.IsNested())
      NarrowBraids(place, all);
    return all;
  }

  std::unique_ptr<Reader> NewReader() override { return std::make_unique<Own>(*this); }

 private:
  // A correction's bounds may span the table, and would then hold every part back to the end. So
  // the few rows that it has in each braid are read.
  void NarrowBraids(size_t slot, std::vector<Bounds>& all) const {
    ScanShape alone = shape_;
    alone.DropOutputs();
    alone.filters.clear();
    alone.conditions.clear();
    alone.slots[slot].output = true;
    std::vector<RowGroup> small;
    std::vector<size_t> parts;
    std::vector<Bounds> narrow = BoundsOfSlot(alone.slots[slot], LargestStrands(wave_->row_groups));
    for (size_t part = 0; part < all.size(); ++part) {
      const RowGroup& largest = LargestStrand(wave_->row_groups[part]);
      for (const RowGroup& strand : wave_->row_groups[part].strands) {
        if (&strand == &largest) continue;
        small.push_back(strand);
        parts.push_back(part);
      }
    }
    std::shared_ptr<SharedFill> fill = wave_->fill;
    if (!fill) {
      QueryState& query = QueryState::Of(context_);
      auto started = query.TryStartFill(ListNeeds(alone, small));
      if (IsOverBudget(started.status())) return;
      fill = query.Take(std::move(started));
      query.FinishFill(fill);
    }
    RowGroupReader reader(context_, alone);
    for (size_t i = 0; i < small.size(); ++i) {
      Bounds& bounds = narrow[parts[i]];
      reader.Open(std::move(small[i]), fill);
      while (const DataChunk* rows = reader.Next()) {
        for (duck::idx_t row = 0; row < rows->size(); ++row)
          bounds = format::Union(bounds, BoundsOfValue(rows->GetValue(slot, row)));
      }
    }
    all = std::move(narrow);
  }

  struct Own : Reader {
    explicit Own(const ScanParts& all) : parts(all), reader(all.context_, all.shape_) {
      out.InitializeEmpty(all.scan_.types);
    }
    void Open(size_t part) override {
      RowGroup row_group = parts.wave_->row_groups[part];
      std::shared_ptr<SharedFill> fill = parts.wave_->fill;
      if (!fill) {
        QueryState& query = QueryState::Of(parts.context_);
        fill = query.Take(query.TryStartFill(ListNeeds(parts.shape_, {&row_group, 1})));
        query.FinishFill(fill);
      }
      reader.Open(std::move(row_group), std::move(fill));
    }
    DataChunk* Next() override {
      DataChunk* rows = reader.Next();
      if (rows == nullptr || parts.scan_.projection_ids.empty()) return rows;
      out.ReferenceColumns(*rows, parts.scan_.projection_ids);
      return &out;
    }

    const ScanParts& parts;
    RowGroupReader reader;
    DataChunk out;
  };

  duck::ClientContext& context_;
  const duck::PhysicalTableScan& scan_;
  ScanShape shape_;
  std::shared_ptr<const Wave> wave_;
};

// A filter, a projection or a PassingOperator.
class ComputedParts : public Parts {
 public:
  ComputedParts(duck::ClientContext& context, const duck::PhysicalOperator& op)
      : context_(context),
        op_(op),
        shared_(op.GetGlobalOperatorState(context)),
        input_(PartsOf(context, op.children[0])) {
    rows_max = input_->rows_max;
    threads_max = input_->threads_max;
    repeatable = input_->repeatable && Repeats(op);
  }

  std::vector<Bounds> ColumnBounds(size_t column) const override {
    if (op_.type == PhysicalOperatorType::FILTER) return input_->ColumnBounds(column);
    if (op_.type == PhysicalOperatorType::PROJECTION)
      return BoundsOf(context_, *input_, *op_.Cast<duck::PhysicalProjection>().select_list[column]);
    const auto passed = dynamic_cast<const PassingOperator&>(op_).InputColumn(column);
    return passed ? input_->ColumnBounds(*passed) : std::vector<Bounds>(size());
  }

  std::unique_ptr<Reader> NewReader() override { return std::make_unique<Own>(*this); }

 private:
  // Outside a pipeline, the engine's operators hold no rows back.
  struct Own : Reader {
    explicit Own(const ComputedParts& all)
        : parts(all),
          input(all.input_->NewReader()),
          thread(all.context_),
          execution(all.context_, thread, nullptr),
          state(all.op_.GetOperatorState(execution)) {
      out.Initialize(all.context_, all.op_.types);
    }
    void Open(size_t part) override { input->Open(part); }
    DataChunk* Next() override {
      while (DataChunk* rows = input->Next()) {
        out.Reset();
        parts.op_.Execute(execution, *rows, out, *parts.shared_, *state);
        if (out.size() > 0) return &out;
      }
      return nullptr;
    }

    const ComputedParts& parts;
    std::unique_ptr<Reader> input;
    duck::ThreadContext thread;
    duck::ExecutionContext execution;
    duck::unique_ptr<duck::OperatorState> state;
    DataChunk out;
  };

  static bool Repeats(const duck::PhysicalOperator& op) {
    if (op.type == PhysicalOperatorType::FILTER)
      return !op.Cast<duck::PhysicalFilter>().expression->IsVolatile();
    return op.type == PhysicalOperatorType::PROJECTION &&
           std::ranges::none_of(op.Cast<duck::PhysicalProjection>().select_list,
                                &duck::Expression::IsVolatile);
  }

  duck::ClientContext& context_;
  const duck::PhysicalOperator& op_;
  duck::unique_ptr<duck::GlobalOperatorState> shared_;
  std::unique_ptr<Parts> input_;
};

class UnitedParts : public Parts {
 public:
  UnitedParts(duck::ClientContext& context, const duck::PhysicalOperator& op)
      : first_(PartsOf(context, op.children[0])), second_(PartsOf(context, op.children[1])) {
    rows_max = first_->rows_max;
    rows_max.insert(rows_max.end(), second_->rows_max.begin(), second_->rows_max.end());
    threads_max = std::max(first_->threads_max, second_->threads_max);
    repeatable = first_->repeatable && second_->repeatable;
  }

  std::vector<Bounds> ColumnBounds(size_t column) const override {
    std::vector<Bounds> all = first_->ColumnBounds(column);
    std::ranges::move(second_->ColumnBounds(column), std::back_inserter(all));
    return all;
  }

  std::unique_ptr<Reader> NewReader() override { return std::make_unique<Own>(*this); }

 private:
  struct Own : Reader {
    explicit Own(const UnitedParts& parts)
        : first_size(parts.first_->size()),
          inputs{parts.first_->NewReader(), parts.second_->NewReader()} {}
    void Open(size_t part) override {
      open = inputs[part < first_size ? 0 : 1].get();
      open->Open(part < first_size ? part : part - first_size);
    }
    DataChunk* Next() override { return open->Next(); }

    size_t first_size;
    std::array<std::unique_ptr<Reader>, 2> inputs;
    Reader* open = nullptr;
  };

  std::unique_ptr<Parts> first_;
  std::unique_ptr<Parts> second_;
};

}  // namespace

std::vector<Bounds> BoundsOf(duck::ClientContext& context, const Parts& parts,
                             const duck::Expression& value) {
  return BoundsOfExpression(context, value, parts.size(),
                            [&](size_t column) { return parts.ColumnBounds(column); });
}

Ranking RankingOf(const duck::BoundOrderByNode& key) {
  return {key.type == duck::OrderType::DESCENDING,
          key.null_order == duck::OrderByNullType::NULLS_FIRST};
}

std::vector<Extent> ExtentsOf(const std::vector<Bounds>& bounds, const Ranking& ranking) {
  std::vector<Extent> extents(bounds.size());
  std::vector<std::pair<Rank, uint32_t*>> ends;
  for (size_t part = 0; part < bounds.size(); ++part) {
    ends.emplace_back(ranking.FirstIn(bounds[part]), &extents[part].first);
    ends.emplace_back(ranking.LastIn(bounds[part]), &extents[part].last);
  }
  std::ranges::sort(ends, ranking, &decltype(ends)::value_type::first);
  for (size_t i = 1; i < ends.size(); ++i)
    *ends[i].second = *ends[i - 1].second + (ranking(ends[i - 1].first, ends[i].first) ? 1 : 0);
  return extents;
}

PartsOperator::PartsOperator(duck::PhysicalPlan& plan, duck::vector<duck::LogicalType> output,
                             duck::PhysicalOperator& input)
    : PhysicalOperator(plan, PhysicalOperatorType::EXTENSION, std::move(output),
                       input.estimated_cardinality) {
  children.push_back(input);
}

PassingOperator::PassingOperator(duck::PhysicalPlan& plan, duck::vector<duck::LogicalType> output,
                                 duck::PhysicalOperator& input)
    : PhysicalOperator(plan, PhysicalOperatorType::EXTENSION, std::move(output),
                       input.estimated_cardinality) {
  children.push_back(input);
}

void PartsOperator::BuildPipelines(duck::Pipeline& current, duck::MetaPipeline& group) {
  if (IsSink()) return PhysicalOperator::BuildPipelines(current, group);
  group.GetState().SetPipelineSource(current, *this);
}

bool CanReadAsParts(const duck::PhysicalOperator& plan) {
  switch (plan.type) {
    case PhysicalOperatorType::TABLE_SCAN:
      return WaveOf(plan.Cast<duck::PhysicalTableScan>()) != nullptr;
    case PhysicalOperatorType::FILTER:
    case PhysicalOperatorType::PROJECTION:
      return CanReadAsParts(plan.children[0]);
    case PhysicalOperatorType::UNION:
      return CanReadAsParts(plan.children[0]) && CanReadAsParts(plan.children[1]);
    default:
      if (dynamic_cast<const PassingOperator*>(&plan) != nullptr)
        return CanReadAsParts(plan.children[0]);
      const auto* own = dynamic_cast<const PartsOperator*>(&plan);
      return own != nullptr && own->HasParts();
  }
}

std::unique_ptr<Parts> PartsOf(duck::ClientContext& context, const duck::PhysicalOperator& plan) {
  switch (plan.type) {
    case PhysicalOperatorType::TABLE_SCAN:
      return std::make_unique<ScanParts>(context, plan.Cast<duck::PhysicalTableScan>());
    case PhysicalOperatorType::UNION:
      return std::make_unique<UnitedParts>(context, plan);
    default:
      if (const auto* own = dynamic_cast<const PartsOperator*>(&plan))
        return own->MakeParts(context);
      return std::make_unique<ComputedParts>(context, plan);
  }
}

}  // namespace lacuna::query
