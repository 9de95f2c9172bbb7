// How a worker gets room on the disk before its engine spills.
#pragma once

#include <cstdint>
#include <functional>

#include "base/result.h"

namespace lacuna::query {

// Is told how many bytes are about to be spilled in all, and returns how many may be, which is no
// fewer. It may wait. If it fails, the query does, as out_of_memory.
using SpillGate = std::function<Result<uint64_t>(uint64_t bytes)>;

// For a process with one engine. Call it before any query.
void SetSpillGate(SpillGate gate);

}  // namespace lacuna::query
