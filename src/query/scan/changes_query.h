// The subquery that changes_since() stands for.
#pragma once

#include <string>

#include "duckdb/parser/tableref.hpp"
#include "format/token.h"
#include "query/duck.h"

namespace lacuna::query {

inline constexpr const char* kChangeColumnOption = "change_column";

// The table's columns, and then `change_column`, which is 'delete' or 'insert'. With `in_order`,
// inserts keep the table's order after a correction too, which reads more.
duck::unique_ptr<duck::TableRef> SelectChanges(duck::ClientContext& context,
                                               const format::VersionName& since,
                                               const std::string& change_column,
                                               bool in_order = false);

}  // namespace lacuna::query
