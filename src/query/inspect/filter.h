// The publisher's --where: a SQL condition, judged by the same rules that prune queries.
#pragma once

#include <span>
#include <string>

#include "base/result.h"
#include "format/schema.h"
#include "format/tree/tree.h"

namespace lacuna::query {

// Keeps whatever may have a row for which `condition` is true, in the time zone UTC. The filter is
// not thread-safe. Fails with kInvalid (bad_sql).
Result<format::NodeFilter> CompileFileFilter(const std::string& condition,
                                             std::span<const format::Column> columns);

}  // namespace lacuna::query
