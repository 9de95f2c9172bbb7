// The binder casts text to the number that it is compared with, and that cast rounds.
#pragma once

#include "duckdb/main/extension/extension_loader.hpp"
#include "query/duck.h"

namespace lacuna::query {

// Makes the cast in `place` fail at any text that it would round to an integer, a decimal or an
// interval, also inside a list or a struct. It throws if a column of text becomes times inside
// those.
void ForbidRounding(duck::ClientContext& context, ExpressionPtr& place);

// The function by which it does so.
void RegisterUnroundedText(duck::ExtensionLoader& loader);

}  // namespace lacuna::query
