// Neighbouring rows mostly share their minute, hour or day, which then need be worked out only
// once.
#pragma once

#include <cstdint>

#include "query/duck.h"
#include "query/types/time/zone.h"

namespace lacuna::query {

// Makes `nanos` a constant if all its times lie in one `unit_seconds` of the wall clock, at one
// offset. A null `zone` is for times without one.
void CollapseIfInOneUnit(duck::Vector& nanos, size_t count, const Zone* zone, int64_t unit_seconds);

}  // namespace lacuna::query
