// Keeps some of a batch's rows.
#pragma once

#include <cstddef>

#include "query/duck.h"

namespace lacuna::query {

// As DataChunk::Slice, but several times quicker for the columns that are dictionary codes.
void SliceRows(duck::DataChunk& rows, const duck::SelectionVector& kept, size_t count);

}  // namespace lacuna::query
