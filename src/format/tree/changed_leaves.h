// Comparing two trees without opening the pages that they share.
#pragma once

#include <optional>
#include <vector>

#include "base/result.h"
#include "format/tree/page.h"

namespace lacuna::format {

// The leaves under the top page `later` that `earlier` does not share, in no order. Their items may
// not all differ.
Result<std::vector<PagePtr>> ChangedLeaves(const std::optional<Digest>& earlier,
                                           const std::optional<Digest>& later, PageSource& source);

}  // namespace lacuna::format
