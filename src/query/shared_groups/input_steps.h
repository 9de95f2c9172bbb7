// The filters and projections just below the aggregate. The operator runs them itself, so that
// groups/row_values.h computes their expressions.
#pragma once

#include <deque>
#include <span>
#include <vector>

#include "duckdb/execution/expression_executor.hpp"
#include "duckdb/planner/logical_operator.hpp"
#include "query/groups/row_values.h"

namespace lacuna::query {

struct InputStep {
  duck::vector<ExpressionPtr> conditions;  // all of which a row must meet
  duck::vector<ExpressionPtr> columns;     // of the rows that pass
};

// Moves `input`, whose columns have been resolved, down past the operators that it returns the
// steps of. The lowest comes first.
std::vector<InputStep> TakeInputSteps(duck::LogicalOperator*& input);

// For one thread. `steps` must outlive it.
class StepRunner {
 public:
  StepRunner(duck::ClientContext& context, std::span<const InputStep> steps);

  // Null if no row is left. The result lasts until the next call, and so must `rows`.
  duck::DataChunk* Run(duck::DataChunk& rows);

 private:
  class Stage {
   public:
    Stage(duck::ClientContext& context, const InputStep& step);
    duck::DataChunk* Run(duck::DataChunk& rows);

   private:
    void Filter(duck::DataChunk& rows);

    RowValues values_;
    std::vector<RowValues::Node*> conditions_;
    std::vector<RowValues::Node*> columns_;
    ExpressionPtr all_conditions_;
    duck::ExpressionExecutor engines_filter_;
    duck::DataChunk passed_;
    duck::DataChunk out_;
  };

  std::deque<Stage> stages_;
};

}  // namespace lacuna::query
