#pragma once

#include <cstddef>

#include "query/duck.h"

namespace lacuna::query {

// SQL's cast, but it throws duckdb::ConversionException where that would round a value, or where
// the value's writer may have: a rounded id is some other row's.
void CastExactly(duck::ClientContext& context, duck::Vector& given, duck::Vector& out,
                 size_t count);

}  // namespace lacuna::query
