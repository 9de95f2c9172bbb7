// Finds the conditions of a scan that are quick to test on rows: that a column has one of some
// keys.
#pragma once

#include <functional>
#include <vector>

#include "query/duck.h"
#include "query/scan/scan_shape.h"

namespace lacuna::query {

// For one thread.
struct KeyFilter {
  size_t slot = 0;
  // As KeySet::Select.
  std::function<size_t(duck::Vector& values, size_t size, const duck::SelectionVector& rows,
                       size_t count, duck::SelectionVector& kept)>
      select;
};

std::vector<KeyFilter> KeyFiltersOf(const ScanShape& shape);

}  // namespace lacuna::query
