// Has rules/placing.h say which of a change's files take the places of which that it takes out.
#pragma once

#include <optional>
#include <span>
#include <vector>

#include "base/result.h"
#include "publish/change/removals.h"
#include "publish/change/sift.h"
#include "rules/record/contents.h"

namespace lacuna::publish {

struct Placed {
  size_t entry = 0;
  std::optional<size_t> leaver;  // whose place it takes
};

// Each of `entries`, in the order that they take at one place. `leaving` are files of
// `head`, merged or not, in its order. Fails with kConflict (place_in_doubt) where neither the
// command nor the bounds tell.
Result<std::vector<Placed>> FindPositions(Table& table, const format::Root& head,
                                          const Change& change, const Removed& removed,
                                          const Arrivals& arrivals,
                                          std::span<const rules::Published> leaving,
                                          std::span<const format::FileEntry> entries);

}  // namespace lacuna::publish
