// Lets one query's binder find the views and macros that it is offered. Each is parsed when it is
// first looked up, and lives in the connection's own catalog, where no other query can meet it.
#pragma once

#include <functional>
#include <string>
#include <vector>

#include "base/result.h"
#include "query/definition.h"
#include "query/duck.h"

namespace lacuna::query {

// Call it after RegisterTableScan.
void RegisterViewLookup(duck::DatabaseInstance& database);

// `definitions` must outlive the query. Without this call, the functions below find nothing.
void OfferDefinitions(duck::ClientContext& context, Definitions& definitions);

// The names of the views that no table of the user's own hides.
std::vector<std::string> ViewNames(duck::ClientContext& context);
bool IsView(duck::ClientContext& context, const std::string& name);

// Runs `look`, which may call the three functions below, before the statement is bound.
void LookAhead(duck::ClientContext& context, const std::function<void()>& look);
// These count it as used. Each is null if there is no such thing, or if it has several forms.
duck::QueryNode* BodyOfView(duck::ClientContext& context, const std::string& name);
duck::QueryNode* BodyOfTableMacro(duck::ClientContext& context, const std::string& name);
duck::ParsedExpression* BodyOfMacro(duck::ClientContext& context, const std::string& name);

struct ViewColumns {
  duck::vector<std::string> names;
  duck::vector<duck::LogicalType> types;
};
// None if the view is broken, or reads a table that is not among these. The query goes on.
ViewColumns ColumnsOfView(duck::ClientContext& context, const std::string& name,
                          const std::vector<std::string>& tables);

// For each that is offered, what is wrong with its text or its name, or else an empty string.
std::vector<std::string> CheckDefinitions(duck::ClientContext& context);

// Gives `error` the file and the line, if the exception behind it points into a definition.
Error Locate(Error error, const std::exception& exception, const Definitions* definitions);

}  // namespace lacuna::query
