// The functions that differ between the dialects whatever their arguments' types.
#pragma once

#include <string>

#include "query/postgres/syntax.h"

namespace lacuna::query::postgres {

// The expression `formula`, with copies of the arguments in place of a, b, c and so on.
Parsed Fill(const std::string& formula, const duck::vector<Parsed>& arguments);

// A call that rules.h resolves once the arguments' types are known.
Parsed RuleCall(const std::string& name, duck::vector<Parsed> arguments);
// Puts such a call around an expression, and gives it the alias.
void ApplyRule(const std::string& name, Parsed& place);

// What PostgreSQL means by `call`, or null if the engine means the same. Throws if the engine has
// nothing like it.
Parsed ByFormula(duck::FunctionExpression& call);

}  // namespace lacuna::query::postgres
