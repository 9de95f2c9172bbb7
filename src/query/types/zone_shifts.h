// Finds the changes of a time zone's offset, around which local time runs backwards or jumps.
#pragma once

#include <cstdint>
#include <string>
#include <unordered_map>

#include "duckdb/execution/expression_executor.hpp"
#include "format/bounds.h"
#include "query/duck.h"
#include "query/types/time/digits.h"

namespace lacuna::query {

// Times are nanoseconds since 1970, and results are the size of the change in nanoseconds, or 0.
// It asks the engine's own calendar, so it agrees with the query. Not thread-safe.
class ZoneShifts {
 public:
  ZoneShifts(duck::ClientContext& context, const std::string& zone);

  // Within two days or so, which covers `time` whether it is an instant or a local time.
  int64_t Around(format::Int128 time);
  // Only a change that could give another instant a local time on the other side of this one's.
  int64_t AtInstant(format::Int128 instant);

 private:
  int64_t Between(format::Int128 first, format::Int128 last);

  ExpressionPtr local_time_;
  duck::ExpressionExecutor executor_;
  std::unordered_map<int64_t, int64_t> by_day_;
};

}  // namespace lacuna::query
