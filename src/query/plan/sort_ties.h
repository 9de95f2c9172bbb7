// Rows that tie in an ORDER BY, of a query or of an aggregate, stand in the order of tie_keys.h.
// Where that is not complete, they go by their values.
#pragma once

#include <cstdint>

#include "duckdb/planner/binder.hpp"
#include "query/duck.h"

namespace lacuna::query {

// Partials keep the table's order without row numbers, which would spoil them. So an operator that
// may be computed from partials is settled only once that has been ruled out.
enum class TieStage : uint8_t { kBeforePartials, kAfterPartials };

// Before the optimizer, which drops an aggregate's ORDER BY if all its rows tie in it.
void KeepOrdersOfGroupKeys(duck::LogicalOperator& plan);

// For an optimized plan, once for each stage.
void SettleTies(duck::Binder& binder, duck::unique_ptr<duck::LogicalOperator>& plan,
                TieStage stage);

// The alias of a sort key that only keeps rows in their order.
inline constexpr const char* kTieAlias = "__lacuna_order";

}  // namespace lacuna::query
