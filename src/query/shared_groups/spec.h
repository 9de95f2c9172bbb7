// What the operator of operator.h computes, and where each state lies in a record.
#pragma once

#include <cstddef>
#include <vector>

#include "duckdb/planner/expression/bound_aggregate_expression.hpp"
#include "duckdb/planner/operator/logical_aggregate.hpp"
#include "query/duck.h"
#include "query/shared_groups/input_steps.h"

namespace lacuna::query {

struct GroupSpec {
  struct Call {
    duck::unique_ptr<duck::BoundAggregateExpression> aggregate;
    size_t column = 0;  // of the result
  };
  // Only quantiles share a state.
  struct State {
    const duck::BoundAggregateExpression& aggregate() const { return *calls[0].aggregate; }

    std::vector<Call> calls;
    size_t first_value = 0;  // Its filter follows its arguments.
    size_t offset = 0;       // among a record's states
  };

  // Whether the operator knows all of the aggregate's keys and calls.
  static bool Takes(const duck::LogicalAggregate& op);
  // Whether it is likely to be quicker than the engine's, which does well on plain numbers.
  static bool Pays(const duck::LogicalAggregate& op);
  // Takes the expressions out of `op`, whose columns have been resolved. `below` are the steps
  // that give its input.
  GroupSpec(duck::LogicalAggregate& op, std::vector<InputStep> below);

  size_t keys = 0;
  // The last one gives the keys, and then what each state needs.
  std::vector<InputStep> steps;
  std::vector<State> plain;  // which the engine's functions update and combine
  std::vector<State> distinct;
  std::vector<State> quantiles;
  std::vector<duck::data_t> blank;  // the states of a group with no rows
};

}  // namespace lacuna::query
