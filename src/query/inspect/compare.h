// Proof that two encodings of a file give hosts the same values.
#pragma once

#include <cstddef>
#include <vector>

#include "base/result.h"
#include "format/byte_source.h"
#include "format/rows/evaluator.h"

namespace lacuna::query {

// As Evaluator::ReadAlike. Fails with kInvalid (unreadable) if the engine can't read one of them.
Result<bool> CompareFiles(const format::SealedFile& file, const format::FileFacts& facts,
                          const format::ByteSource& other, const std::vector<bool>& changed,
                          size_t threads_max);

}  // namespace lacuna::query
