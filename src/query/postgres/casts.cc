#include "query/postgres/casts.h"

#include <algorithm>
#include <utility>
#include <vector>

#include "base/bytes.h"
#include "duckdb/common/exception/conversion_exception.hpp"
#include "duckdb/common/type_visitor.hpp"
#include "duckdb/common/vector_operations/unary_executor.hpp"
#include "duckdb/planner/expression/bound_constant_expression.hpp"
#include "duckdb/planner/implicit_casts.hpp"
#include "query/postgres/input.h"
#include "query/postgres/numeric.h"
#include "query/postgres/text_forms.h"
#include "query/query_state.h"
#include "query/types/exact_numbers.h"
#include "query/types/expressions.h"
#include "query/types/file_types.h"
#include "query/types/time/digits.h"
#include "query/types/time/text.h"

namespace lacuna::query::postgres {
namespace {

using duck::ClientContext;
using duck::LogicalType;
using duck::LogicalTypeId;
using duck::string_t;
using duck::Value;

bool IsList(const LogicalType& type) {
  return type.id() == LogicalTypeId::LIST || type.id() == LogicalTypeId::ARRAY;
}

LogicalType ItemOf(const LogicalType& list) {
  return list.id() == LogicalTypeId::LIST ? duck::ListType::GetChildType(list)
                                          : duck::ArrayType::GetChildType(list);
}

ExpressionPtr ToDecimal(ClientContext& context, ExpressionPtr value, const LogicalType& type,
                        bool rounds) {
  duck::vector<ExpressionPtr> arguments;
  arguments.push_back(std::move(value));
  arguments.push_back(Constant(Value(type)));
  arguments.push_back(Constant(Value::BOOLEAN(rounds)));
  return PlainCast(context, Call(context, "__pg_numeric", std::move(arguments)), type);
}

std::vector<std::string> Present(const std::vector<std::optional<std::string>>& items) {
  std::vector<std::string> present;
  for (const auto& item : items) {
    if (item) present.push_back(*item);
  }
  return present;
}

LogicalType TypeOfNumbers(std::span<const std::string> numbers) {
  if (const auto type = exact::ExactType(numbers)) return *type;
  throw duck::ConversionException(
      "\"%s\" is not a NUMERIC of at most 38 digits; for NaN or infinity, use DOUBLE PRECISION",
      numbers.back().substr(0, 100));
}

ExpressionPtr ReadArray(ClientContext& context, const std::string& text, LogicalType item_type) {
  duck::vector<Value> values;
  for (const auto& item : ArrayItems(text)) {
    values.push_back(item ? Value(Respell(*item, item_type)) : Value(LogicalType::VARCHAR));
    if (item && IsFinerThan(*item, item_type)) item_type = *NanoType(item_type);
  }
  return PlainCast(context, Constant(Value::LIST(LogicalType::VARCHAR, std::move(values))),
                   LogicalType::LIST(item_type));
}

ExpressionPtr FromText(ClientContext& context, ExpressionPtr value, const LogicalType& type) {
  const std::optional<std::string> text = UntypedText(*value);
  if (IsUntyped(*value) && !text) return PlainCast(context, Constant(Value()), type);
  if (type.id() == LogicalTypeId::DECIMAL)
    return ToDecimal(context, std::move(value), type, /*rounds=*/true);
  // Brackets are Lacuna's own way to write a list.
  if (IsList(type) && text && (!text->starts_with('[') || text->ends_with('}')))
    return ReadArray(context, *text, ItemOf(type));
  if (!NeedsRespelling(type)) return PlainCast(context, std::move(value), type);
  if (!text) {
    return PlainCast(context, Call(context, "__pg_input", std::move(value), Constant(Value(type))),
                     type);
  }
  const std::string spelled = Respell(*text, type);
  if (type.id() == LogicalTypeId::BLOB) return Constant(Value::BLOB(spelled));
  return PlainCast(context, Constant(Value(spelled)), type);
}

ExpressionPtr ToText(ClientContext& context, ExpressionPtr value) {
  if (LacksLeadingZero(value->return_type)) {
    const uint8_t scale = duck::DecimalType::GetScale(value->return_type);
    value = PlainCast(context, std::move(value), LogicalType::DECIMAL(scale + 1, scale));
  }
  const LogicalType type = value->return_type;
  if (HasEra(type)) return TimesAsText(context, std::move(value));
  if (PrintsAlike(type)) return PlainCast(context, std::move(value), LogicalType::VARCHAR);
  if (IsList(type) || IsNumeric(type) || type.id() == LogicalTypeId::STRUCT) {
    throw duck::NotImplementedException(
        "PostgreSQL's text for this %s would differ; use %s", type.ToString(),
        IsNumeric(type) ? "round(x, n) first" : "array_to_string or to_json");
  }
  return Call(context, "__pg_output", std::move(value));
}

void RunInput(duck::DataChunk& rows, duck::ExpressionState&, duck::Vector& result) {
  duck::UnaryExecutor::Execute<string_t, string_t>(
      rows.data[0], result, rows.size(), [&](string_t text) {
        return duck::StringVector::AddString(
            result, Respell({text.GetData(), text.GetSize()}, rows.data[1].GetType()));
      });
}

// The engine writes (BC) after the day, and PostgreSQL BC at the end. `values` is flat, and has
// text where `type` has a time.
void MoveEras(duck::Vector& values, const LogicalType& type, duck::idx_t count) {
  constexpr std::string_view kEra = " (BC)";
  if (type.InternalType() == duck::PhysicalType::STRUCT) {
    for (duck::idx_t i = 0; const auto& field : duck::StructVector::GetEntries(values))
      MoveEras(*field, duck::StructType::GetChildType(type, i++), count);
  } else if (type.InternalType() == duck::PhysicalType::LIST) {
    MoveEras(duck::ListVector::GetEntry(values), duck::ListType::GetChildType(type),
             duck::ListVector::GetListSize(values));
  } else if (type.InternalType() == duck::PhysicalType::ARRAY) {
    MoveEras(duck::ArrayVector::GetEntry(values), duck::ArrayType::GetChildType(type),
             count * duck::ArrayType::GetSize(type));
  }
  for (duck::idx_t row = 0; HasEra(type) && row < count; ++row) {
    if (duck::FlatVector::IsNull(values, row)) continue;
    string_t& time = duck::FlatVector::GetData<string_t>(values)[row];
    const size_t era = std::string_view(time.GetData(), time.GetSize()).find(kEra);
    if (era == std::string_view::npos) continue;
    time = duck::StringVector::AddString(values, time.GetString().erase(era, kEra.size()) + " BC");
  }
}

// The second argument only gives the type that the first had.
void RunEra(duck::DataChunk& rows, duck::ExpressionState&, duck::Vector& result) {
  duck::Vector moved(result.GetType(), rows.size());
  duck::VectorOperations::Copy(rows.data[0], moved, rows.size(), 0, 0);
  MoveEras(moved, rows.data[1].GetType(), rows.size());
  result.Reference(moved);
  if (rows.AllConstant()) result.SetVectorType(duck::VectorType::CONSTANT_VECTOR);
}

duck::unique_ptr<duck::FunctionData> BindEra(ClientContext&, duck::ScalarFunction& function,
                                             duck::vector<ExpressionPtr>& arguments) {
  function.return_type = arguments[0]->return_type;
  return nullptr;
}

void Print(std::string& out, float value) { AppendFloat(out, value); }
void Print(std::string& out, double value) { AppendFloat(out, value); }
void Print(std::string& out, string_t bytes) { out = "\\x" + HexEncode(bytes.GetString()); }
void Print(std::string& out, duck::interval_t span) {
  AppendInterval(out, span.months, span.days, span.micros);
}

template <typename Stored>
duck::ScalarFunction Printer(const LogicalType& type) {
  return {{type},
          LogicalType::VARCHAR,
          [](duck::DataChunk& rows, duck::ExpressionState&, duck::Vector& result) {
            duck::UnaryExecutor::Execute<Stored, string_t>(
                rows.data[0], result, rows.size(), [&](Stored value) {
                  std::string text;
                  Print(text, value);
                  return duck::StringVector::AddString(result, text);
                });
          }};
}

}  // namespace

ExpressionPtr PlainCast(ClientContext& context, ExpressionPtr value, const LogicalType& type) {
  return duck::CastValue(context, std::move(value), type, duck::ImplicitCasts::Use::WRITTEN);
}

ExpressionPtr CastAs(ClientContext& context, ExpressionPtr value, const LogicalType& type) {
  const LogicalType source = value->return_type;
  if (source == type) return PlainCast(context, std::move(value), type);
  if (source == LogicalType::VARCHAR) return FromText(context, std::move(value), type);
  if (type == LogicalType::VARCHAR) return ToText(context, std::move(value));
  if (type.id() == LogicalTypeId::DECIMAL && source.IsFloating())
    return ToDecimal(context, std::move(value), type, /*rounds=*/true);
  // These two then differ from the casts that the binder adds by itself, which plan.h mends.
  if (type.id() == LogicalTypeId::DECIMAL && ScaleOf(source) > ScaleOf(type)) {
    value = Call(context, "round", std::move(value), Constant(Value::INTEGER(ScaleOf(type))));
  } else if (type.id() == LogicalTypeId::FLOAT && source.IsNumeric()) {
    value = PlainCast(context, std::move(value), LogicalType::DOUBLE);
  }
  if (IsList(source) && IsList(type) && ItemOf(source) != ItemOf(type) &&
      (ItemOf(source) == LogicalType::VARCHAR
           ? NeedsRespelling(ItemOf(type))
           : ItemOf(type) == LogicalType::VARCHAR && !PrintsAlike(ItemOf(source)))) {
    throw duck::NotImplementedException("cast the items of a %s one by one, after unnest",
                                        source.ToString());
  }
  return PlainCast(context, std::move(value), type);
}

ExpressionPtr AsNumeric(ClientContext& context, ExpressionPtr value, bool is_rounded) {
  const LogicalType source = value->return_type;
  if (IsNumeric(source)) return value;
  if (const auto text = UntypedText(*value)) {
    const LogicalType type = TypeOfNumbers({&*text, 1});
    return PlainCast(context, std::move(value), type);
  }
  uint8_t width = 1;
  uint8_t scale = 0;
  if (IsUntyped(*value) || source.id() == LogicalTypeId::SQLNULL ||
      (source.IsIntegral() && source.GetDecimalProperties(width, scale))) {
    return PlainCast(context, std::move(value), LogicalType::DECIMAL(width, 0));
  }
  if (!source.IsFloating()) value = PlainCast(context, std::move(value), LogicalType::VARCHAR);
  return ToDecimal(context, std::move(value), FreeNumeric(), is_rounded);
}

ExpressionPtr AsNumerics(ClientContext& context, ExpressionPtr value) {
  const LogicalType source = value->return_type;
  if (const auto text = UntypedText(*value))
    return ReadArray(context, *text, TypeOfNumbers(Present(ArrayItems(*text))));
  const LogicalType item = IsList(source) ? ItemOf(source) : LogicalType::SQLNULL;
  if (IsNumeric(item)) return value;
  if (item.IsIntegral() || IsUntyped(*value) || source.id() == LogicalTypeId::SQLNULL ||
      (IsList(source) && item.id() == LogicalTypeId::SQLNULL)) {
    return PlainCast(context, std::move(value), LogicalType::LIST(LogicalType::DECIMAL(38, 0)));
  }
  throw duck::NotImplementedException("give NUMERIC[] a scale, as in NUMERIC(18, 4)[]");
}

bool IsUntyped(const duck::Expression& value) {
  return value.GetExpressionClass() == duck::ExpressionClass::BOUND_CONSTANT &&
         value.return_type == LogicalType::VARCHAR;
}

std::optional<std::string> UntypedText(const duck::Expression& value) {
  if (!IsUntyped(value)) return std::nullopt;
  const Value& text = value.Cast<duck::BoundConstantExpression>().value;
  return text.IsNull() ? std::nullopt : std::optional(duck::StringValue::Get(text));
}

ExpressionPtr CopyOf(const duck::Expression& value) {
  if (!value.HasSubquery() && !value.IsVolatile()) return value.Copy();
  throw duck::NotImplementedException("work this %s out in FROM, and use its column",
                                      value.return_type.ToString());
}

bool PrintsAlike(const LogicalType& type) {
  const bool is_row = type.id() == LogicalTypeId::STRUCT && duck::StructType::IsUnnamed(type);
  return !type.IsFloating() && type.id() != LogicalTypeId::BLOB &&
         type.id() != LogicalTypeId::INTERVAL && !IsList(type) && !is_row &&
         ScaleOf(type) < kFreeScale && !LacksLeadingZero(type);
}

bool LacksLeadingZero(const LogicalType& type) {
  return type.id() == LogicalTypeId::DECIMAL && ScaleOf(type) < kFreeScale &&
         duck::DecimalType::GetWidth(type) == duck::DecimalType::GetScale(type);
}

bool HasEra(const LogicalType& type) {
  return type == LogicalType::DATE || type == LogicalType::TIMESTAMP ||
         type == LogicalType::TIMESTAMP_TZ;
}

ExpressionPtr TimesAsText(ClientContext& context, ExpressionPtr value) {
  const LogicalType type = value->return_type;
  if (!duck::TypeVisitor::Contains(type, HasEra)) return value;
  const LogicalType with_text = duck::TypeVisitor::VisitReplace(type, [](const LogicalType& part) {
    return HasEra(part) ? LogicalType(LogicalType::VARCHAR) : part;
  });
  return Call(context, "__pg_era", PlainCast(context, std::move(value), with_text),
              Constant(Value(type)));
}

void RegisterCasts(duck::ExtensionLoader& loader) {
  duck::ScalarFunction era("__pg_era", {LogicalType::ANY, LogicalType::ANY}, LogicalType::ANY,
                           RunEra, BindEra);
  era.null_handling = duck::FunctionNullHandling::SPECIAL_HANDLING;
  loader.RegisterFunction(std::move(era));
  duck::ScalarFunction input("__pg_input", {LogicalType::VARCHAR, LogicalType::ANY},
                             LogicalType::VARCHAR, RunInput);
  input.null_handling = duck::FunctionNullHandling::SPECIAL_HANDLING;
  input.errors = duck::FunctionErrors::CAN_THROW_RUNTIME_ERROR;
  loader.RegisterFunction(std::move(input));
  duck::ScalarFunctionSet output("__pg_output");
  output.AddFunction(Printer<float>(LogicalType::FLOAT));
  output.AddFunction(Printer<double>(LogicalType::DOUBLE));
  output.AddFunction(Printer<string_t>(LogicalType::BLOB));
  output.AddFunction(Printer<duck::interval_t>(LogicalType::INTERVAL));
  loader.RegisterFunction(std::move(output));
}

}  // namespace lacuna::query::postgres
