#include "query/types/nanoseconds.h"

#include <array>
#include <utility>

#include "duckdb/catalog/catalog_entry/scalar_function_catalog_entry.hpp"
#include "duckdb/common/type_visitor.hpp"
#include "duckdb/common/vector_operations/unary_executor.hpp"
#include "duckdb/main/extension/extension_loader.hpp"
#include "duckdb/planner/expression/bound_cast_expression.hpp"
#include "duckdb/planner/expression/bound_function_expression.hpp"
#include "duckdb/planner/logical_operator_visitor.hpp"
#include "query/types/expressions.h"
#include "query/types/file_types.h"
#include "query/types/nano_casts.h"
#include "query/types/nano_digits.h"

namespace lacuna::query {
namespace {

using duck::idx_t;
using duck::LogicalType;
using duck::Vector;

constexpr int64_t kMinuteNanos = 60'000'000'000;

duck::ScalarFunction WithNanos(const LogicalType& result, const LogicalType& original) {
  return {kWithNanosFunction,
          {MicroType(result), original},
          result,
          [](duck::DataChunk& arguments, duck::ExpressionState&, Vector& out) {
            JoinVectors(arguments.data[0], arguments.data[1], out, arguments.size());
          }};
}

ExpressionPtr CastTo(duck::ClientContext& context, const duck::Expression& time,
                     const LogicalType& type) {
  return duck::BoundCastExpression::AddCastToType(context, time.Copy(), type);
}

// Only local nanoseconds can print %n, and only zoned microseconds %z, so each prints its pieces.
ExpressionPtr FormatZoned(duck::ClientContext& context, const duck::Expression& time,
                          const std::string& format) {
  const auto print = [&](const LogicalType& type, const std::string& piece) {
    if (piece.empty()) return Constant(duck::Value(piece));
    return Call(context, "strftime", CastTo(context, time, type), Constant(duck::Value(piece)));
  };
  size_t at = format.find('%');
  while (at != std::string::npos && format.compare(at, 2, "%n") != 0) at = format.find('%', at + 2);
  if (at == std::string::npos) return print(LogicalType::TIMESTAMP_TZ, format);
  ExpressionPtr head = Call(context, "||", print(LogicalType::TIMESTAMP_TZ, format.substr(0, at)),
                            print(LogicalType::TIMESTAMP_NS, "%n"));
  return Call(context, "||", std::move(head), FormatZoned(context, time, format.substr(at + 2)));
}

// A replacement uses its argument twice, and a subquery can't be copied. Such a call stays as it is
// until the planner has made the subquery a column, and ExpandNanosecondCalls comes back to it.
bool MustWait(const duck::FunctionBindExpressionInput& input) {
  return std::ranges::any_of(input.children, [](const auto& one) { return one->HasSubquery(); });
}

class WaitingCalls : public duck::LogicalOperatorVisitor {
 public:
  explicit WaitingCalls(duck::ClientContext& context) : context_(context) {}

 protected:
  ExpressionPtr VisitReplace(duck::BoundFunctionExpression& call, ExpressionPtr*) override {
    if (call.function.function || call.function.bind_expression == nullptr) return nullptr;
    VisitExpressionChildren(call);
    duck::FunctionBindExpressionInput input(context_, nullptr, call.children);
    return call.function.bind_expression(input);
  }

  // DuckDB has no such cast for a type under an alias, and would give the bare text.
  ExpressionPtr VisitReplace(duck::BoundCastExpression& cast, ExpressionPtr*) override {
    if (!cast.return_type.IsJSONType() ||
        !duck::TypeVisitor::Contains(cast.child->return_type, IsNanos)) {
      return nullptr;
    }
    VisitExpressionChildren(cast);
    return Call(context_, "to_json", std::move(cast.child));
  }

