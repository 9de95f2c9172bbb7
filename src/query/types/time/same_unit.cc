#include "query/types/time/same_unit.h"

#include <algorithm>

#include "query/types/time/digits.h"

namespace lacuna::query {

void CollapseIfInOneUnit(duck::Vector& nanos, size_t count, const Zone* zone,
                         int64_t unit_seconds) {
  // Far enough from the ends of an int64_t for any unit, and from infinity.
  constexpr int64_t kSecondsMax = 9'000'000'000;
  if (count < 2 || nanos.GetVectorType() != duck::VectorType::FLAT_VECTOR ||
      !duck::FlatVector::Validity(nanos).AllValid()) {
    return;
  }
  const int64_t* times = duck::FlatVector::GetData<int64_t>(nanos);
  const int64_t seconds = FloorDivide(times[0], kSecondNanos);
  if (seconds < -kSecondsMax || seconds > kSecondsMax) return;
  const Zone::Span span =
      zone != nullptr ? zone->SpanAt(seconds) : Zone::Span{INT64_MIN, INT64_MAX};
  const int64_t start = seconds - FloorMod(seconds + span.offset, unit_seconds);
  const auto first = static_cast<uint64_t>(std::max(start, span.begin) * kSecondNanos);
  const auto last =
      static_cast<uint64_t>((std::min(start + unit_seconds, span.end) * kSecondNanos) - 1);
  // Outside the unit, one of the two differences has its top bit set. This needs no comparison.
  uint64_t outside = 0;
  for (size_t row = 0; row < count; ++row)
    outside |=
        (static_cast<uint64_t>(times[row]) - first) | (last - static_cast<uint64_t>(times[row]));
  if (outside >> 63 == 0) nanos.SetVectorType(duck::VectorType::CONSTANT_VECTOR);
}

}  // namespace lacuna::query
