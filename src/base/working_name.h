// The names of a node's working files, by which its next start tells its own leftovers from
// whatever else has been put in the same folder.
#pragma once

#include <cstdint>
#include <format>
#include <string>
#include <string_view>

namespace lacuna {

inline constexpr std::string_view kWorkingNamePrefix = "lacuna-scratch-";

// For example, "lacuna-scratch-17". IsWorkingName() is true of exactly these.
inline std::string WorkingName(uint64_t number) {
  return std::format("{}{}", kWorkingNamePrefix, number);
}

}  // namespace lacuna
