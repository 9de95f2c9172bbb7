// What an answer depends on, apart from its SQL.
#pragma once

#include <cstdint>

#include "duckdb/planner/logical_operator.hpp"
#include "query/duck.h"

namespace lacuna::query {

enum class Dependence : uint8_t {
  kRows,       // those that pass its filters, and their order
  kRowGroups,  // also how they are divided, which decides how sums round and what a sample draws
  kVersion,    // also the tables' sizes, which decide the side of a join that is so divided
};

// Of a plan as it was bound.
Dependence DependenceOf(duck::LogicalOperator& plan);

// Whether its own aggregates depend on row groups.
bool MayRound(const duck::LogicalOperator& op);

// Only one whose sides the optimizer may choose counts, so an ASOF join does not.
bool IsJoin(const duck::LogicalOperator& op);
bool HasJoin(const duck::LogicalOperator& plan);

}  // namespace lacuna::query
