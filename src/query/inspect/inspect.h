// Decodes a whole Parquet file with the engine, to prove that it can be read and to learn bounds
// that owe nothing to the writer's statistics.
#pragma once

#include <cstddef>
#include <span>

#include "base/result.h"
#include "format/byte_source.h"
#include "format/seal.h"

namespace lacuna::query {

// Reads every value of every column, on at most `threads_max` threads. Each thread holds a few
// pages at a time, whatever the file's size. Thread-safe. Fails with kInvalid (unreadable), giving
// the engine's own message, or as ChooseOptionalNanoseconds does.
//
// A file made of the chunks of sealed files must read as they did, so give their columns as
// `sealed`. Otherwise the values decide which optional nanoseconds are kept.
Result<format::FileFacts> InspectFile(const format::ByteSource& file, size_t threads_max,
                                      std::span<const format::FileColumn> sealed = {});

}  // namespace lacuna::query
