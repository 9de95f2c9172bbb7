// A scan's *reach* is the files that its filters can't rule out. Two versions give a query the same
// answer if each of its scans has the same reach in both.
//
// Only the filters that follow from the SQL count. Later steps of the optimizer add some, drop some
// and remove whole scans by what they know of one version.
#pragma once

#include "format/root.h"
#include "query/duck.h"
#include "query/scan/dependence.h"

namespace lacuna::query {

// Once for each database, after all other steps of the optimizer.
void RegisterReach(duck::DatabaseInstance& database);

// The greatest that is noted decides which proofs hold.
void NoteDependence(duck::ClientContext& context, Dependence dependence);

// Whether the statements planned so far have a table that they never scan without a filter.
bool HasLimitedReach(duck::ClientContext& context);

// Whether their scans of the table's pinned version provably read the same rows of `later`.
bool HasSameReach(duck::ClientContext& context, const format::Root& later);

}  // namespace lacuna::query
