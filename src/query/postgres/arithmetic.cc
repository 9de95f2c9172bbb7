#include "query/postgres/arithmetic.h"

#include <utility>

#include "duckdb/common/vector_operations/binary_executor.hpp"
#include "duckdb/common/vector_operations/vector_operations.hpp"
#include "duckdb/planner/expression/bound_function_expression.hpp"
#include "query/postgres/casts.h"
#include "query/postgres/numeric.h"
#include "query/postgres/spans.h"
#include "query/query_state.h"
#include "query/types/expressions.h"
#include "query/types/file_types.h"

namespace lacuna::query::postgres {
namespace {

using duck::ClientContext;
using duck::LogicalType;
using duck::LogicalTypeId;

// Followed by an operator, it names one that refuses a divisor of zero.
constexpr std::string_view kChecked = "__pg_checked";

bool IsExact(const LogicalType& type) { return IsInteger(type) || IsNumeric(type); }

bool IsSpan(const LogicalType& type) {
  return type.id() == LogicalTypeId::INTERVAL || type == DurationType();
}

// PostgreSQL first tries the type of the other side, without its scale.
void GiveType(ClientContext& context, const std::string& operation, ExpressionPtr& value,
              const LogicalType& other) {
  if (!IsUntyped(*value) || other == LogicalType::VARCHAR) return;
  const bool is_span = IsSpan(other);
  if (IsNumeric(other)) {
    value = AsNumeric(context, std::move(value));
  } else if (is_span && (operation == "*" || operation == "/")) {
    value = PlainCast(context, std::move(value), LogicalType::DOUBLE);
  } else if (other.IsNumeric() || is_span || operation == "-") {
    value = PlainCast(context, std::move(value), other);
  } else if (other.id() != LogicalTypeId::DATE) {
    value = PlainCast(context, std::move(value), LogicalType::INTERVAL);
  } else {
    throw duck::BinderException("a DATE takes an INTEGER or an INTERVAL; cast to one of them");
  }
}

// The engine would work in 8 or 16 bits, or in REAL, where PostgreSQL uses more.
void Widen(ClientContext& context, ExpressionPtr& value, const LogicalType& other) {
  const LogicalType type = value->return_type;
  if (type.IsIntegral() && duck::GetTypeIdSize(type.InternalType()) < sizeof(int32_t)) {
    value = PlainCast(context, std::move(value), LogicalType::INTEGER);
  } else if (type.id() == LogicalTypeId::FLOAT && other != type) {
    value = PlainCast(context, std::move(value), LogicalType::DOUBLE);
  }
}

ExpressionPtr Divide(ClientContext& context, const std::string& operation, ExpressionPtr left,
                     ExpressionPtr right) {
  const auto divisor = ConstantValue(context, *right);
  const bool is_safe = divisor && (divisor->IsNull() || !divisor->type().IsNumeric() ||
                                   divisor->GetValue<double>() != 0);
  return Call(context, (is_safe ? "" : std::string(kChecked)) + operation, std::move(left),
              std::move(right));
}

ExpressionPtr DivideIntegers(ClientContext& context, ExpressionPtr left, ExpressionPtr right) {
  const IntegerDivision choice = QueryState::Of(context).dialect.integer_division;
  if (choice == IntegerDivision::kRefused) {
    throw duck::NotImplementedException(
        "/ between integers drops the remainder in PostgreSQL, and keeps it in Lacuna's SQL; write "
        "a // b for the first or a::float8 / b for the second, or send SET "
        "lacuna.integer_division = 'whole' or 'fractional'");
  }
  return Divide(context, choice == IntegerDivision::kWhole ? "//" : "/", std::move(left),
                std::move(right));
}

void CheckDivisors(duck::DataChunk& rows) {
  duck::Vector zero(duck::Value::Numeric(rows.data[1].GetType(), 0));
  duck::Vector is_zero(LogicalType::BOOLEAN, rows.size());
  duck::VectorOperations::Equals(rows.data[1], zero, is_zero, rows.size());
  is_zero.Flatten(rows.size());
  for (duck::idx_t row = 0; row < rows.size(); ++row) {
    if (!duck::FlatVector::IsNull(is_zero, row) && duck::FlatVector::GetData<bool>(is_zero)[row] &&
        !rows.GetValue(0, row).IsNull()) {
      throw duck::OutOfRangeException("division by zero");
    }
  }
}

duck::unique_ptr<duck::FunctionData> BindChecked(ClientContext& context,
                                                 duck::ScalarFunction& function,
                                                 duck::vector<ExpressionPtr>& arguments) {
  const ExpressionPtr plain =
      Call(context, function.name.substr(kChecked.size()), Reference(arguments[0]->return_type, 0),
           Reference(arguments[1]->return_type, 1));
  function.return_type = plain->return_type;
  if (plain->GetExpressionClass() != duck::ExpressionClass::BOUND_FUNCTION) return nullptr;
  auto& call = plain->Cast<duck::BoundFunctionExpression>();
  function.arguments = call.function.arguments;
  function.init_local_state = call.function.init_local_state;
  function.function = [run = call.function.function](duck::DataChunk& rows,
                                                     duck::ExpressionState& state,
                                                     duck::Vector& result) {
    if (rows.data[1].GetType().IsNumeric()) CheckDivisors(rows);
    run(rows, state, result);
  };
  return std::move(call.bind_info);
}

template <bool kDivides>
void RunScaled(duck::DataChunk& rows, duck::ExpressionState&, duck::Vector& result) {
  duck::BinaryExecutor::Execute<duck::interval_t, double, duck::interval_t>(
      rows.data[0], rows.data[1], result, rows.size(), kDivides ? Divided : Multiplied);
}

}  // namespace

ExpressionPtr Arithmetic(ClientContext& context, const std::string& operation, ExpressionPtr left,
                         ExpressionPtr right) {
  GiveType(context, operation, left, right->return_type);
  GiveType(context, operation, right, left->return_type);
  const LogicalType a = left->return_type;
  const LogicalType b = right->return_type;
  Widen(context, left, b);
  Widen(context, right, a);
  const bool scales = operation == "*" || operation == "/";
  if (operation == "*" && a.IsNumeric() && b == LogicalType::INTERVAL)
    return Call(context, "__pg_scaled*", std::move(right), std::move(left));
  if (scales && a == LogicalType::INTERVAL && b.IsNumeric())
    return Call(context, "__pg_scaled" + operation, std::move(left), std::move(right));
  if (operation == "/" && IsInteger(a) && IsInteger(b))
    return DivideIntegers(context, std::move(left), std::move(right));
  const bool exact = IsExact(a) && IsExact(b);
  if (exact && operation == "/")
    return Call(context, "__pg_quotient", std::move(left), std::move(right));
  // Two quotients would have 40 decimals.
  if (exact && operation == "*" && std::max(ScaleOf(a), ScaleOf(b)) >= kFreeScale &&
      ScaleOf(a) + ScaleOf(b) > kFreeScale + 4) {
    return Call(context, "__pg_product", std::move(left), std::move(right));
  }
  ExpressionPtr result = operation == "/" || operation == "%"
                             ? Divide(context, operation, std::move(left), std::move(right))
                             : Call(context, operation, std::move(left), std::move(right));
  if (exact && result->return_type.IsFloating()) {
    throw duck::NotImplementedException("%s %s %s needs over 38 digits; cast to a narrower type",
                                        a.ToString(), operation, b.ToString());
  }
  if (a == LogicalType::DATE && b == a)
    return PlainCast(context, std::move(result), LogicalType::INTEGER);
  if (a == LogicalType::TIME && b == a)
    return PlainCast(context, std::move(result), LogicalType::INTERVAL);
  return result;
}

void RegisterArithmetic(duck::ExtensionLoader& loader) {
  const auto add = [&](duck::ScalarFunction function) {
    function.errors = duck::FunctionErrors::CAN_THROW_RUNTIME_ERROR;
    loader.RegisterFunction(std::move(function));
  };
  const LogicalType any = LogicalType::ANY;
  for (const char* operation : {"/", "//", "%"})
    add({std::string(kChecked) + operation, {any, any}, any, nullptr, BindChecked});
  const LogicalType span = LogicalType::INTERVAL;
  add({"__pg_scaled*", {span, LogicalType::DOUBLE}, span, RunScaled<false>});
  add({"__pg_scaled/", {span, LogicalType::DOUBLE}, span, RunScaled<true>});
}

}  // namespace lacuna::query::postgres
