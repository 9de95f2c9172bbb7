#include <algorithm>
#include <cmath>
#include <functional>
#include <limits>
#include <span>
#include <type_traits>
#include <utility>

#include "duckdb/planner/expression/list.hpp"
#include "duckdb/planner/expression_iterator.hpp"
#include "duckdb/planner/logical_operator_visitor.hpp"
#include "query/kernels/dense_values.h"
#include "query/kernels/kernels.h"
#include "query/types/cast_variants.h"
#include "query/types/file_types.h"

namespace lacuna::query {
namespace {

using duck::DataChunk;
using duck::LogicalType;
using duck::LogicalTypeId;
using duck::Vector;
using duck::VectorType;

// Below this, making the arguments dense costs more than it saves.
constexpr size_t kRowsMin = 64;

bool IsWorthIt(size_t count) { return count >= kRowsMin && FitsDenseValues(count); }

// Returns whether it has computed the vector. If not, the engine's body does.
using Body = std::function<bool(DataChunk&, duck::ExpressionState&, Vector&)>;

void TryFirst(duck::ScalarFunction& function, Body body) {
  function.function = [body = std::move(body), engines = function.function](
                          DataChunk& in, duck::ExpressionState& state, Vector& out) {
    if (!IsWorthIt(in.size()) || in.AllConstant() || !body(in, state, out)) engines(in, state, out);
  };
}

int64_t PowerOfTen(int exponent) {
  int64_t power = 1;
  while (exponent-- > 0) power *= 10;
  return power;
}

int ScaleOf(const LogicalType& type) {
  return type.id() == LogicalTypeId::DECIMAL ? duck::DecimalType::GetScale(type) : 0;
}

// For a type of integers. The one value below its negation is left to the engine.
template <typename T>
int64_t LargestOf(const LogicalType& type) {
  if (type.id() != LogicalTypeId::DECIMAL) return std::numeric_limits<T>::max();
  return PowerOfTen(duck::DecimalType::GetWidth(type)) - 1;
}

bool IsBeyond(int64_t value, int64_t largest) {
  return static_cast<uint64_t>(value) + static_cast<uint64_t>(largest) >
         2 * static_cast<uint64_t>(largest);
}

// Each operation sets its result, and returns whether that is out of the ordinary.
template <char kSign, typename T>
bool Apply(T a, T b, int64_t largest, T& result) {
  if constexpr (std::is_floating_point_v<T>) {
    result = kSign == '+' ? a + b : kSign == '-' ? a - b : kSign == '*' ? a * b : a / b;
    return kSign == '/' && b == 0;
  } else {
    const bool overflows = kSign == '+'   ? __builtin_add_overflow(a, b, &result)
                           : kSign == '-' ? __builtin_sub_overflow(a, b, &result)
                                          : __builtin_mul_overflow(a, b, &result);
    return (int{overflows} | int{IsBeyond(result, largest)}) != 0;
  }
}

bool IsDense(Vector& values) {
  return values.GetVectorType() == VectorType::CONSTANT_VECTOR ||
         (values.GetVectorType() == VectorType::FLAT_VECTOR &&
          duck::FlatVector::Validity(values).AllValid());
}

template <char kSign, typename T>
Body Arithmetic(int64_t largest) {
  return [largest](DataChunk& in, duck::ExpressionState&, Vector& out) {
    // The engine's own loop over plain floats is as quick as can be.
    if (std::is_floating_point_v<T> && kSign != '/' && std::ranges::all_of(in.data, IsDense))
      return false;
    const size_t count = in.size();
    const DenseValues<T> left(in.data[0], count);
    const DenseValues<T> right(in.data[1], count);
    const T* const a = left.data();
    const T* const b = right.data();
    T* const results = StartFlat<T>(out);
    const int64_t limit = largest;
    int is_odd = 0;
    for (size_t row = 0; row < count; ++row) {
      T result{};
      is_odd |= int{Apply<kSign>(a[row], b[row], limit, result)};
      results[row] = result;
    }
    if (is_odd != 0) return false;
    left.AddNullsTo(out);
    right.AddNullsTo(out);
    return true;
  };
}

bool AbsoluteValues(DataChunk& in, duck::ExpressionState&, Vector& out) {
  const size_t count = in.size();
  const DenseValues<double> values(in.data[0], count);
  std::transform(values.data(), values.data() + count, StartFlat<double>(out),
                 [](double value) { return std::fabs(value); });
  values.AddNullsTo(out);
  return true;
}

void UseArithmetic(duck::BoundFunctionExpression& call) {
  const std::string& name = call.function.name;
  const LogicalType& type = call.return_type;
  const auto is_alike = [&](const ExpressionPtr& operand) {
    return operand->return_type.id() == type.id() && !operand->return_type.HasAlias() &&
           operand->return_type.InternalType() == type.InternalType();
  };
  if (!std::ranges::all_of(call.children, is_alike)) return;
  if (name == "abs" && type == LogicalType::DOUBLE) return TryFirst(call.function, AbsoluteValues);
  if (call.children.size() != 2) return;
  const int left = ScaleOf(call.children[0]->return_type);
  const int right = ScaleOf(call.children[1]->return_type);
  const bool adds = left == ScaleOf(type) && right == left;
  WithKernelType(type, [&]<typename T>(T) {
    int64_t largest = 0;
    if constexpr (std::is_integral_v<T>) largest = LargestOf<T>(type);
    Body body;
    if (name == "+" && adds) body = Arithmetic<'+', T>(largest);
    if (name == "-" && adds) body = Arithmetic<'-', T>(largest);
    if (name == "*" && left + right == ScaleOf(type)) body = Arithmetic<'*', T>(largest);
    if constexpr (std::is_floating_point_v<T>) {
      if (name == "/") body = Arithmetic<'/', T>(largest);
    }
    if (body) TryFirst(call.function, std::move(body));
    return true;
  });
}

// A later time is never in an earlier bucket. So if the earliest and the latest of a vector's times
// share a bucket, all do, and the result is one constant. What is computed from it is then computed
// once, and a GROUP BY need not look at it.
Body OneBucket(duck::scalar_function_t engines, size_t time_place) {
  return [engines = std::move(engines), time_place](DataChunk& in, duck::ExpressionState& state,
                                                    Vector& out) {
    for (size_t i = 0; i < in.ColumnCount(); ++i) {
      if (i != time_place && in.data[i].GetVectorType() != VectorType::CONSTANT_VECTOR)
        return false;
    }
    const DenseValues<int64_t> times(in.data[time_place], in.size());
    if (times.has_nulls()) return false;
    DataChunk ends;
    for (Vector& argument : in.data) ends.data.emplace_back(argument);
    ends.SetCardinality(2);
    std::array<int64_t, 2> extremes{};
    Vector buckets(out.GetType(), 2);
    const auto share_a_bucket = [&](int64_t one, int64_t other) {
      extremes = {one, other};
      ends.data[time_place].Reference(
          Vector(in.data[time_place].GetType(), duck::data_ptr_cast(extremes.data())));
      engines(ends, state, buckets);
      buckets.Flatten(2);
      const size_t width = duck::GetTypeIdSize(out.GetType().InternalType());
      return duck::FlatVector::Validity(buckets).CheckAllValid(2) &&
             std::equal(buckets.GetData(), buckets.GetData() + width, buckets.GetData() + width);
    };
    const int64_t first = times.data()[0];
    const int64_t last = times.data()[in.size() - 1];
    if (!share_a_bucket(first, last)) return false;
    int64_t least = first;
    int64_t most = first;
    for (const int64_t time : std::span(times.data(), in.size())) {
      least = std::min(least, time);
      most = std::max(most, time);
    }
    if ((least != first || most != last) && !share_a_bucket(least, most)) return false;
    std::copy_n(buckets.GetData(), duck::GetTypeIdSize(out.GetType().InternalType()),
                StartFlat<duck::data_t>(out));
    out.SetVectorType(VectorType::CONSTANT_VECTOR);
    return true;
  };
}

void UseOneBucket(duck::ClientContext& context, duck::BoundFunctionExpression& call) {
  if ((call.function.name != "time_bucket" && call.function.name != "date_trunc") ||
      call.children.size() != 2 || !duck::TypeIsInteger(call.return_type.InternalType())) {
    return;
  }
  // Where clocks go back, a later time can be in an earlier day.
  const LogicalType& time = call.children[1]->return_type;
  const bool is_local = time == LogicalType::TIMESTAMP || time == LocalNanosType();
  const bool is_zoned = time == LogicalType::TIMESTAMP_TZ || time == ZonedNanosType();
  if (is_local || (is_zoned && context.GetClientProperties().time_zone == "UTC"))
    TryFirst(call.function, OneBucket(call.function.function, 1));
}

struct QuickCast : duck::BoundCastData {
  duck::unique_ptr<BoundCastData> Copy() const override {
    return duck::make_uniq<QuickCast>(*this);
  }

