// How a function of nanoseconds borrows the calendar from DuckDB's function of microseconds.
#pragma once

#include <string>

#include "query/duck.h"

namespace lacuna::query {

// A function whose `body` may use MicroCall, to reach DuckDB's function `micro_name`.
duck::ScalarFunction WithMicroCall(const std::string& name,
                                   duck::vector<duck::LogicalType> arguments,
                                   const duck::LogicalType& result, duck::scalar_function_t body,
                                   const std::string& micro_name);

class MicroCall {
 public:
  // Rounds each argument of nanoseconds down to microseconds. None may be a duration.
  MicroCall(duck::DataChunk& arguments, duck::ExpressionState& state);

  // A vector to fill, which stands in for the argument at `index`.
  duck::Vector& Replace(size_t index);
  duck::Vector Run();

 private:
  duck::ExpressionState& state_;
  duck::DataChunk micros_;
};

// For a function's bind_expression: DuckDB's own `name`, on the arguments rounded down. It takes
// them from `input`. It suits a call whose result the last digits can't change.
ExpressionPtr OnMicros(const std::string& name, duck::FunctionBindExpressionInput& input);

// Whether an argument is a constant outside the years that nanoseconds can hold.
bool HasFarConstant(const duck::FunctionBindExpressionInput& input);

// Tells the optimizer that `function` can fail, so it must not run on rows that a filter drops.
duck::ScalarFunction MayFail(duck::ScalarFunction function);

// A function that is always replaced when it is bound.
duck::ScalarFunction Replaced(const std::string& name, duck::vector<duck::LogicalType> arguments,
                              const duck::LogicalType& result,
                              duck::function_bind_expression_t replace);

// The name under which the function in `input` was called, if it was made by one of the above.
const std::string& NameOf(const duck::FunctionBindExpressionInput& input);

}  // namespace lacuna::query
