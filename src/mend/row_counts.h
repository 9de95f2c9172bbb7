// The engine reads as many rows as a row group says that it has, and passes over any more.
#pragma once

#include "mend/cells.h"
#include "mend/stored_ranges.h"

namespace lacuna::mend {

// Throws Failure (bad_footer) if a row group's columns have more rows than it says. It reads each
// chunk that has more values than its group has rows, as most lists do. A search that trusts
// statistics reads a list only if the file has no other leaf.
void RefuseUncountedRows(const Input& input, const RangeSearch& search);

}  // namespace lacuna::mend
