// Keeps what a probe finds in each row group in the query's ReuseStore.
#pragma once

#include <memory>

#include "query/scan/probe.h"

namespace lacuna::query {

// For Goal::recall. Null if there is no store, or the ranks may depend on more than the chunks.
std::unique_ptr<KnownRanks> StoredRanksFor(duck::ClientContext& context, const ScanShape& examined,
                                           const Goal& goal);

}  // namespace lacuna::query
