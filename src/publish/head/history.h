// What a table's commits may have done since some version.
#pragma once

#include <cstdint>
#include <optional>

#include "format/operations.h"
#include "publish/head/table.h"

namespace lacuna::publish {

// Of all the versions after `after`, up to `last`, even if they have expired. It stops looking once
// it has found any of `enough`.
Result<format::Effects> EffectsBetween(Table& table, uint64_t after, uint64_t last,
                                       format::Effects enough = 0);

// Empty if that version has expired.
Result<std::optional<format::Root>> OpenUnlessExpired(Table& table, uint64_t number);

}  // namespace lacuna::publish
