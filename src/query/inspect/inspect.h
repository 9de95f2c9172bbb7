// Decodes a whole Parquet file with the engine, to prove that it can be read and to learn bounds
// that owe nothing to the writer's statistics.
#pragma once

#include <cstddef>

#include "base/result.h"
#include "format/byte_source.h"
#include "format/seal.h"

namespace lacuna::query {

// Reads every value of every column, on at most `threads_max` threads. Each thread holds a few
// pages at a time, whatever the file's size. Thread-safe. Fails with kInvalid (unreadable), giving
// the engine's own message.
Result<format::FileFacts> InspectFile(const format::ByteSource& file, size_t threads_max);

}  // namespace lacuna::query
