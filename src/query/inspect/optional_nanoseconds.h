// Decides, from their values, whether INT96 timestamps and zoned times of day need nanoseconds.
#pragma once

#include <cstddef>

#include "base/result.h"
#include "query/inspect/reader.h"

namespace lacuna::query {

// Makes `file` read each such leaf as nanoseconds if any of its values has digits past the
// microsecond. Fails with kInvalid (timestamp_out_of_range) if that leaf also has a year that
// nanoseconds can't hold, and as CatchUnreadable does. May also throw.
Status ChooseOptionalNanoseconds(InputParquet& file, size_t threads_max);

}  // namespace lacuna::query
