// The binder casts an exact number that meets a FLOAT to FLOAT, which has only seven digits.
#pragma once

#include <functional>
#include <vector>

#include "duckdb/main/extension/extension_loader.hpp"
#include "query/duck.h"

namespace lacuna::query {

// If a side of the comparison is such a cast, all become DOUBLEs.
void CompareAsDoubles(duck::ClientContext& context, const std::vector<ExpressionPtr*>& sides,
                      const std::function<bool(duck::Expression&)>& is_such_a_cast);

// Whether it casts to FLOAT an integer that this may round.
bool MayRoundInteger(duck::ClientContext& context, const duck::Expression& expression);
// Makes such a cast fail where it does.
void ForbidRoundedInteger(duck::ClientContext& context, ExpressionPtr& cast);
void RegisterUnroundedInteger(duck::ExtensionLoader& loader);

}  // namespace lacuna::query
