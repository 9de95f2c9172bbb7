#include "query/groups/steps.h"

#include <map>
#include <optional>
#include <string_view>

#include "duckdb/planner/expression/list.hpp"
#include "duckdb/planner/expression_iterator.hpp"
#include "query/groups/row_values.h"
#include "query/types/file_types.h"
#include "query/types/time/digits.h"

namespace lacuna::query {
namespace {

using duck::LogicalType;
using simd::Operator;
using Kind = Step::Kind;

constexpr int kDigitsMax = 18;
constexpr simd::Range kFiniteTimes = {-kInfiniteTime + 1, kInfiniteTime - 1};

int64_t PowerOfTen(int digits) { return digits == 0 ? 1 : 10 * PowerOfTen(digits - 1); }

// A signed integer type or a decimal.
struct Exact {
  simd::Range limits;
  int scale = 0;
};

std::optional<Exact> ExactOf(const LogicalType& type) {
  using enum duck::LogicalTypeId;
  if (type.HasAlias()) return std::nullopt;
  switch (type.id()) {
    case TINYINT:
      return Exact{{INT8_MIN, INT8_MAX}};
    case SMALLINT:
      return Exact{{INT16_MIN, INT16_MAX}};
    case INTEGER:
      return Exact{{INT32_MIN, INT32_MAX}};
    case BIGINT:
    case HUGEINT:
      return Exact{{INT64_MIN, INT64_MAX}};
    case DECIMAL: {
      const int digits = duck::DecimalType::GetWidth(type);
      const int64_t most = digits > kDigitsMax ? INT64_MAX : PowerOfTen(digits) - 1;
      return Exact{{-most, most}, duck::DecimalType::GetScale(type)};
    }
    default:
      return std::nullopt;
  }
}

bool IsNanoTimestamp(const LogicalType& type) {
  return type == LocalNanosType() || type == ZonedNanosType();
}

Step OfCast(const duck::BoundCastExpression& cast) {
  const LogicalType& from = cast.child->return_type;
  const LogicalType& to = cast.return_type;
  Step step = {.operands = {cast.child.get()}};
  const std::optional<Exact> source = ExactOf(from);
  const std::optional<Exact> target = ExactOf(to);
  if (from == LogicalType::FLOAT && to == LogicalType::DOUBLE) {
    step.kind = Kind::kScale;
  } else if (source && to == LogicalType::DOUBLE && source->scale <= kDigitsMax) {
    step.kind = Kind::kToDouble;
    step.constant = PowerOfTen(source->scale);
    step.operand_limits = {-simd::kSmallInteger, simd::kSmallInteger};
  } else if (source && target && target->scale >= source->scale &&
             target->scale - source->scale <= kDigitsMax) {
    step.kind = Kind::kScale;
    step.constant = PowerOfTen(target->scale - source->scale);
    step.limits = target->limits;
  } else if (IsNanoTimestamp(from) && to == MicroType(from)) {
    step.kind = Kind::kQuotient;
    step.constant = kNanosPerMicro;
    step.operand_limits = kFiniteTimes;
  }
  return step;
}

Step OfEpoch(const std::string& name, const duck::Expression& time) {
  const LogicalType& type = time.return_type;
  const bool is_micros = type == LogicalType::TIMESTAMP || type == LogicalType::TIMESTAMP_TZ;
  Step step = {.operands = {&time}, .operand_limits = kFiniteTimes};
  if (is_micros ? name == "epoch_us" : IsNanoTimestamp(type) && name == "epoch_ns") {
    step.kind = Kind::kScale;
  } else if (is_micros && name == "epoch_ms") {
    step.kind = Kind::kQuotient;
    step.constant = duck::Interval::MICROS_PER_MSEC;
  }
  return step;
}

Step OfDivision(const duck::BoundFunctionExpression& call) {
  const duck::Expression& by = *call.children[1];
  if (by.GetExpressionClass() != duck::ExpressionClass::BOUND_CONSTANT) return {};
  const duck::Value& value = by.Cast<duck::BoundConstantExpression>().value;
  const LogicalType& type = call.return_type;
  if (value.IsNull() || (type != LogicalType::BIGINT && type != LogicalType::INTEGER) ||
      value.type() != type || call.children[0]->return_type != type) {
    return {};
  }
  const auto divisor = value.GetValue<int64_t>();
  if (divisor <= 0 || divisor >= simd::kSmallInteger) return {};
  return {.kind = call.function.name == "%" ? Kind::kRemainder : Kind::kQuotient,
          .operands = {call.children[0].get()},
          .constant = divisor};
}

Step OfArithmetic(Operator op, const duck::BoundFunctionExpression& call) {
  const duck::Expression& left = *call.children[0];
  const duck::Expression& right = *call.children[1];
  Step step = {.kind = Kind::kArithmetic, .operands = {&left, &right}, .op = op};
  if (call.return_type == LogicalType::DOUBLE) {
    return left.return_type == call.return_type && right.return_type == call.return_type ? step
                                                                                         : Step();
  }
  const auto result = ExactOf(call.return_type);
  const auto one = ExactOf(left.return_type);
  const auto other = ExactOf(right.return_type);
  if (!result || !one || !other || op == Operator::kDivide) return {};
  step.limits = result->limits;
  const bool keeps_scale = op == Operator::kMultiply
                               ? result->scale == one->scale + other->scale
                               : result->scale == one->scale && result->scale == other->scale;
  return keeps_scale ? step : Step();
}

Step OfFunction(const duck::BoundFunctionExpression& call) {
  static const std::map<std::string_view, Operator> kOperators = {{"+", Operator::kAdd},
                                                                  {"-", Operator::kSubtract},
                                                                  {"*", Operator::kMultiply},
                                                                  {"/", Operator::kDivide}};
  const std::string& name = call.function.name;
  if (call.children.size() == 1) return OfEpoch(name, *call.children[0]);
  if (call.children.size() != 2) return {};
  if (name == "%" || name == "//") return OfDivision(call);
  const auto op = kOperators.find(name);
  return op != kOperators.end() ? OfArithmetic(op->second, call) : Step();
}

Step OfComparison(const duck::BoundComparisonExpression& test) {
  using enum duck::ExpressionType;
  static const std::map<duck::ExpressionType, simd::Comparison> kComparisons = {
      {COMPARE_LESSTHAN, {true, false, false}},
      {COMPARE_LESSTHANOREQUALTO, {true, true, false}},
      {COMPARE_EQUAL, {false, true, false}},
      {COMPARE_NOTEQUAL, {true, false, true}},
      {COMPARE_GREATERTHAN, {false, false, true}},
      {COMPARE_GREATERTHANOREQUALTO, {false, true, true}}};
  const auto comparison = kComparisons.find(test.GetExpressionType());
  const LogicalType& type = test.left->return_type;
  const bool is_plain = ExactOf(type) || type.IsFloating() || IsNanoTimestamp(type) ||
                        type == LogicalType::TIMESTAMP || type == LogicalType::TIMESTAMP_TZ ||
                        type == LogicalType::DATE;
  if (comparison == kComparisons.end() || !is_plain || type != test.right->return_type) return {};
  return {.kind = Kind::kComparison,
          .operands = {test.left.get(), test.right.get()},
          .comparison = comparison->second};
}

// Whether it would cost little to compute it for rows that don't need it: its functions take
// numbers.
bool IsCheap(const duck::Expression& expression) {
  const bool is_call = expression.GetExpressionClass() == duck::ExpressionClass::BOUND_FUNCTION;
  bool is_cheap = true;
  duck::ExpressionIterator::EnumerateChildren(expression, [&](const duck::Expression& child) {
    is_cheap = is_cheap && IsCheap(child) && (!is_call || RowValues::HasNumbers(child.return_type));
  });
  return is_cheap;
}

// The engine too gives the first operand every row.
Step OfChoice(Kind kind, const duck::Expression& expression) {
  Step step = {.kind = kind};
  bool fits = true;
  duck::ExpressionIterator::EnumerateChildren(expression, [&](const duck::Expression& child) {
    fits =
        fits && (step.operands.empty() || IsCheap(child)) &&
        (child.return_type == LogicalType::BOOLEAN || child.return_type == expression.return_type);
    step.operands.push_back(&child);
  });
  return fits ? step : Step();
}

Step AnyStepOf(const duck::Expression& expression) {
  switch (expression.GetExpressionType()) {
    case duck::ExpressionType::CONJUNCTION_AND:
      return OfChoice(Kind::kAnd, expression);
    case duck::ExpressionType::CONJUNCTION_OR:
      return OfChoice(Kind::kOr, expression);
    case duck::ExpressionType::OPERATOR_NOT:
      return OfChoice(Kind::kNot, expression);
    case duck::ExpressionType::CASE_EXPR:
      return RowValues::HasNumbers(expression.return_type) ? OfChoice(Kind::kCase, expression)
                                                           : Step();
    default:
      break;
  }
  switch (expression.GetExpressionClass()) {
    case duck::ExpressionClass::BOUND_CAST:
      return OfCast(expression.Cast<duck::BoundCastExpression>());
    case duck::ExpressionClass::BOUND_FUNCTION:
      return OfFunction(expression.Cast<duck::BoundFunctionExpression>());
    case duck::ExpressionClass::BOUND_COMPARISON:
      return OfComparison(expression.Cast<duck::BoundComparisonExpression>());
    default:
      return {};
  }
}

}  // namespace

Step StepOf(const duck::Expression& expression) {
  Step step = AnyStepOf(expression);
  return step.kind == Kind::kEngines || expression.IsFoldable() ? Step() : step;
}

}  // namespace lacuna::query
