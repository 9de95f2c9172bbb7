// The engine reads as many rows as a row group says that it has, and passes over any more.
#pragma once

#include "mend/cells.h"

namespace lacuna::mend {

// Throws Failure (bad_footer) if a row group's columns have more rows than it says. The footer's
// counts of values settle that, unless they disagree or every leaf is in a list.
void RefuseUncountedRows(const Input& input);

}  // namespace lacuna::mend
