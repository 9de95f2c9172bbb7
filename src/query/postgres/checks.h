// Fails a query where the engine would give a value that stands for no answer.
#pragma once

#include <string>

#include "query/duck.h"

namespace lacuna::query::postgres {

// Makes the plan's functions fail where a float would overflow or underflow, and where a field of
// an infinite time would be NULL. Only their callbacks change, so the plan prunes as it did.
void CheckResults(duck::ClientContext& context, duck::LogicalOperator& plan);
// The same for a constant, of whose field the binder would make a NULL at once.
void CheckField(const std::string& field, const duck::Value& time);

}  // namespace lacuna::query::postgres
