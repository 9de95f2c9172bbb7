// Up to release 0.3.0, a sync gave a file that had lost rows a new name, so that rows_since() gave
// its other rows again, and a reader could learn of the deletion. A table that has had such files
// may have such readers. For them rows_since() fails where it would now say nothing.
#pragma once

#include "base/result.h"
#include "format/root.h"

namespace lacuna::format {

// In such a table: the number of the last version in which a sync took rows out of a file, or 0.
inline constexpr const char* kThinnedAtProperty = "sync.thinned_at";

// Fails with kInvalid (rows_mixed).
Status CheckNoSyncedDeletion(const Root& earlier, const Root& later);

}  // namespace lacuna::format
