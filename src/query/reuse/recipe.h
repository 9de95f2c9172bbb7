// An aggregate or a top-N of one scan, in the form in which it is computed a few row groups at a
// time.
#pragma once

#include <optional>

#include "duckdb/function/create_sort_key.hpp"
#include "duckdb/planner/expression/bound_aggregate_expression.hpp"
#include "duckdb/planner/operator/logical_get.hpp"
#include "query/duck.h"
#include "query/reuse/key.h"

namespace lacuna::query {

// Its filters, groups and inputs are over the scan's slots.
struct Recipe {
  struct Top {
    uint64_t rows = 0;  // with the offset
    uint64_t offset = 0;
    duck::vector<duck::OrderModifiers> order;
    // Columns that stand for row numbers, which a partial can't hold. They only settle later ties
    // among the result's rows, so each row's place in the result serves as well.
    duck::vector<size_t> numbered;
  };

  duck::LogicalGet* scan = nullptr;
  duck::vector<ExpressionPtr> filters;  // beside the scan's own, in the order that they apply
  bool grouped = true;                  // Otherwise `groups` is one constant.
  duck::vector<ExpressionPtr> groups;
  duck::vector<ExpressionPtr> inputs;  // the arguments of each aggregate, then each one's FILTER
  duck::vector<duck::unique_ptr<duck::BoundAggregateExpression>> aggregates;  // FILTERs over those
  // If set, `groups` are the sort keys, `inputs` are the columns, and there is no aggregate.
  std::optional<Top> top;
  Digest key;  // of all the above
};

inline duck::vector<duck::LogicalType> TypesOf(const duck::vector<ExpressionPtr>& expressions) {
  duck::vector<duck::LogicalType> types;
  for (const ExpressionPtr& expression : expressions) types.push_back(expression->return_type);
  return types;
}

}  // namespace lacuna::query
