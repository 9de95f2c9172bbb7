#include "query/types/rounded_text.h"

#include <algorithm>
#include <charconv>
#include <cstdint>
#include <optional>
#include <string>
#include <string_view>
#include <utility>

#include "duckdb/common/exception/conversion_exception.hpp"
#include "duckdb/common/type_visitor.hpp"
#include "duckdb/planner/expression/bound_cast_expression.hpp"
#include "query/types/expressions.h"
#include "query/types/time/text.h"

namespace lacuna::query {
namespace {

using duck::LogicalType;
using duck::LogicalTypeId;

constexpr const char* kUnroundedText = "__unrounded_text";

bool HasLastPlace(const LogicalType& type) {
  return !type.HasAlias() &&
         ((type.IsNumeric() && !type.IsFloating()) || type.id() == LogicalTypeId::INTERVAL);
}

// Whether `text`, if it is a number, has a digit other than 0 past that many places.
bool HasMorePlaces(std::string_view text, int64_t places) {
  if (text.find_first_of(".eE") == text.npos || text.find_first_of("xX") != text.npos) return false;
  const size_t mark = std::min(text.find_first_of("eE"), text.size());
  std::string exponent(text.substr(mark));
  std::erase_if(exponent, [](char c) { return c != '-' && (c < '0' || c > '9'); });
  int32_t power = 0;
  std::from_chars(exponent.data(), exponent.data() + exponent.size(), power);
  std::string digits(text.substr(0, mark));
  std::erase_if(digits, [](char c) { return c != '.' && (c < '0' || c > '9'); });
  const auto whole = static_cast<int64_t>(std::min(digits.find('.'), digits.size()));
  std::erase(digits, '.');
  const size_t last = digits.find_last_not_of('0');
  return last != digits.npos && static_cast<int64_t>(last) + 1 - whole - power > places;
}

bool Rounds(std::string_view text, const LogicalType& type) {
  if (type.id() == LogicalTypeId::INTERVAL) return IsFinerThan(std::string(text), type);
  return HasMorePlaces(text,
                       type.id() == LogicalTypeId::DECIMAL ? duck::DecimalType::GetScale(type) : 0);
}

void CheckText(std::string_view text, const LogicalType& type) {
  if (!Rounds(text, type)) return;
  throw duck::ConversionException(
      "the text '%s' has more places than the %s that it is compared with. Cast it: to that type "
      "to round it, or to a finer one to keep it whole",
      std::string(text), type.ToString());
}

// `value` has the shape of `type`, with text in the place of the types that round.
void CheckValue(const duck::Value& value, const LogicalType& type) {
  if (value.IsNull()) return;
  if (HasLastPlace(type)) return CheckText(duck::StringValue::Get(value), type);
  if (type.InternalType() == duck::PhysicalType::LIST) {
    for (const duck::Value& item : duck::ListValue::GetChildren(value))
      CheckValue(item, duck::ListType::GetChildType(type));
  } else if (type.id() == LogicalTypeId::ARRAY) {
    for (const duck::Value& item : duck::ArrayValue::GetChildren(value))
      CheckValue(item, duck::ArrayType::GetChildType(type));
  } else if (type.id() == LogicalTypeId::STRUCT) {
    const auto& fields = duck::StructValue::GetChildren(value);
    for (size_t i = 0; i < fields.size(); ++i)
      CheckValue(fields[i], duck::StructType::GetChildType(type, i));
  }
}

// Its second argument is a null of the type that the first will be cast to.
void PassUnrounded(duck::DataChunk& in, duck::ExpressionState&, duck::Vector& out) {
  const LogicalType& type = in.data[1].GetType();
  duck::UnifiedVectorFormat texts;
  in.data[0].ToUnifiedFormat(in.size(), texts);
  for (duck::idx_t row = 0; row < in.size(); ++row) {
    const duck::idx_t index = texts.sel->get_index(row);
    if (!texts.validity.RowIsValid(index)) continue;
    if (type.IsNested()) {
      CheckValue(in.GetValue(0, row), type);
    } else if (HasLastPlace(type)) {
      const duck::string_t& text = duck::UnifiedVectorFormat::GetData<duck::string_t>(texts)[index];
      CheckText({text.GetData(), text.GetSize()}, type);
    }
  }
  out.Reference(in.data[0]);
}

duck::unique_ptr<duck::FunctionData> BindUnrounded(duck::ClientContext&,
                                                   duck::ScalarFunction& function,
                                                   duck::vector<ExpressionPtr>& arguments) {
  const LogicalType& type = arguments[1]->return_type;
  const auto as_text = [](const LogicalType& part) {
    return HasLastPlace(part) ? LogicalType(LogicalType::VARCHAR) : part;
  };
  const bool is_json = arguments[0]->return_type.IsJSONType() && !type.IsNested();
  function.return_type =
      is_json ? LogicalType::JSON() : duck::TypeVisitor::VisitReplace(type, as_text);
  function.arguments[0] = function.return_type;
  return nullptr;
}

}  // namespace

void ForbidRounding(duck::ClientContext& context, ExpressionPtr& place) {
  auto& cast = place->Cast<duck::BoundCastExpression>();
  const LogicalType type = cast.return_type;
  const auto is_text = [](const LogicalType& part) {
    return part.id() == LogicalTypeId::VARCHAR || part.id() == LogicalTypeId::ENUM;
  };
  const auto is_time = [](const LogicalType& part) { return part.IsTemporal(); };
  if (is_text(cast.child->return_type) && !cast.child->IsFoldable() && type.IsNested() &&
      duck::TypeVisitor::Contains(type, is_time)) {
    throw duck::BinderException("to compare a column of text with a %s, cast it", type.ToString());
  }
  if (!duck::TypeVisitor::Contains(cast.child->return_type, is_text) ||
      !duck::TypeVisitor::Contains(type, HasLastPlace) ||
      duck::TypeVisitor::Contains(type, LogicalTypeId::UNION)) {
    return;
  }
  const auto text = type.IsNested() ? std::nullopt : ConstantValue(context, *cast.child);
  if (text && (text->IsNull() || !Rounds(text->ToString(), type))) return;
  place = duck::BoundCastExpression::AddCastToType(
      context, Call(context, kUnroundedText, std::move(cast.child), Constant(duck::Value(type))),
      type);
}

void RegisterUnroundedText(duck::ExtensionLoader& loader) {
  duck::ScalarFunction function(kUnroundedText, {LogicalType::ANY, LogicalType::ANY},
                                LogicalType::ANY, PassUnrounded, BindUnrounded);
  function.null_handling = duck::FunctionNullHandling::SPECIAL_HANDLING;
  function.errors = duck::FunctionErrors::CAN_THROW_RUNTIME_ERROR;
  loader.RegisterFunction(std::move(function));
}

}  // namespace lacuna::query
