// The pandas indexes that a batch has only in the metadata of its schema.
#pragma once

#include <arrow/type_fwd.h>

#include "base/result.h"

namespace lacuna::publish {

// For an index of evenly spaced integers, pyarrow stores only the ends. It keeps those as they are
// when the rows are sorted or filtered, and a stream has one schema for all its batches. So nothing
// says which row has which value. This fails with kInvalid if the schema has such an index, unless
// that is pandas' default of unnamed numbers from 0, or a column has its name.
Status RefuseIndexInMetadata(const arrow::Schema& schema);

}  // namespace lacuna::publish
