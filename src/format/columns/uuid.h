// UUIDs as text, in small letters and with their four dashes.
#pragma once

#include <algorithm>
#include <string>
#include <string_view>

#include "base/bytes.h"

namespace lacuna::format {

inline constexpr std::string_view kUuidShape = "xxxxxxxx-xxxx-xxxx-xxxx-xxxxxxxxxxxx";

// Throws if there are too few bytes for the dashes.
inline std::string UuidText(std::string_view bytes) {
  std::string text = HexEncode(bytes);
  for (const size_t place : {20, 16, 12, 8}) text.insert(place, "-");
  return text;
}

inline bool IsUuidText(std::string_view text) {
  // A copy, or GCC may take its start from one file's literal and its end from another's.
  constexpr std::string_view kShape = kUuidShape;
  return std::ranges::equal(text, kShape, [](char have, char want) {
    return want == '-' ? have == want
                       : (have >= '0' && have <= '9') || (have >= 'a' && have <= 'f');
  });
}

}  // namespace lacuna::format
