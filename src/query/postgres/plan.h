// The casts that the engine's binder adds by itself, and what else shows only in a plan.
#pragma once

#include <functional>
#include <map>

#include "query/duck.h"

namespace lacuna::query::postgres {

// The type to which each piece of untyped text is cast, by the text's place in the SQL.
std::map<duck::idx_t, duck::LogicalType> TypesOfUntyped(duck::LogicalOperator& plan);

// Call it before the plan is optimized.
void MendCasts(duck::ClientContext& context, duck::LogicalOperator& plan);
// Makes the difference of two instants count days of 24 hours. An ASOF join no longer knows its
// tolerance afterwards.
void MendDifferences(duck::ClientContext& context, duck::LogicalOperator& plan);

// Each of the statement's own expressions, after its parts.
void VisitExpressions(duck::LogicalOperator& plan,
                      const std::function<void(ExpressionPtr&)>& visit);

}  // namespace lacuna::query::postgres
