// strftime, strptime and JSON.
#include <format>
#include <string_view>
#include <utility>

#include "duckdb/catalog/catalog_entry/scalar_function_catalog_entry.hpp"
#include "duckdb/common/type_visitor.hpp"
#include "duckdb/common/vector_operations/binary_executor.hpp"
#include "duckdb/planner/expression/bound_cast_expression.hpp"
#include "duckdb/planner/expression/bound_function_expression.hpp"
#include "query/types/expressions.h"
#include "query/types/file_types.h"
#include "query/types/time/digits.h"
#include "query/types/time/micro_call.h"
#include "query/types/time/parts.h"

namespace lacuna::query {
namespace {

using duck::LogicalType;
using duck::ScalarFunction;
using duck::string_t;
using duck::Vector;

// The place of the first `%` + `letter` at or after `from`.
size_t FindSpecifier(std::string_view format, char letter, size_t from = 0) {
  size_t at = format.find('%', from);
  while (at < format.size() && !format.substr(at + 1).starts_with(letter))
    at = format.find('%', at + 2);
  return at;
}

bool HasSpecifier(std::string_view format, char letter) {
  return FindSpecifier(format, letter) != std::string_view::npos;
}

// Only zoned microseconds can print %z. So each row's digits take the place of %n in its format.
void FormatZoned(duck::DataChunk& in, duck::ExpressionState& state, Vector& out) {
  MicroCall call(in, state);
  Vector& formats = in.data[1];
  if (formats.GetVectorType() != duck::VectorType::CONSTANT_VECTOR ||
      HasSpecifier(formats.GetValue(0).ToString(), 'n')) {
    Vector& filled = call.Replace(1);
    duck::BinaryExecutor::Execute<int64_t, string_t, string_t>(
        in.data[0], formats, filled, in.size(), [&](int64_t nanos, const string_t& given) {
          const std::string_view format(given.GetData(), given.GetSize());
          const std::string digits = std::format("{:09}", FloorMod(nanos, kSecondNanos));
          std::string text;
          size_t done = 0;
          for (size_t at = 0; (at = FindSpecifier(format, 'n', done)) < format.size();
               done = at + 2) {
            text.append(format.substr(done, at - done)).append(digits);
          }
          return duck::StringVector::AddString(filled, text.append(format.substr(done)));
        });
  }
  Vector text = call.Run();
  out.Reference(text);
}

ExpressionPtr BindFormatLocal(duck::FunctionBindExpressionInput& input) {
  ExpressionPtr time = duck::BoundCastExpression::AddCastToType(
      input.context, std::move(input.children[0]), LogicalType::TIMESTAMP_NS);
  return Call(input.context, "strftime", std::move(time), std::move(input.children[1]));
}

struct OriginalBind : duck::ScalarFunctionInfo {
  explicit OriginalBind(duck::bind_scalar_function_t function) : bind(function) {}
  duck::bind_scalar_function_t bind;
};

void WrapBind(duck::ExtensionLoader& loader, const char* name, duck::bind_scalar_function_t bind) {
  for (ScalarFunction& function : loader.GetFunction(name).functions.functions) {
    function.function_info = duck::make_shared_ptr<OriginalBind>(function.bind);
    function.bind = bind;
  }
}

// With both %n and %z, DuckDB rounds to microseconds.
duck::unique_ptr<duck::FunctionData> BindParse(duck::ClientContext& context,
                                               ScalarFunction& function,
                                               duck::vector<ExpressionPtr>& arguments) {
  auto data = function.function_info->Cast<OriginalBind>().bind(context, function, arguments);
  if (function.return_type == LogicalType::TIMESTAMP_NS) function.return_type = LocalNanosType();
  if (function.return_type != LogicalType::TIMESTAMP_TZ) return data;
  const auto format = ConstantValue(context, *arguments[1]);
  if (!format || !HasSpecifier(format->ToString(), 'n')) return data;
  if (format->type() != LogicalType::VARCHAR || HasSpecifier(format->ToString(), 'Z')) {
    throw duck::BinderException(
        "%s would round %%n here; give one format with %%z, or cast the text to TIMESTAMPTZ_NS",
        function.name);
  }
  // The code for %n alone takes the format from `data`, and applies an offset.
  const ExpressionPtr exact =
      Call(context, function.name, Reference(LogicalType::VARCHAR, 0), Constant(duck::Value("%n")));
  function.function = exact->Cast<duck::BoundFunctionExpression>().function.function;
  function.return_type = ZonedNanosType();
  return data;
}

duck::unique_ptr<duck::FunctionData> BindJson(duck::ClientContext& context,
                                              ScalarFunction& function,
                                              duck::vector<ExpressionPtr>& arguments) {
  for (ExpressionPtr& argument : arguments)
    argument = WithAliasesAsText(context, std::move(argument));
  return function.function_info->Cast<OriginalBind>().bind(context, function, arguments);
}

}  // namespace

ExpressionPtr WithAliasesAsText(duck::ClientContext& context, ExpressionPtr value) {
  const auto misread = [](const LogicalType& type) {
    return type == ZonedNanosType() || type == DurationType() || type == TimeNanosType();
  };
  if (!duck::TypeVisitor::Contains(value->return_type, misread)) return value;
  const LogicalType text =
      duck::TypeVisitor::VisitReplace(value->return_type, [&](const LogicalType& type) {
        return misread(type) ? LogicalType(LogicalType::VARCHAR) : type;
      });
  return duck::BoundCastExpression::AddCastToType(context, std::move(value), text);
}

void RegisterTimeFormats(duck::ExtensionLoader& loader) {
  const LogicalType text = LogicalType::VARCHAR;
  loader.AddFunctionOverload(
      WithMicroCall("strftime", {ZonedNanosType(), text}, text, FormatZoned, "strftime"));
  loader.AddFunctionOverload(Replaced("strftime", {LocalNanosType(), text}, text, BindFormatLocal));
  for (const char* name : {"strptime", "try_strptime"}) WrapBind(loader, name, BindParse);
  for (const char* name :
       {"to_json", "json_quote", "json_array", "json_object", "array_to_json", "row_to_json"}) {
    WrapBind(loader, name, BindJson);
  }
}

}  // namespace lacuna::query
