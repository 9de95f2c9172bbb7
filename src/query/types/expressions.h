// Small tools for DuckDB's bound expressions.
#pragma once

#include <functional>
#include <optional>
#include <string>
#include <utility>
#include <vector>

#include "query/duck.h"

namespace lacuna::query {

ExpressionPtr Constant(duck::Value value);
// Column `index` of the chunk on which the expression will be evaluated.
ExpressionPtr Reference(const duck::LogicalType& type, size_t index);
ExpressionPtr Call(duck::ClientContext& context, const std::string& function, ExpressionPtr first,
                   ExpressionPtr second = nullptr);
ExpressionPtr Call(duck::ClientContext& context, const std::string& function,
                   duck::vector<ExpressionPtr> arguments);
duck::unique_ptr<duck::BoundAggregateExpression> Aggregate(duck::ClientContext& context,
                                                           const std::string& function,
                                                           duck::vector<ExpressionPtr> arguments);
ExpressionPtr IsIn(ExpressionPtr value, const duck::vector<duck::Value>& list);
ExpressionPtr IsNotNull(ExpressionPtr value);
// AND and OR. Of no part, they are true and false.
ExpressionPtr AllOf(duck::vector<ExpressionPtr> parts);
ExpressionPtr AnyOf(duck::vector<ExpressionPtr> parts);

std::vector<duck::Value> ValuesAt(const duck::DataChunk& rows, size_t row);

// Empty if the expression is not constant, or fails.
std::optional<duck::Value> ConstantValue(duck::ClientContext& context,
                                         const duck::Expression& expression);

void ForEachReference(const duck::Expression& expression, const std::function<void(size_t)>& visit);

}  // namespace lacuna::query
