// The states of one of the engine's aggregates, handled outside its own operators. They must be
// plain bytes, which can be merged in any order and any number of times.
#pragma once

#include <cstddef>

#include "duckdb/planner/expression/bound_aggregate_expression.hpp"
#include "query/duck.h"

namespace lacuna::query {

bool HasPlainStates(const duck::BoundAggregateExpression& call);

// An array of them. `call` must outlive it.
class States {
 public:
  States(duck::ClientContext& context, const duck::BoundAggregateExpression& call, size_t count);

  duck::data_ptr_t operator[](size_t index) const { return first_ + (index * stride_); }
  // Makes those from `begin` up to `end` stand for no rows.
  void Clear(size_t begin, size_t end) const;
  // It points into this array.
  duck::string_t Blob(size_t index) const {
    return {duck::const_char_ptr_cast((*this)[index]), static_cast<uint32_t>(stride_)};
  }

 private:
  const duck::AggregateFunction* function_;
  size_t stride_;
  duck::AllocatedData memory_;
  duck::data_ptr_t first_;
};

// An aggregate over such BLOBs, with the value that `call` has for all the rows behind them.
ExpressionPtr MergeOfStates(const duck::BoundAggregateExpression& call, ExpressionPtr blobs);

}  // namespace lacuna::query
