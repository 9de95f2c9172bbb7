// What only some inputs of a merge recorded, kept in its output by the name of each.
#pragma once

#include <span>
#include <string>
#include <string_view>

#include "format/footer.h"

namespace lacuna::mend {

inline constexpr std::string_view kUnsharedKey = "metadata_by_file";

// The value for that key: a JSON object with one for each file, or nothing if they all agree.
// Entries that only describe a file's columns are left out.
std::string UnsharedEntries(std::span<const std::string> names,
                            std::span<const format::FooterPtr> inputs);

}  // namespace lacuna::mend
