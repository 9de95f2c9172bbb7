#include "query/order/parts.h"

#include <algorithm>
#include <array>
#include <utility>

#include "duckdb/execution/expression_executor.hpp"
#include "duckdb/execution/operator/filter/physical_filter.hpp"
#include "duckdb/execution/operator/projection/physical_projection.hpp"
#include "duckdb/parallel/meta_pipeline.hpp"
#include "query/prune/expression_bounds.h"
#include "query/scan/row_group_reader.h"
#include "query/scan/table_scan.h"
#include "query/types/expressions.h"

namespace lacuna::query {
namespace {

using duck::DataChunk;
using duck::PhysicalOperatorType;
using format::Bounds;

std::shared_ptr<const Wave> WaveOf(const duck::PhysicalTableScan& scan) {
  const ScanPlan* plan = PlanOf(scan);
  if (plan == nullptr) return nullptr;
  return plan->wave ? plan->wave : plan->looked_into;
}

class ScanParts : public Parts {
 public:
  ScanParts(duck::ClientContext& context, const duck::PhysicalTableScan& scan)
      : context_(context), scan_(scan), shape_(ShapeOf(scan)), wave_(WaveOf(scan)) {
    for (const RowGroup& row_group : wave_->row_groups) rows_max.push_back(row_group.rows);
    threads_max = UsefulThreads(QueryState::Of(context), shape_, wave_->row_groups);
  }

  std::vector<Bounds> ColumnBounds(size_t column) const override {
    const Slot& slot =
        shape_.slots[scan_.projection_ids.empty() ? column : scan_.projection_ids[column]];
    std::vector<Bounds> all;
    std::vector<Bounds> of_file;
    const ScanFile* file = nullptr;
    for (const RowGroup& part : wave_->row_groups) {
      if (slot.row_numbers) {
        const format::Int128 first = part.first_row;
        all.push_back({first, first + part.rows - 1, false, false, true});
      } else if (slot.column == nullptr || slot.file_names || !part.file) {
        all.emplace_back();
      } else {
        if (std::exchange(file, part.file.get()) != part.file.get())
          of_file = format::RowGroupBounds(*file->node.file(), *file->footer, *slot.column);
        all.push_back(of_file[part.index]);
      }
    }
    return all;
  }

  std::unique_ptr<Reader> NewReader() override { return std::make_unique<Own>(*this); }

 private:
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

// A filter or a projection.
class ComputedParts : public Parts {
 public:
  ComputedParts(duck::ClientContext& context, const duck::PhysicalOperator& op)
      : context_(context), op_(op), input_(PartsOf(context, op.children[0])) {
    if (filters()) {
      expressions_.push_back(op.Cast<duck::PhysicalFilter>().expression->Copy());
    } else {
      for (const auto& one : op.Cast<duck::PhysicalProjection>().select_list)
        expressions_.push_back(one->Copy());
    }
    rows_max = input_->rows_max;
    threads_max = input_->threads_max;
    repeatable =
        input_->repeatable && std::ranges::none_of(expressions_, &duck::Expression::IsVolatile);
  }

  std::vector<Bounds> ColumnBounds(size_t column) const override {
    return filters() ? input_->ColumnBounds(column)
                     : BoundsOf(context_, *input_, *expressions_[column]);
  }

  std::unique_ptr<Reader> NewReader() override { return std::make_unique<Own>(*this); }

 private:
  struct Own : Reader {
    explicit Own(const ComputedParts& parts)
        : filters(parts.filters()),
          input(parts.input_->NewReader()),
          executor(parts.context_, parts.expressions_) {
      out.Initialize(parts.context_, parts.op_.types);
    }
    void Open(size_t part) override { input->Open(part); }
    DataChunk* Next() override {
      while (DataChunk* rows = input->Next()) {
        out.Reset();
        if (!filters) {
          executor.Execute(*rows, out);
          return &out;
        }
        const duck::idx_t count = executor.SelectExpression(*rows, passed);
        if (count == rows->size()) return rows;
        if (count == 0) continue;
        out.Slice(*rows, passed, count);
        return &out;
      }
      return nullptr;
    }

    bool filters;
    std::unique_ptr<Reader> input;
    duck::ExpressionExecutor executor;
    duck::SelectionVector passed{STANDARD_VECTOR_SIZE};
    DataChunk out;
  };

  bool filters() const { return op_.type == PhysicalOperatorType::FILTER; }

  duck::ClientContext& context_;
  const duck::PhysicalOperator& op_;
  std::unique_ptr<Parts> input_;
  duck::vector<ExpressionPtr> expressions_;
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
  std::vector<Bounds> all(parts.size());
  const BoundsFunction function =
      value.IsVolatile() || parts.size() <= 1 ? nullptr : CompileBounds(context, value);
  if (!function) return all;
  std::vector<std::vector<Bounds>> by_column;
  ForEachReference(value, [&](size_t column) {
    if (column >= by_column.size()) by_column.resize(column + 1);
    if (by_column[column].empty()) by_column[column] = parts.ColumnBounds(column);
  });
  std::vector<Bounds> own(by_column.size());
  for (size_t part = 0; part < all.size(); ++part) {
    for (size_t column = 0; column < own.size(); ++column) {
      if (!by_column[column].empty()) own[column] = std::move(by_column[column][part]);
    }
    all[part] = function(own);
  }
  return all;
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
      const auto* own = dynamic_cast<const PartsOperator*>(&plan);
      return own != nullptr && own->HasParts();
  }
}

std::unique_ptr<Parts> PartsOf(duck::ClientContext& context, const duck::PhysicalOperator& plan) {
  switch (plan.type) {
    case PhysicalOperatorType::TABLE_SCAN:
      return std::make_unique<ScanParts>(context, plan.Cast<duck::PhysicalTableScan>());
    case PhysicalOperatorType::FILTER:
    case PhysicalOperatorType::PROJECTION:
      return std::make_unique<ComputedParts>(context, plan);
    case PhysicalOperatorType::UNION:
      return std::make_unique<UnitedParts>(context, plan);
    default:
      return dynamic_cast<const PartsOperator&>(plan).MakeParts(context);
  }
}

}  // namespace lacuna::query
