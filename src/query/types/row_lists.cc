#include "query/types/row_lists.h"

#include <algorithm>
#include <ranges>
#include <utility>

#include "duckdb/planner/expression/list.hpp"
#include "query/types/expressions.h"

namespace lacuna::query {
namespace {

using duck::ExpressionType;
using Expressions = duck::vector<ExpressionPtr>;

bool IsRow(const duck::LogicalType& type) {
  return type.id() == duck::LogicalTypeId::STRUCT && duck::StructType::IsUnnamed(type);
}

// Those of the rows inside it too.
Expressions FieldsOf(duck::ClientContext& context, const duck::Expression& value) {
  Expressions fields;
  if (!IsRow(value.return_type)) {
    const auto constant = ConstantValue(context, value);
    fields.push_back(constant ? Constant(*constant) : value.Copy());
    return fields;
  }
  const auto count = static_cast<int64_t>(duck::StructType::GetChildCount(value.return_type));
  for (int64_t place = 1; place <= count; ++place) {
    const ExpressionPtr field =
        Call(context, "struct_extract", value.Copy(), Constant(duck::Value::BIGINT(place)));
    std::ranges::move(FieldsOf(context, *field), std::back_inserter(fields));
  }
  return fields;
}

bool IsKnown(const ExpressionPtr& field) {
  return field->GetExpressionType() == ExpressionType::VALUE_CONSTANT &&
         !field->Cast<duck::BoundConstantExpression>().value.IsNull();
}

}  // namespace

bool IsRowInList(const duck::Expression& expression) {
  return (expression.GetExpressionType() == ExpressionType::COMPARE_IN ||
          expression.GetExpressionType() == ExpressionType::COMPARE_NOT_IN) &&
         IsRow(expression.Cast<duck::BoundOperatorExpression>().children[0]->return_type);
}

ExpressionPtr ComparedByFields(duck::ClientContext& context, ExpressionPtr row_in_list) {
  const Expressions& sides = row_in_list->Cast<duck::BoundOperatorExpression>().children;
  Expressions row = FieldsOf(context, *sides[0]);
  Expressions matches;
  bool items_are_known = true;
  for (const ExpressionPtr& item : sides | std::views::drop(1)) {
    Expressions fields = FieldsOf(context, *item);
    items_are_known &= std::ranges::all_of(fields, IsKnown);
    for (size_t i = 0; i < fields.size(); ++i) {
      fields[i] = duck::make_uniq<duck::BoundComparisonExpression>(
          ExpressionType::COMPARE_EQUAL, row[i]->Copy(), std::move(fields[i]));
    }
    matches.push_back(AllOf(std::move(fields)));
  }
  ExpressionPtr by_fields = AnyOf(std::move(matches));
  if (row_in_list->GetExpressionType() == ExpressionType::COMPARE_NOT_IN) {
    auto negated = duck::make_uniq<duck::BoundOperatorExpression>(ExpressionType::OPERATOR_NOT,
                                                                  duck::LogicalType::BOOLEAN);
    negated->children.push_back(std::move(by_fields));
    by_fields = std::move(negated);
  }
  if (!items_are_known) return by_fields;
  // Where no field is null the engine is right, and needs only one step for a long list.
  for (ExpressionPtr& field : row) field = IsNotNull(std::move(field));
  Expressions whole;
  whole.push_back(AllOf(std::move(row)));
  Expressions either;
  either.push_back(duck::make_uniq<duck::BoundCaseExpression>(
      whole[0]->Copy(), Constant(duck::Value::BOOLEAN(false)), std::move(by_fields)));
  whole.push_back(std::move(row_in_list));
  either.push_back(AllOf(std::move(whole)));
  return AnyOf(std::move(either));
}

}  // namespace lacuna::query
