// The pandas indexes that a batch has only in the metadata of its schema.
#pragma once

#include <arrow/type_fwd.h>

#include <memory>

#include "base/result.h"

namespace lacuna::publish {

// Makes a column of each named RangeIndex, as publishing does. Fails with kInvalid if one has
// another number of rows, since nothing says which of its values these have.
Status AddRangeIndexes(std::shared_ptr<arrow::Table>& rows);

// For a stream's later batches, which share the first one's schema. Fails if that has such an
// index.
Status RefuseRangeIndexes(const arrow::Schema& schema);

}  // namespace lacuna::publish
