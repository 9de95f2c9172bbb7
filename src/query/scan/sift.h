// Sifting: finding which of a scan's row groups have no match, before their other columns are
// fetched.
//
// Only a row group that lacks some chunk is sifted. It is tested on the columns that are held, then
// looked for in Bloom filters, and then tested on columns that are fetched first. The last step is
// taken only while it seems to pay. The others always are, so a query that was answered needs no
// more when it is repeated or narrowed. Row groups that are ruled out keep their places, so plans,
// orders and rounding don't depend on what was held.
#pragma once

#include <span>

#include "query/scan/scan_shape.h"

namespace lacuna::query {

enum class Matches : uint8_t {
  kUnknown,
  kRare,  // as when a limit's first wave has not ended the scan
};

// In Mode::kExplain it fetches no chunk, and returns false if a run could therefore rule more out.
bool Sift(duck::ClientContext& context, const ScanShape& shape, std::span<RowGroup> row_groups,
          Matches matches = Matches::kUnknown);

// The chunks that are fetched for these row groups even if none has a match.
std::vector<format::FileChunks> ListLeastNeeds(duck::ClientContext& context, const ScanShape& shape,
                                               std::span<const RowGroup> row_groups);

}  // namespace lacuna::query