  duck::cast_function_t engines = nullptr;
  int64_t factor = 1;   // a power of ten: a divisor for a double, and otherwise a multiplier
  int64_t largest = 0;  // of the values that are simply scaled
};

template <typename From, typename To>
bool RunCast(Vector& source, Vector& out, duck::idx_t count, duck::CastParameters& parameters) {
  const auto& cast = parameters.cast_data->Cast<QuickCast>();
  if (IsWorthIt(count) && source.GetVectorType() != VectorType::CONSTANT_VECTOR) {
    const DenseValues<From> dense(source, count);
    const From* const values = dense.data();
    To* const results = StartFlat<To>(out);
    const int64_t largest = cast.largest;
    int is_odd = 0;
    const auto convert = [&](const auto& scaled) {
      for (size_t row = 0; row < count; ++row) {
        is_odd |= int{IsBeyond(values[row], largest)};
        results[row] = scaled(values[row]);
      }
    };
    if constexpr (std::is_integral_v<To>) {
      convert([by = static_cast<uint64_t>(cast.factor)](int64_t value) {
        return static_cast<To>(static_cast<uint64_t>(value) * by);
      });
    } else if (cast.factor == 1) {
      convert([](From value) { return static_cast<double>(value); });
    } else {
      convert([by = static_cast<double>(cast.factor)](From value) {
        return static_cast<double>(value) / by;
      });
    }
    if (is_odd == 0) return dense.AddNullsTo(out), true;
  }
  duck::CastParameters plain(parameters, nullptr, nullptr);
  return cast.engines(source, out, count, plain);
}

// From integers and decimals to a type that holds them whole, or to DOUBLE.
void UseQuickCast(duck::BoundCastExpression& cast) {
  duck::BoundCastInfo& info = cast.bound_cast;
  if (info.cast_data || info.init_local_state != nullptr ||
      VariantOf(cast) != CastVariant::kPlain || info.function == duck::DefaultCasts::NopCast ||
      info.function == duck::DefaultCasts::ReinterpretCast) {
    return;
  }
  const LogicalType& from = cast.child->return_type;
  WithKernelType(from, [&]<typename From>(From) {
    return WithKernelType(cast.return_type, [&]<typename To>(To) {
      if constexpr (std::is_integral_v<From>) {
        auto quick = duck::make_uniq<QuickCast>();
        if constexpr (std::is_integral_v<To>) {
          if (ScaleOf(cast.return_type) < ScaleOf(from)) return false;
          quick->factor = PowerOfTen(ScaleOf(cast.return_type) - ScaleOf(from));
          quick->largest = LargestOf<To>(cast.return_type) / quick->factor;
        } else {
          quick->factor = PowerOfTen(ScaleOf(from));
          quick->largest = (int64_t{1} << std::numeric_limits<double>::digits) - 1;
        }
        quick->engines = std::exchange(info.function, RunCast<From, To>);
        info.cast_data = std::move(quick);
      }
      return true;
    });
  });
}

void Visit(duck::ClientContext& context, duck::Expression& expression) {
  duck::ExpressionIterator::EnumerateChildren(
      expression, [&](duck::Expression& part) { Visit(context, part); });
  if (expression.IsFoldable()) return;
  if (expression.GetExpressionClass() == duck::ExpressionClass::BOUND_CAST) {
    UseQuickCast(expression.Cast<duck::BoundCastExpression>());
  } else if (expression.GetExpressionClass() == duck::ExpressionClass::BOUND_FUNCTION) {
    UseArithmetic(expression.Cast<duck::BoundFunctionExpression>());
    UseOneBucket(context, expression.Cast<duck::BoundFunctionExpression>());
  }
}

}  // namespace

void UseQuickBodies(duck::ClientContext& context, duck::LogicalOperator& plan) {
  for (auto& child : plan.children) UseQuickBodies(context, *child);
  duck::LogicalOperatorVisitor::EnumerateExpressions(
      plan, [&](ExpressionPtr* expression) { Visit(context, **expression); });
}

}  // namespace lacuna::query
