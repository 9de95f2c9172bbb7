// Proof, before a commit, that hosts will be able to query the version.
#pragma once

#include <span>

#include "base/result.h"
#include "format/schema.h"

namespace lacuna::query {

// Binds `SELECT *` against these columns, and gives the result an Arrow schema, as a host would.
// Thread-safe. Fails with kInvalid (unreadable_column), naming the column.
Status CheckColumnsBind(std::span<const format::Column> columns);

}  // namespace lacuna::query
