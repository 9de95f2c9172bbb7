// Chooses the columns of a file that are worth Bloom filters, and makes those from decoded values.
#pragma once

#include <cstddef>
#include <vector>

#include "base/result.h"
#include "format/filter_writer.h"
#include "format/rows/evaluator.h"

namespace lacuna::query {

// They are the first few large columns of ids or the like, whose values are scattered so that
// bounds don't tell the row groups apart. Most files have none, and nothing of those is read.
// The bytes may be those of another encoding of the file. Thread-safe. Each thread holds eight
// bytes for each row of a row group.
Result<std::vector<format::ColumnBlooms>> MakeBlooms(const format::SealedFile& file,
                                                     size_t threads_max,
                                                     const format::KeepBytes& keep);

}  // namespace lacuna::query