 private:
  duck::ClientContext& context_;
};

ExpressionPtr BindStrftime(duck::FunctionBindExpressionInput& input) {
  const auto format = ConstantValue(input.context, *input.children[1]);
  if (!format) throw duck::BinderException("strftime's format must be a constant");
  if (format->IsNull()) return Constant(duck::Value(LogicalType::VARCHAR));
  if (MustWait(input)) return nullptr;
  return FormatZoned(input.context, *input.children[0], duck::StringValue::Get(*format));
}

// Replaces a call that has one argument of nanoseconds with the same call on microseconds.
ExpressionPtr CallThroughMicros(const std::string& name, duck::FunctionBindExpressionInput& input) {
  if (MustWait(input)) return nullptr;
  ExpressionPtr& time = input.children[IsNanos(input.children[0]->return_type) ? 0 : 1];
  ExpressionPtr original = time->Copy();
  time = CastTo(input.context, *original, MicroType(original->return_type));
  duck::vector<ExpressionPtr> arguments;
  arguments.push_back(
      Call(input.context, name, std::move(input.children[0]), std::move(input.children[1])));
  const LogicalType& type = NanoType(arguments[0]->return_type);
  duck::ScalarFunction join = WithNanos(type, original->return_type);
  arguments.push_back(std::move(original));
  return duck::make_uniq<duck::BoundFunctionExpression>(type, std::move(join), std::move(arguments),
                                                        nullptr);
}

void AddOverload(duck::ExtensionLoader& loader, const std::string& name,
                 duck::vector<LogicalType> arguments, const LogicalType& result,
                 duck::function_bind_expression_t replace) {
  duck::ScalarFunction function(name, std::move(arguments), result, nullptr);
  function.bind_expression = replace;
  loader.AddFunctionOverload(std::move(function));
}

// A field that is the same in every time zone: the nanoseconds within a period, or since 1970.
template <int64_t kPeriodNanos>
duck::ScalarFunction ZonedField(const char* name) {
  const auto field = [](duck::DataChunk& arguments, duck::ExpressionState&, Vector& out) {
    duck::UnaryExecutor::ExecuteWithNulls<int64_t, int64_t>(
        arguments.data[0], out, arguments.size(),
        [](int64_t nanos, duck::ValidityMask& valid, idx_t row) {
          if (IsInfinite(nanos)) valid.SetInvalid(row);
          return kPeriodNanos == 1 ? nanos : FloorMod(nanos, kPeriodNanos);
        });
  };
  return {name, {ZonedNanosType()}, LogicalType::BIGINT, field};
}

struct OriginalBind : duck::ScalarFunctionInfo {
  explicit OriginalBind(duck::bind_scalar_function_t function) : bind(function) {}
  duck::bind_scalar_function_t bind;
};

duck::unique_ptr<duck::FunctionData> BindWithZonedAsText(duck::ClientContext& context,
                                                         duck::ScalarFunction& function,
                                                         duck::vector<ExpressionPtr>& arguments) {
  const auto is_zoned = [](const LogicalType& type) { return type == ZonedNanosType(); };
  for (ExpressionPtr& argument : arguments) {
    if (!duck::TypeVisitor::Contains(argument->return_type, is_zoned)) continue;
    const LogicalType text =
        duck::TypeVisitor::VisitReplace(argument->return_type, [&](const LogicalType& type) {
          return is_zoned(type) ? LogicalType(LogicalType::VARCHAR) : type;
        });
    argument = duck::BoundCastExpression::AddCastToType(context, std::move(argument), text);
  }
  return function.function_info->Cast<OriginalBind>().bind(context, function, arguments);
}

// These go by a type's id, and would write zoned nanoseconds as local ones.
void KeepOffsetsInJson(duck::ExtensionLoader& loader) {
  for (const char* name :
       {"to_json", "json_quote", "json_array", "json_object", "array_to_json", "row_to_json"}) {
    for (auto& function : loader.GetFunction(name).functions.functions) {
      function.function_info = duck::make_shared_ptr<OriginalBind>(function.bind);
      function.bind = BindWithZonedAsText;
    }
  }
}

void RegisterFunctions(duck::ExtensionLoader& loader) {
  using Input = duck::FunctionBindExpressionInput;
  const auto plus = [](Input& input) { return CallThroughMicros("+", input); };
  const auto minus = [](Input& input) { return CallThroughMicros("-", input); };
  const auto in_zone = [](Input& input) { return CallThroughMicros("timezone", input); };
  const std::array types = {LocalNanosType(), ZonedNanosType(), TimeNanosType()};
  duck::ScalarFunctionSet joins(kWithNanosFunction);
  for (const LogicalType& nanos : types) {
    AddOverload(loader, "+", {nanos, LogicalType::INTERVAL}, nanos, plus);
    AddOverload(loader, "+", {LogicalType::INTERVAL, nanos}, nanos, plus);
    AddOverload(loader, "-", {nanos, LogicalType::INTERVAL}, nanos, minus);
    for (const LogicalType& original : types) joins.AddFunction(WithNanos(nanos, original));
  }
  AddOverload(loader, "timezone", {LogicalType::VARCHAR, types[0]}, types[1], in_zone);
  AddOverload(loader, "timezone", {LogicalType::VARCHAR, types[1]}, types[0], in_zone);
  loader.RegisterFunction(std::move(joins));
  AddOverload(loader, "strftime", {ZonedNanosType(), LogicalType::VARCHAR}, LogicalType::VARCHAR,
              BindStrftime);
  loader.AddFunctionOverload(ZonedField<1>("epoch_ns"));
  loader.AddFunctionOverload(ZonedField<kMinuteNanos>("nanosecond"));
}

}  // namespace

void ExpandNanosecondCalls(duck::ClientContext& context, duck::LogicalOperator& plan) {
  WaitingCalls(context).VisitOperator(plan);
}

void RegisterNanoseconds(duck::DatabaseInstance& database) {
  duck::ExtensionLoader loader(database, "lacuna");
  loader.RegisterType(ZonedNanosType().GetAlias(), ZonedNanosType());
  RegisterNanoCasts(loader);
  KeepOffsetsInJson(loader);
  RegisterFunctions(loader);
}

}  // namespace lacuna::query
