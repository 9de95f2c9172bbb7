// One pass of some tests over some row groups, which fetches just the columns that they need.
#pragma once

#include <span>
#include <vector>

#include "query/scan/row_tests.h"

namespace lacuna::query {

// The row groups in which earlier trials of the same tests have found no match.
class KnownMisses {
 public:
  virtual ~KnownMisses() = default;

  virtual std::vector<bool> Find(std::span<const RowGroup> row_groups) = 0;
  // For a row group of the last Find.
  virtual void Keep(size_t place) = 0;
};

enum class Patience : uint8_t {
  kTestAll,
  // It stops, while its chunks are still arriving, once nearly all of a sample have had a match.
  kWhileItPays,
};

// Rules out those without a match, and gives the others the fill that it made, unless the query
// runs as a series.
void RunTrial(duck::ClientContext& context, const ScanShape& shape, const RowTests& tests,
              std::vector<RowGroup*> row_groups, Patience patience);

}  // namespace lacuna::query
