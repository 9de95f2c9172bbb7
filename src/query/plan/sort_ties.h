// Rows that tie in an ORDER BY, of a query, of DISTINCT ON or of an aggregate, stand in the order
// of row_order.h. Its keys are added to the query's own, so that no later plan can give another.
#pragma once

#include "query/plan/row_order.h"

namespace lacuna::query {

// Before optimization.
void SettleTies(RowOrder& order);

// Before that. Has the answer's rows come in their order, even where the manual promises none. The
// sort is left out later if they do so anyway.
void SortAnswer(RowOrder& order);

}  // namespace lacuna::query
