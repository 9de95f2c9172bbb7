// The order of names in which numbers count by value, so that part-2 comes before part-10.
#pragma once

#include <string_view>

namespace lacuna {

// A strict total order. Runs of digits compare by value, and all else by bytes. Names that differ
// only in leading zeros compare as bytes.
bool NaturallyBefore(std::string_view a, std::string_view b);

}  // namespace lacuna
