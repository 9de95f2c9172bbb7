// Prunes by a filter that also uses the results of subqueries, such as
// `ts > (SELECT ...) OR symbol IN (SELECT ...)`.
//
// When the scan starts, the filter is made into a condition on the scan's own columns that is true
// whenever the filter is. Each of three steps keeps that so:
//
//   1. Columns of a small side become the OR, over its rows, of the filter with that row's values.
//      A row passes only when it is paired with one of them.
//   2. The mark of an IN or an EXISTS becomes what a row needs in order to have a match.
//   3. Any other part that is still unknown becomes true.
//
// Steps 2 and 3 apply only to parts under nothing but AND and OR, where making a part true can't
// keep the whole from being true. A mark under NOT is an unknown part.
#pragma once

#include "query/plan/lineage.h"

namespace lacuna::query {

// For a filter that Lineage::Translate can't express.
void AddSideFilter(const duck::Expression& filter, const Lineage& lineage);

}  // namespace lacuna::query
