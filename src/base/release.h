// Release numbers, such as "3.5.30".
#pragma once

#include <array>
#include <charconv>
#include <cstdint>
#include <string_view>

namespace lacuna {

// Major, minor and patch, which compare as releases do.
using ReleaseNumber = std::array<uint32_t, 3>;

// What follows the numbers, such as "-rc.1", is ignored. A number that is absent is 0.
inline ReleaseNumber ParseRelease(std::string_view text) {
  ReleaseNumber release{};
  for (uint32_t& number : release) {
    text.remove_prefix(std::from_chars(text.begin(), text.end(), number).ptr - text.begin());
    if (!text.starts_with('.')) break;
    text.remove_prefix(1);
  }
  return release;
}

}  // namespace lacuna
