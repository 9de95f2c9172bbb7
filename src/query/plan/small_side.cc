#include "query/plan/small_side.h"

#include <algorithm>

#include "duckdb/execution/expression_executor.hpp"
#include "duckdb/planner/expression/bound_columnref_expression.hpp"
#include "duckdb/planner/expression_iterator.hpp"
#include "duckdb/planner/operator/logical_column_data_get.hpp"
#include "duckdb/planner/operator/logical_expression_get.hpp"
#include "query/plan/row_order.h"
#include "query/reuse/purity.h"
#include "query/reuse/recipe.h"
#include "query/scan/row_group_reader.h"
#include "query/scan/table_scan.h"
#include "query/types/expressions.h"

namespace lacuna::query {
namespace {

using Type = duck::LogicalOperatorType;

KnownValues NoRows(duck::ClientContext& context, const duck::vector<duck::LogicalType>& types) {
  return duck::make_uniq<duck::ColumnDataCollection>(context, types);
}

// With a column for each slot.
KnownValues ReadScan(duck::ClientContext& context, duck::LogicalGet& scan) {
  const Wave* wave = PlanOf(scan)->wave.get();
  if (wave == nullptr || QueryState::Of(context).mode == Mode::kExplain) return nullptr;
  uint64_t count = 0;
  for (const RowGroup& row_group : wave->row_groups) count += row_group.rows;
  if (count > SmallSide::kRowsMax) return nullptr;
  const ScanShape shape = ShapeOf(scan);
  duck::vector<duck::LogicalType> types;
  for (const Slot& slot : shape.slots) types.push_back(slot.type);
  KnownValues rows = NoRows(context, types);
  RowGroupReader reader(context, shape);
  for (const RowGroup& row_group : wave->row_groups) {
    reader.Open(row_group, wave->fill);
    while (duck::DataChunk* batch = reader.Next()) rows->Append(*batch);
  }
  return rows;
}

KnownValues ReadValues(duck::ClientContext& context, const duck::LogicalExpressionGet& list) {
  if (list.expressions.size() > STANDARD_VECTOR_SIZE) return nullptr;
  duck::DataChunk batch;
  batch.Initialize(context, list.expr_types);
  for (const auto& row : list.expressions) {
    for (size_t i = 0; i < row.size(); ++i) {
      const auto value = ConstantValue(context, *row[i]);
      if (!value) return nullptr;
      batch.SetValue(i, batch.size(), *value);
    }
    batch.SetCardinality(batch.size() + 1);
  }
  KnownValues rows = NoRows(context, list.expr_types);
  rows->Append(batch);
  return rows;
}

KnownValues CopyRows(duck::ClientContext& context, const duck::LogicalOperator& op) {
  const duck::ColumnDataCollection& given = *op.Cast<duck::LogicalColumnDataGet>().collection;
  if (given.Count() > SmallSide::kRowsMax) return nullptr;
  KnownValues rows = NoRows(context, given.Types());
  for (duck::DataChunk& batch : given.Chunks()) rows->Append(batch);
  return rows;
}

KnownValues Numbered(duck::ClientContext& context, const duck::ColumnDataCollection& given) {
  duck::vector<duck::LogicalType> types = given.Types();
  types.emplace_back(duck::LogicalType::BIGINT);
  KnownValues rows = NoRows(context, types);
  for (duck::DataChunk& batch : given.Chunks()) {
    duck::DataChunk wider;
    for (duck::Vector& column : batch.data) wider.data.emplace_back(column);
    wider.data.emplace_back(types.back());
    wider.data.back().Sequence(static_cast<int64_t>(rows->Count()) + 1, 1, batch.size());
    wider.SetCardinality(batch.size());
    rows->Append(wider);
  }
  return rows;
}

}  // namespace

std::optional<SmallSide> SmallSide::OfLeaf(duck::ClientContext& context,
                                           duck::LogicalOperator& op) {
  duck::vector<duck::ColumnBinding> columns = op.GetColumnBindings();
  KnownValues rows;
  if (PlanOf(op) != nullptr) {
    auto& scan = op.Cast<duck::LogicalGet>();
    columns =
        duck::LogicalOperator::GenerateColumnBindings(scan.table_index, scan.GetColumnIds().size());
    if (!columns.empty()) rows = ReadScan(context, scan);
  } else if (op.type == Type::LOGICAL_CHUNK_GET) {
    rows = CopyRows(context, op);
  } else if (op.type == Type::LOGICAL_EXPRESSION_GET) {
    if (op.children[0]->type != Type::LOGICAL_DUMMY_SCAN) return std::nullopt;
    rows = ReadValues(context, op.Cast<duck::LogicalExpressionGet>());
  } else if (op.type == Type::LOGICAL_EXTENSION_OPERATOR &&
             op.children[0]->type == Type::LOGICAL_CHUNK_GET) {
    rows = CopyRows(context, *op.children[0]);
  }
  if (!rows) return std::nullopt;
  return SmallSide(context, std::move(columns), std::move(rows));
}

std::optional<SmallSide> SmallSide::Of(duck::ClientContext& context, duck::LogicalOperator& op) {
  if (PassesRowsOn(op)) return Of(context, *op.children[0]);
  if (op.type != Type::LOGICAL_PROJECTION && op.type != Type::LOGICAL_FILTER && !NumbersRows(op)) {
    return OfLeaf(context, op);
  }
  std::optional<SmallSide> input = Of(context, *op.children[0]);
  if (!input) return std::nullopt;
  if (op.type == Type::LOGICAL_FILTER) {
    const auto apply = [&](const ExpressionPtr& condition) { return input->Filter(*condition); };
    return std::ranges::all_of(op.expressions, apply) ? std::move(input) : std::nullopt;
  }
  KnownValues rows =
      NumbersRows(op) ? Numbered(context, *input->rows_) : input->Evaluate(op.expressions);
  if (!rows) return std::nullopt;
  return SmallSide(context, op.GetColumnBindings(), std::move(rows));
}

ExpressionPtr SmallSide::Resolve(const duck::Expression& expression) const {
  ExpressionPtr resolved = expression.Copy();
  duck::ExpressionIterator::VisitExpressionMutable<duck::BoundColumnRefExpression>(
      resolved, [&](const duck::BoundColumnRefExpression& column, ExpressionPtr& place) {
        const auto known = std::ranges::find(columns_, column.binding);
        if (known == columns_.end()) return;
        place = Reference(duck::LogicalType(column.return_type), known - columns_.begin());
      });
  return IsPure(*resolved) ? std::move(resolved) : nullptr;
}

bool SmallSide::Filter(const duck::Expression& condition) {
  const ExpressionPtr test = Resolve(condition);
  if (!test) return false;
  duck::ExpressionExecutor executor(*context_, *test);
  KnownValues kept = NoRows(*context_, rows_->Types());
  for (duck::DataChunk& batch : rows_->Chunks()) {
    duck::SelectionVector passed(batch.size());
    batch.Slice(passed, executor.SelectExpression(batch, passed));
    kept->Append(batch);
  }
  rows_ = std::move(kept);
  return true;
}

KnownValues SmallSide::Evaluate(const duck::vector<ExpressionPtr>& expressions) const {
  duck::vector<ExpressionPtr> resolved;
  for (const ExpressionPtr& expression : expressions) {
    if (!resolved.emplace_back(Resolve(*expression))) return nullptr;
  }
  if (resolved.empty()) return nullptr;
  duck::ExpressionExecutor executor(*context_, resolved);
  KnownValues results = NoRows(*context_, TypesOf(resolved));
  duck::DataChunk values;
  values.Initialize(*context_, results->Types());
  for (duck::DataChunk& batch : rows_->Chunks()) {
    values.Reset();
    executor.Execute(batch, values);
    results->Append(values);
  }
  return results;
}

}  // namespace lacuna::query
