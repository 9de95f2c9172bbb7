// Percent-encoding, for the URIs in certificates.
#pragma once

#include <optional>
#include <string>
#include <string_view>

namespace lacuna::net {

std::string PercentEncode(std::string_view text);
// Absent if a '%' is not followed by two hexadecimal digits.
std::optional<std::string> PercentDecode(std::string_view text);

}  // namespace lacuna::net
