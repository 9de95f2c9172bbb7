// Prunes the large side of a join by the keys that its small side turns out to have.
#pragma once

#include <memory>
#include <vector>

#include "duckdb/planner/logical_operator.hpp"
#include "query/duck.h"
#include "query/scan/scan_shape.h"

namespace lacuna::query {

struct KeyComparison {
  Condition scanned;  // the left side, over the scan's slots
  duck::ExpressionType comparison = duck::ExpressionType::COMPARE_EQUAL;
};

class SeenKeys;

class JoinKeys {
 public:
  // Puts an operator above `build_side` that records the values of `keys`, which are the right
  // sides of `comparisons`.
  JoinKeys(std::vector<KeyComparison> comparisons, duck::vector<ExpressionPtr> keys,
           duck::unique_ptr<duck::LogicalOperator>& build_side);

  // What a scanned row must satisfy to find a match. Null if the build side has not finished, or
  // had too many keys to list.
  Condition ToCondition() const;

 private:
  std::vector<KeyComparison> comparisons_;
  std::shared_ptr<SeenKeys> seen_;
};

}  // namespace lacuna::query
