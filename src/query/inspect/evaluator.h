// The engine's part in sorting and deleting rows.
#pragma once

#include <cstdint>
#include <memory>

#include "base/file.h"
#include "format/rows/evaluator.h"

namespace lacuna::query {

// What does not fit in a sort's memory spills to a nameless file in `temp_dir`.
std::shared_ptr<format::Evaluator> MakeEvaluator(uint64_t memory_bytes_max, const Path& temp_dir);

}  // namespace lacuna::query
