#include "query/types/time/micro_call.h"

#include <algorithm>
#include <utility>

#include "duckdb/common/vector_operations/unary_executor.hpp"
#include "duckdb/execution/expression_executor.hpp"
#include "duckdb/planner/expression/bound_cast_expression.hpp"
#include "duckdb/planner/expression/bound_function_expression.hpp"
#include "query/types/expressions.h"
#include "query/types/time/digits.h"

namespace lacuna::query {
namespace {

using duck::LogicalType;

struct MicroName : duck::ScalarFunctionInfo {
  explicit MicroName(std::string text) : name(std::move(text)) {}
  std::string name;
};

struct Bound : duck::FunctionData {
  Bound(std::string function, ExpressionPtr micro)
      : name(std::move(function)), call(std::move(micro)) {}
  duck::unique_ptr<FunctionData> Copy() const override {
    return duck::make_uniq<Bound>(name, call ? call->Copy() : nullptr);
  }
  // The function's name and types settle the rest.
  bool Equals(const FunctionData& /*other*/) const override { return true; }

  std::string name;
  ExpressionPtr call;  // takes its arguments from references
};

duck::unique_ptr<duck::FunctionData> Bind(duck::ClientContext& context,
                                          duck::ScalarFunction& function,
                                          duck::vector<ExpressionPtr>& /*arguments*/) {
  if (!function.function_info) return duck::make_uniq<Bound>(function.name, nullptr);
  duck::vector<ExpressionPtr> references;
  for (const LogicalType& type : function.arguments) {
    references.push_back(Reference(MicroType(type), references.size()));
  }
  const std::string& name = function.function_info->Cast<MicroName>().name;
  return duck::make_uniq<Bound>(function.name, Call(context, name, std::move(references)));
}

}  // namespace

duck::ScalarFunction WithMicroCall(const std::string& name, duck::vector<LogicalType> arguments,
                                   const LogicalType& result, duck::scalar_function_t body,
                                   const std::string& micro_name) {
  duck::ScalarFunction function(name, std::move(arguments), result, std::move(body), Bind);
  function.function_info = duck::make_shared_ptr<MicroName>(micro_name);
  return MayFail(std::move(function));
}

duck::ScalarFunction MayFail(duck::ScalarFunction function) {
  function.errors = duck::FunctionErrors::CAN_THROW_RUNTIME_ERROR;
  return function;
}

MicroCall::MicroCall(duck::DataChunk& arguments, duck::ExpressionState& state) : state_(state) {
  for (duck::Vector& argument : arguments.data) {
    if (!IsNanos(argument.GetType())) {
      micros_.data.emplace_back(argument);
      continue;
    }
    duck::UnaryExecutor::Execute<int64_t, int64_t>(
        argument, micros_.data.emplace_back(MicroType(argument.GetType()), arguments.size()),
        arguments.size(), [](int64_t nanos) { return FloorToMicros(nanos); });
  }
  micros_.SetCardinality(arguments.size());
}

duck::Vector& MicroCall::Replace(size_t index) {
  duck::Vector& argument = micros_.data[index];
  duck::Vector fresh(argument.GetType(), micros_.size());
  argument.Reference(fresh);
  return argument;
}

duck::Vector MicroCall::Run() {
  const duck::Expression& call =
      *state_.expr.Cast<duck::BoundFunctionExpression>().bind_info->Cast<Bound>().call;
  duck::Vector result(call.return_type);
  duck::ExpressionExecutor(state_.GetContext(), call).ExecuteExpression(micros_, result);
  return result;
}

ExpressionPtr OnMicros(const std::string& name, duck::FunctionBindExpressionInput& input) {
  for (ExpressionPtr& argument : input.children) {
    if (!IsNanos(argument->return_type)) continue;
    const LogicalType micros = MicroType(argument->return_type);
    // A date that was cast up to meet nanoseconds may not have fitted.
    if (argument->GetExpressionClass() == duck::ExpressionClass::BOUND_CAST) {
      auto& cast = argument->Cast<duck::BoundCastExpression>();
      if (!cast.try_cast && !IsNanos(cast.child->return_type)) argument = std::move(cast.child);
    }
    argument = duck::BoundCastExpression::AddCastToType(input.context, std::move(argument), micros);
  }
  return Call(input.context, name, std::move(input.children));
}

bool HasFarConstant(const duck::FunctionBindExpressionInput& input) {
  return std::ranges::any_of(input.children, [&](const ExpressionPtr& argument) {
    if (!IsNanos(argument->return_type) || !argument->IsFoldable()) return false;
    const auto value = ConstantValue(input.context, *argument);
    return !value || (!value->IsNull() && IsInfinite(value->GetValueUnsafe<int64_t>()));
  });
}

duck::ScalarFunction Replaced(const std::string& name, duck::vector<LogicalType> arguments,
                              const LogicalType& result, duck::function_bind_expression_t replace) {
  duck::ScalarFunction function(name, std::move(arguments), result, nullptr, Bind);
  function.bind_expression = replace;
  return function;
}

const std::string& NameOf(const duck::FunctionBindExpressionInput& input) {
  return input.bind_data->Cast<Bound>().name;
}

}  // namespace lacuna::query
