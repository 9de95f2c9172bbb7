// Casts to and from TIMESTAMP_NS, TIMESTAMPTZ_NS and TIME_NS. nanoseconds.h has the method.
#pragma once

#include "duckdb/main/extension/extension_loader.hpp"
#include "query/duck.h"

namespace lacuna::query {

// The implicit ones decide what a function sees if it has no version for nanoseconds.
void RegisterNanoCasts(duck::ExtensionLoader& loader);

}  // namespace lacuna::query
