// A VARIANT group, shredded or not (VariantShredding.md), as one leaf of JSON. The engine would
// make that JSON itself, but with every decimal as a string.
#pragma once

#include <memory>

#include "mend/cells.h"

namespace lacuna::mend {

// The leaf has the group's repetition and place. `first_leaf` is the first of the group's own.
std::unique_ptr<Cells> ReadVariant(const Input& input, int row_group,
                                   const parquet::schema::Node& group, int first_leaf);

}  // namespace lacuna::mend
