// The pandas indexes that a batch has only in the metadata of its schema.
#pragma once

#include <arrow/type_fwd.h>

#include "base/result.h"

namespace lacuna::publish {

// For an index of evenly spaced integers, pyarrow stores only the ends. It keeps those as they are
// when the rows are sorted or filtered, and a stream has one schema for all its batches. So nothing
// says which row has which value. This fails with kInvalid if the schema has such an index, unless
// that is pandas' default of unnamed numbers from 0, or the batch's column of that name is a run of
// the index's values.
Status RefuseIndexInMetadata(const arrow::Table& batch);

}  // namespace lacuna::publish
