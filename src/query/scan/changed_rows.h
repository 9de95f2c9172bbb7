// Makes a table's name stand for just the rows that came or went since a version, for
// subscriptions.
#pragma once

#include <string>

#include "query/duck.h"
#include "query/engine.h"

namespace lacuna::query {

// Once for each database, after RegisterTableScan.
void RegisterChangedRows(duck::DatabaseInstance& database);

// For all statements of this context, and the views that they use.
void ReadOnlyChangedRows(duck::ClientContext& context, const ChangedRows& rows);
bool ReadsOnlyChangedRows(duck::ClientContext& context);

// For rows_since and changes_since, which would give a row of that table again in every update.
void CheckIsReadWhole(duck::ClientContext& context, const std::string& table);

}  // namespace lacuna::query
