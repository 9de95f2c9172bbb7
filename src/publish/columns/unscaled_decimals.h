// Releases up to 0.5.0 read a decimal that has only a LogicalType as its unscaled integer: 10125
// for the price 101.25. The same writer's next file is now read rightly, and would widen the column
// to a DECIMAL in which 10125.00 stands beside 101.25. Such a widening is refused.
#pragma once

#include <span>

#include "base/result.h"
#include "format/root.h"
#include "publish/columns/folder_types.h"
#include "publish/head/table.h"

namespace lacuna::publish {

// `before` and `after` are the table's columns without and with a change's files. Reads the footers
// of the files that stay only if a column has changed to a type with a decimal. Fails with kInvalid
// (type_mismatch).
Status RefuseUnscaledDecimals(Table& table, std::span<const format::Column> before,
                              std::span<const format::Column> after, const StayingFiles& staying);

}  // namespace lacuna::publish
