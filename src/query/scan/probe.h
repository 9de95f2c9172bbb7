// Finds the few row groups that decide a LIMIT, a top-N, or a min or max.
//
// A probe takes row groups in the most promising order, in growing waves, and fetches only the
// columns that it filters and sorts on. The scan proper then reads just those that had winning
// rows. What it fetches never depends on timing, so a query that is repeated fetches nothing. Nor
// does it depend on what is known from earlier probes.
#pragma once

#include <cstdint>
#include <memory>
#include <optional>
#include <span>
#include <vector>

#include "query/scan/scan_shape.h"
#include "query/scan/tree_walk.h"

namespace lacuna::query {

// The earliest ranks that probes for the same goal have found in row groups.
class KnownRanks {
 public:
  virtual ~KnownRanks() = default;

  virtual bool IsWorthKeeping(const RowGroup& row_group) const = 0;
  virtual std::vector<std::optional<std::vector<Rank>>> Find(
      std::span<const RowGroup> row_groups) = 0;
  // For a row group of the last Find that is worth it.
  virtual void Keep(size_t place, std::span<const Rank> ranks) = 0;
};

// Of the rows that pass a scan's filters and conditions, only the first `rows` matter.
struct Goal {
  uint64_t rows = 0;
  std::optional<SortKey> key;  // empty for the table's order
  bool keep_ties = false;      // rows that tie with the last matter too: a later key orders them
  Condition only_if;           // if set, rows that fail it don't count
  // With a key, it may be set. It is given what the probe reads, and may return null.
  std::unique_ptr<KnownRanks> (*recall)(duck::ClientContext&, const ScanShape&,
                                        const Goal&) = nullptr;
};

// In the table's order. Where probing can spare nothing, it gives what ListRowGroups does.
std::optional<std::vector<RowGroup>> DecidingRowGroups(duck::ClientContext& context,
                                                       const ScanShape& shape,
                                                       std::span<const Goal> goals);

struct FirstWave {
  std::vector<RowGroup> row_groups;
  bool decides = false;  // their bounds show that no other row group matters
};

// Where a probe would start. It fetches no chunk.
FirstWave FirstWaveOf(duck::ClientContext& context, const ScanShape& shape, const Goal& goal);

}  // namespace lacuna::query
