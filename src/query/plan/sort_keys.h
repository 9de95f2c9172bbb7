// Small tools for the keys of an ORDER BY.
#pragma once

#include <span>

#include "duckdb/planner/bound_result_modifier.hpp"
#include "query/duck.h"

namespace lacuna::query {

using OrderKeys = duck::vector<duck::BoundOrderByNode>;

// The alias of a key that the query has not written, and that only keeps rows in their order.
inline constexpr const char* kTieAlias = "__lacuna_order";

bool IsTieKey(const duck::BoundOrderByNode& key);
// Appends those of `ties` that `keys` lacks, with that alias.
void AddTieKeys(OrderKeys& keys, const OrderKeys& ties);

bool HasKey(const OrderKeys& keys, const duck::Expression& value);
duck::BoundOrderByNode Ascending(ExpressionPtr key);
OrderKeys CopyOf(const OrderKeys& keys);
// Makes them sort the other way round.
void Reverse(OrderKeys& keys);

// A BLOB that sorts as the keys do, and shows where it ends.
ExpressionPtr Encoded(duck::ClientContext& context, std::span<const duck::BoundOrderByNode> keys);
// row_number() OVER (PARTITION BY partitions ORDER BY order)
ExpressionPtr RowNumberOver(const duck::vector<ExpressionPtr>& partitions, OrderKeys order);

}  // namespace lacuna::query
