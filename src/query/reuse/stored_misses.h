// Remembers which row groups have no match for some tests, so that a repeated query need not look.
#pragma once

#include <memory>

#include "query/scan/trial.h"

namespace lacuna::query {

// For QueryState::known_misses. Null if there is no store, or the tests may depend on more than the
// rows. `tested` must outlive the result.
std::shared_ptr<KnownMisses> StoredMissesFor(duck::ClientContext& context, const ScanShape& tested);

}  // namespace lacuna::query
