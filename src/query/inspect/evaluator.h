// The engine's part in sorting and deleting rows.
#pragma once

#include <cstddef>
#include <cstdint>
#include <memory>

#include "base/file.h"
#include "publish/rows/evaluator.h"

namespace lacuna::query {

// The limits are for all of its sorts together. What does not fit spills to a folder in `temp_dir`.
std::shared_ptr<publish::Evaluator> MakeEvaluator(size_t threads_max, uint64_t memory_bytes_max,
                                                  const Path& temp_dir);

}  // namespace lacuna::query
