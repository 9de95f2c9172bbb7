// A Delta table as a source.
#pragma once

#include <optional>
#include <string>

#include "base/result.h"
#include "sync/snapshot.h"
#include "sync/store/store.h"

namespace lacuna::sync {

// Its latest version, or nothing if `root` is no Delta table. `store` must outlive the result.
Result<std::optional<SourceSnapshot>> ReadDelta(Store& store, const std::string& root);

}  // namespace lacuna::sync
