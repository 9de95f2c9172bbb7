// Parquet gives a type twice: as a LogicalType, and as the deprecated ConvertedType. The
// specification and Arrow go by the first. For text, decimals, dates, integers, lists and maps, the
// engine reads only the second.
#pragma once

#include <set>

#include "mend/cells.h"

namespace lacuna::mend {

struct Annotations {
  // The top-level columns, by place, in which the engine would not find Arrow's reading of a type.
  // Arrow's writer gives both annotations, so writing the schema again mends them.
  std::set<int> misleading_columns;
  // The leaves that have only a ConvertedType.
  std::set<int> legacy_leaves;
};

// Throws Failure.
Annotations ReadAnnotations(const Input& input);

}  // namespace lacuna::mend
