// A set of one column's values, made of ranges.
#pragma once

#include <span>
#include <utility>
#include <vector>

#include "format/bounds.h"

namespace lacuna::host::follow {

class Region {
 public:
  // A run of rows, and whether queries read it.
  struct Sample {
    format::Bounds bounds;
    bool read = false;
  };

  void Add(const format::Bounds& bounds);
  // Closes in on the values that queries filter for. Pruning is exact, so each sample that was read
  // spans one of them, and no other sample does. Later samples overrule earlier ones.
  void Learn(std::span<const Sample> samples);

  bool MayOverlap(const format::Bounds& bounds) const;

 private:
  // A value, or with -1 or 1 the point just before or after it.
  using End = std::pair<format::Value, int>;
  struct Range {
    End low;
    End high;
  };

  void Subtract(const format::Bounds& bounds);

  std::vector<Range> ranges_;
  bool everything_ = false;
};

}  // namespace lacuna::host::follow
