#include "query/types/nested_parts.h"

#include <algorithm>
#include <deque>
#include <span>
#include <utility>

#include "duckdb/planner/expression/list.hpp"
#include "duckdb/planner/expression_binder.hpp"
#include "query/types/expressions.h"

namespace lacuna::query {
namespace {

using duck::LogicalType;
using duck::LogicalTypeId;
using duck::StructType;
using Types = std::vector<LogicalType>;

bool IsStruct(const LogicalType& type) { return type.id() == LogicalTypeId::STRUCT; }

LogicalType WithParts(const LogicalType& type, const Types& parts) {
  if (type.id() == LogicalTypeId::MAP) return LogicalType::MAP(parts[0]);
  if (!IsStruct(type)) return LogicalType::LIST(parts[0]);
  auto fields = StructType::GetChildTypes(type);
  for (size_t i = 0; i < parts.size(); ++i) fields[i].second = parts[i];
  return LogicalType::STRUCT(std::move(fields));
}

bool HasNames(const LogicalType& type) { return IsStruct(type) && !StructType::IsUnnamed(type); }

// Which part of `whole` the field or item `i` of `type` is cast to.
size_t PlaceIn(const LogicalType& whole, const LogicalType& type, size_t i) {
  if (!HasNames(type) || !HasNames(whole)) return IsStruct(type) ? i : 0;
  const auto& fields = StructType::GetChildTypes(whole);
  const auto is_namesake = [&](const auto& field) {
    return duck::StringUtil::CIEquals(field.first, StructType::GetChildName(type, i));
  };
  return std::ranges::find_if(fields, is_namesake) - fields.begin();
}

ExpressionPtr PutTogether(duck::ClientContext& context, const LogicalType& like,
                          duck::vector<ExpressionPtr> pieces) {
  for (size_t i = 0; HasNames(like) && i < pieces.size(); ++i)
    pieces[i]->SetAlias(StructType::GetChildName(like, i));
  if (like.id() == LogicalTypeId::MAP)
    return Call(context, "map_from_entries", Call(context, "list_value", std::move(pieces)));
  if (!IsStruct(like)) return Call(context, "list_value", std::move(pieces));
  return Call(context, HasNames(like) ? "struct_pack" : "row", std::move(pieces));
}

LogicalType CommonType(duck::ClientContext& context, const ComparedSides& sides) {
  LogicalType type = duck::ExpressionBinder::GetExpressionReturnType(**sides[0]);
  for (const ExpressionPtr* side : std::span(sides).subspan(1)) {
    type = duck::BoundComparisonExpression::BindComparison(
        context, type, duck::ExpressionBinder::GetExpressionReturnType(**side),
        duck::ExpressionType::COMPARE_EQUAL);
  }
  return LogicalType::NormalizeType(type);
}

}  // namespace

Types PartsOf(const LogicalType& type) {
  if (type.InternalType() == duck::PhysicalType::LIST) return {duck::ListType::GetChildType(type)};
  if (type.id() == LogicalTypeId::ARRAY) return {duck::ArrayType::GetChildType(type)};
  Types parts;
  for (size_t i = 0; IsStruct(type) && i < StructType::GetChildCount(type); ++i)
    parts.push_back(StructType::GetChildType(type, i));
  return parts;
}

bool SpellsOutAPart(const LogicalType& from, const LogicalType& to) {
  const Types old_parts = PartsOf(from);
  const Types new_parts = PartsOf(to);
  for (size_t i = 0; IsStruct(from) == IsStruct(to) && i < old_parts.size(); ++i) {
    const LogicalType& part = old_parts[i];
    const size_t place = PlaceIn(to, from, i);
    if (place >= new_parts.size()) return false;
    const bool is_spelt = part.IsNumeric() || part.IsTemporal() || part == LogicalType::BOOLEAN ||
                          part.id() == LogicalTypeId::INTERVAL ||
                          part.id() == LogicalTypeId::TIME_NS;
    if (is_spelt ? new_parts[place] == LogicalType::VARCHAR
                 : SpellsOutAPart(part, new_parts[place]))
      return true;
  }
  return false;
}

duck::vector<ExpressionPtr> TakeApart(duck::ClientContext& context, duck::Expression& value) {
  duck::vector<ExpressionPtr> pieces;
  if (value.GetExpressionClass() == duck::ExpressionClass::BOUND_FUNCTION) {
    auto& call = value.Cast<duck::BoundFunctionExpression>();
    const std::string& name = call.function.name;
    if (name == "row" || name == "struct_pack" || name == "list_value" || name == "array_value")
      pieces.swap(call.children);
    if (!pieces.empty()) return pieces;
  }
  const LogicalType& type = value.return_type;
  const auto constant = PartsOf(type).empty() ? std::nullopt : ConstantValue(context, value);
  if (!constant || constant->IsNull()) return pieces;
  for (const duck::Value& piece : IsStruct(type) ? duck::StructValue::GetChildren(*constant)
                                  : type.id() == LogicalTypeId::ARRAY
                                      ? duck::ArrayValue::GetChildren(*constant)
                                      : duck::ListValue::GetChildren(*constant)) {
    pieces.push_back(Constant(piece));
    pieces.back()->SetQueryLocation(value.GetQueryLocation());
  }
  return pieces;
}

LogicalType CastParts(
    duck::ClientContext& context, const ComparedSides& sides, const LogicalType& whole,
    const std::function<LogicalType(const ComparedSides&, const LogicalType&)>& compare) {
  const auto refuse = [&](const LogicalType& type) {
    throw duck::BinderException(
        "a %s is compared with a value whose parts have other types; cast one of them",
        type.ToString());
  };
  Types types = PartsOf(whole);
  std::vector<ComparedSides> parts(types.size());
  std::deque<duck::vector<ExpressionPtr>> pieces;
  std::deque<ExpressionPtr> stand_ins;  // for the parts of the other sides, such as columns
  for (ExpressionPtr* side : sides) {
    const LogicalType& type = (*side)->return_type;
    const auto add = [&](size_t i, ExpressionPtr& piece) {
      const size_t place = PlaceIn(whole, type, i);
      if (place >= parts.size()) refuse(type);
      parts[place].push_back(&piece);
    };
    auto& own = pieces.emplace_back(TakeApart(context, **side));
    for (size_t i = 0; i < own.size(); ++i) add(i, own[i]);
    for (size_t i = 0; const LogicalType& part : own.empty() ? PartsOf(type) : Types())
      add(i++, stand_ins.emplace_back(Reference(part, 0)));
  }
  for (size_t i = 0; i < parts.size(); ++i) {
    if (!parts[i].empty()) types[i] = compare(parts[i], CommonType(context, parts[i]));
  }
  for (size_t i = 0; i < sides.size(); ++i) {
    ExpressionPtr& side = *sides[i];
    if (!pieces[i].empty()) side = PutTogether(context, side->return_type, std::move(pieces[i]));
  }
  return WithParts(whole, types);
}

}  // namespace lacuna::query
