#include "query/types/narrow_floats.h"

#include <algorithm>
#include <format>
#include <utility>

#include "duckdb/common/exception/conversion_exception.hpp"
#include "duckdb/common/vector_operations/unary_executor.hpp"
#include "duckdb/planner/expression/bound_cast_expression.hpp"
#include "query/types/expressions.h"

namespace lacuna::query {
namespace {

using duck::BoundCastExpression;
using duck::LogicalType;

constexpr const char* kUnrounded = "__unrounded_integer";

bool FitsFloat(double number) { return static_cast<double>(static_cast<float>(number)) == number; }

void PassUnrounded(duck::DataChunk& in, duck::ExpressionState&, duck::Vector& out) {
  duck::UnaryExecutor::Execute<double, float>(in.data[0], out, in.size(), [](double number) {
    if (FitsFloat(number)) return static_cast<float>(number);
    throw duck::ConversionException(std::format(
        "{:.0f} would be rounded to fit the FLOAT that it meets; cast that FLOAT to DOUBLE",
        number));
  });
}

ExpressionPtr AsDouble(duck::ClientContext& context, ExpressionPtr number) {
  return BoundCastExpression::AddCastToType(context, std::move(number), LogicalType::DOUBLE);
}

}  // namespace

void CompareAsDoubles(duck::ClientContext& context, const std::vector<ExpressionPtr*>& sides,
                      const std::function<bool(duck::Expression&)>& is_such_a_cast) {
  if (std::ranges::none_of(sides, [&](ExpressionPtr* side) { return is_such_a_cast(**side); }))
    return;
  for (ExpressionPtr* side : sides) {
    ExpressionPtr& number =
        is_such_a_cast(**side) ? (*side)->Cast<BoundCastExpression>().child : *side;
    *side = AsDouble(context, std::move(number));
  }
}

bool MayRoundInteger(duck::ClientContext& context, const duck::Expression& expression) {
  if (expression.GetExpressionClass() != duck::ExpressionClass::BOUND_CAST ||
      expression.return_type != LogicalType::FLOAT) {
    return false;
  }
  const duck::Expression& integer = *expression.Cast<BoundCastExpression>().child;
  const LogicalType& type = integer.return_type;
  if (!type.IsIntegral() || duck::GetTypeIdSize(type.InternalType()) < sizeof(float)) return false;
  const auto value = ConstantValue(context, integer);
  return !value || (!value->IsNull() && !FitsFloat(value->GetValue<double>()));
}

void ForbidRoundedInteger(duck::ClientContext& context, ExpressionPtr& cast) {
  cast = Call(context, kUnrounded,
              AsDouble(context, std::move(cast->Cast<BoundCastExpression>().child)));
}

void RegisterUnroundedInteger(duck::ExtensionLoader& loader) {
  duck::ScalarFunction function(kUnrounded, {LogicalType::DOUBLE}, LogicalType::FLOAT,
                                PassUnrounded);
  function.errors = duck::FunctionErrors::CAN_THROW_RUNTIME_ERROR;
  loader.RegisterFunction(std::move(function));
}

}  // namespace lacuna::query
