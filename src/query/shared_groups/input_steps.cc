#include "query/shared_groups/input_steps.h"

#include <algorithm>
#include <stdexcept>
#include <utility>

#include "duckdb/planner/operator/logical_filter.hpp"
#include "query/types/expressions.h"
#include "query/types/slice_rows.h"

namespace lacuna::query {

std::vector<InputStep> TakeInputSteps(duck::LogicalOperator*& input) {
  using enum duck::LogicalOperatorType;
  std::vector<InputStep> steps;
  // RowValues would take two calls of random() for one.
  const auto is_volatile = [](const ExpressionPtr& value) { return value->IsVolatile(); };
  for (; (input->type == LOGICAL_FILTER || input->type == LOGICAL_PROJECTION) &&
         std::ranges::none_of(input->expressions, is_volatile);
       input = input->children[0].get()) {
    InputStep& step = steps.emplace_back();
    if (input->type == LOGICAL_PROJECTION) {
      step.columns = std::move(input->expressions);
      continue;
    }
    step.conditions = std::move(input->expressions);
    // An empty map stands for all columns.
    const auto& map = input->Cast<duck::LogicalFilter>().projection_map;
    for (size_t i = 0; i < input->types.size(); ++i)
      step.columns.push_back(Reference(input->types[i], map.empty() ? i : map[i]));
  }
  std::ranges::reverse(steps);
  return steps;
}

StepRunner::Stage::Stage(duck::ClientContext& context, const InputStep& step)
    : values_(context), engines_filter_(context) {
  duck::vector<ExpressionPtr> copies;
  for (const ExpressionPtr& condition : step.conditions) {
    conditions_.push_back(&values_.Add(*condition));
    copies.push_back(condition->Copy());
  }
  all_conditions_ = AllOf(std::move(copies));
  engines_filter_.AddExpression(*all_conditions_);
  for (const ExpressionPtr& column : step.columns) {
    columns_.push_back(&values_.Add(*column));
    out_.data.emplace_back(column->return_type, nullptr);
  }
}

void StepRunner::Stage::Filter(duck::DataChunk& rows) {
  if (passed_.ColumnCount() == 0) passed_.InitializeEmpty(rows.GetTypes());
  const auto keep = [&](const auto& select) {
    duck::SelectionVector kept(passed_.size());
    const size_t count = select(kept);
    if (count == 0) passed_.SetCardinality(0);
    if (count < passed_.size()) SliceRows(passed_, kept, count);
  };
  passed_.Reference(rows);
  try {
    for (RowValues::Node* condition : conditions_) {
      if (passed_.size() == 0) return;
      values_.Open(passed_);
      keep([&](duck::SelectionVector& kept) { return values_.Select(*condition, kept); });
    }
  } catch (const std::runtime_error&) {
    // The engine knows whether the failure counts: another condition may drop that row.
    passed_.Reference(rows);
    keep([&](duck::SelectionVector& kept) { return engines_filter_.SelectExpression(rows, kept); });
  }
}

duck::DataChunk* StepRunner::Stage::Run(duck::DataChunk& rows) {
  if (!conditions_.empty()) Filter(rows);
  duck::DataChunk& passed = conditions_.empty() ? rows : passed_;
  if (passed.size() == 0) return nullptr;
  values_.Open(passed);
  for (size_t i = 0; i < columns_.size(); ++i)
    out_.data[i].Reference(values_.VectorOf(*columns_[i]));
  out_.SetCardinality(passed.size());
  return &out_;
}

StepRunner::StepRunner(duck::ClientContext& context, std::span<const InputStep> steps) {
  for (const InputStep& step : steps) stages_.emplace_back(context, step);
}

duck::DataChunk* StepRunner::Run(duck::DataChunk& rows) {
  duck::DataChunk* result = &rows;
  for (Stage& stage : stages_) {
    if (result != nullptr) result = stage.Run(*result);
  }
  return result;
}

}  // namespace lacuna::query
