// The values that some files may have in a column, as far as their bounds tell.
#pragma once

#include <vector>

#include "format/bounds.h"

namespace lacuna::format {

class ValueRanges {
 public:
  explicit ValueRanges(std::vector<Bounds> all);

  // False only if no value under `bounds` is among them. Null equals null here, and NaN equals NaN.
  bool MayShare(const Bounds& bounds) const;

 private:
  bool may_have_null_ = false;
  bool may_have_nan_ = false;
  std::vector<Bounds> ranges_;  // in order, and apart
};

}  // namespace lacuna::format
