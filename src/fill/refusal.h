#pragma once

#include "base/result.h"

namespace lacuna::fill {

// What a caller of the filler sees of a failure below it: kMissing with the same reason, unless it
// is a denial, a cancellation or a stale version.
Error AsRefusal(Error error);

Error Cancelled();

}  // namespace lacuna::fill
