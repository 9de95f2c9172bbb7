#include "query/types/zone_shifts.h"

#include <algorithm>
#include <array>

#include "query/types/bound_values.h"
#include "query/types/expressions.h"

namespace lacuna::query {
namespace {

// No zone has changed and changed back within the half day that then lies between samples.
constexpr size_t kSamples = 13;
constexpr size_t kDaysRememberedMax = 4096;

}  // namespace

ZoneShifts::ZoneShifts(duck::ClientContext& context, const std::string& zone)
    : local_time_(Call(context, "timezone", Constant(duck::Value(zone)),
                       Reference(duck::LogicalType::TIMESTAMP_TZ, 0))),
      executor_(context, *local_time_) {}

int64_t ZoneShifts::Around(format::Int128 time) {
  const auto day = static_cast<int64_t>(time / kDayNanos);
  if (by_day_.size() > kDaysRememberedMax) by_day_.clear();
  const auto known = by_day_.find(day);
  if (known != by_day_.end()) return known->second;
  const format::Int128 midnight = format::Int128{day} * kDayNanos;
  return by_day_[day] = Between(midnight - (3 * kDayNanos), midnight + (3 * kDayNanos));
}

int64_t ZoneShifts::AtInstant(format::Int128 instant) {
  const int64_t shift = Around(instant);
  const int64_t reach = shift + kNanosPerMicro;
  return shift != 0 && Between(instant - reach, instant + reach) != 0 ? shift : 0;
}

int64_t ZoneShifts::Between(format::Int128 first, format::Int128 last) {
  duck::DataChunk input;
  input.Initialize(duck::Allocator::DefaultAllocator(), {duck::LogicalType::TIMESTAMP_TZ},
                   kSamples);
  auto* instants = duck::FlatVector::GetData<int64_t>(input.data[0]);
  for (size_t i = 0; i < kSamples; ++i) {
    const format::Int128 instant = first + ((last - first) * i / (kSamples - 1));
    instants[i] = static_cast<int64_t>(instant / kNanosPerMicro);
  }
  input.SetCardinality(kSamples);
  duck::Vector local(duck::LogicalType::TIMESTAMP, kSamples);
  executor_.ExecuteExpression(input, local);
  local.Flatten(kSamples);
  std::array<int64_t, kSamples> offsets{};
  for (size_t i = 0; i < kSamples; ++i) {
    offsets[i] = duck::FlatVector::GetData<int64_t>(local)[i] - instants[i];
  }
  const auto [least, most] = std::ranges::minmax(offsets);
  return (most - least) * kNanosPerMicro;
}

}  // namespace lacuna::query
