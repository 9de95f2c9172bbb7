// What a file's writer says about its values, and what a file that Lacuna made keeps of that.
#pragma once

#include <map>
#include <span>
#include <string>
#include <string_view>

#include "format/footer.h"

namespace lacuna::format {

// Whether Lacuna converted, sorted, merged or cut the file, which then names no other writer.
bool IsOwnWriter(std::string_view created_by);

// The lowest 64-bit time is pandas' NaT to fastparquet, and a time to all other writers. A file
// that Lacuna made has this entry if it is known to be a time there. 0.2.0 never wrote it.
inline constexpr std::string_view kLowestTimeKey = "lacuna.lowest_time";
inline constexpr std::string_view kLowestTimeValue = "time";

// It has this one if the value is known to be NaT. Only 0.2.0 stored such a value.
inline constexpr std::string_view kNotATimeKey = "lacuna.nat";

// The one of those entries, if any, that a file which is made of these files' rows should have.
std::map<std::string, std::string> LowestTimeEntries(std::span<const Footer* const> inputs);

}  // namespace lacuna::format
