#pragma once

#include <memory>
#include <span>

#include "format/rows/key_set.h"
#include "format/schema.h"

namespace lacuna::query {

// Keys are equal where SQL's `=` says so.
std::unique_ptr<format::KeySet> MakeKeySet(std::span<const format::Column> columns);

}  // namespace lacuna::query
