// Which of the files that a sync adds only have rows of those that it removes, as after the source
// has compacted itself. `rows_since` must not give those rows as new.
#pragma once

#include <map>
#include <optional>
#include <string>
#include <vector>

#include "base/hash.h"
#include "format/tree/rewrites.h"
#include "sync/snapshot.h"

namespace lacuna::sync {

// `commits` are the source's since the last sync, or are absent if it has forgotten them. The
// result has no outputs if no such file arrives.
format::Rewrite TraceRewrites(const std::optional<std::vector<SourceCommit>>& commits,
                              const std::map<std::string, Digest>& leaving,
                              const std::map<std::string, Digest>& arriving);

}  // namespace lacuna::sync
