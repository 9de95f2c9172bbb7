// A definition keeps Lacuna's meaning in PostgreSQL's dialect. Its text is never rewritten, but
// plan.h works on the whole plan. So its body is fenced, and what is in a fence gets marked.
#pragma once

#include "duckdb/main/extension/extension_loader.hpp"
#include "query/duck.h"

namespace lacuna::query::postgres {

void RegisterFences(duck::ExtensionLoader& loader);

void Fence(duck::unique_ptr<duck::QueryNode>& body);
void Fence(duck::ClientContext& context, duck::unique_ptr<duck::ParsedExpression>& body);

// Takes the fences out of a plan that has just been bound. Afterwards IsOfDefinition holds for all
// that was in them, except for the arguments that the statement gave to macros.
void RemoveFences(duck::unique_ptr<duck::LogicalOperator>& plan);
bool IsOfDefinition(const duck::Expression& expression);

}  // namespace lacuna::query::postgres
