// Row groups that are fetched together, and the planning of a scan that needs no row to be planned.
#pragma once

#include <functional>
#include <memory>
#include <optional>
#include <span>
#include <vector>

#include "query/scan/scan_shape.h"
#include "query/scan/tree_walk.h"

namespace lacuna::query {

struct Wave {
  std::vector<RowGroup> row_groups;
  std::shared_ptr<SharedFill> fill;  // null if they need no chunk
  bool shares_fill = false;          // with the waves of other scans
};

// The row groups of one scan.
struct ScanPart {
  const ScanShape* shape = nullptr;
  std::span<RowGroup> row_groups;
};

// Merges what the parts need into one list, in order of first use, and sets each `fill_file`.
std::vector<format::FileChunks> ListNeeds(std::span<const ScanPart> parts);
std::vector<format::FileChunks> ListNeeds(const ScanShape& shape, std::span<RowGroup> row_groups);

// The size of a stored row group's chunks that ListNeedsToAwait could leave out.
uint64_t ProvenBytes(const ScanShape& shape, const RowGroup& row_group);

// As ListNeeds, for a fill that the query will wait for. It leaves out the columns whose filters
// the bounds prove, if they are large and the source will fetch them later.
std::vector<format::FileChunks> ListNeedsToAwait(QueryState& query,
                                                 std::span<const ScanPart> parts);
std::vector<format::FileChunks> ListNeedsToAwait(QueryState& query, const ScanShape& shape,
                                                 std::span<RowGroup> row_groups);

// For a series, which keeps no fill for long. Their waves will then have all their chunks.
void ReleaseEarlyFills(QueryState& query, std::span<RowGroup> row_groups);

// All the scan's row groups, in order, or nothing if their footers are too many to keep at once.
// Before it returns, the source has had the chance to refuse a large scan for its size.
std::optional<std::vector<RowGroup>> ListRowGroups(duck::ClientContext& context,
                                                   const ScanShape& shape);
// The same for those that a walk of that shape has left.
std::optional<std::vector<RowGroup>> ListRowGroups(duck::ClientContext& context,
                                                   const ScanShape& shape, TreeWalk& walk);

}  // namespace lacuna::query
