// Where PostgreSQL gives a long NUMERIC, as the root or the variance of NUMERICs, the result here
// is an estimate: a DOUBLE that is right to its own precision.
#pragma once

#include <string>
#include <string_view>

#include "query/duck.h"
#include "query/postgres/use.h"

namespace lacuna::query::postgres {

// The rule for sqrt, exp, power and the logarithms.
ExpressionPtr Estimate(Use& use);
// True of the variances and standard deviations, for which `__pg_` and that name is an aggregate.
bool IsSpread(std::string_view aggregate);
// The name of the function or the aggregate that `expression` calls, if it is a call.
std::string FunctionOf(const duck::Expression& expression);
bool MakesEstimate(std::string_view name);

// Rounds estimates as NUMERICs are rounded, and refuses to cast more of their digits to an exact
// type than are sure.
void GuardEstimates(duck::ClientContext& context, duck::LogicalOperator& plan);

void RegisterEstimates(duck::ExtensionLoader& loader);

}  // namespace lacuna::query::postgres
