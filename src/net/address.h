// Network addresses as people write them.
#pragma once

#include <compare>
#include <cstdint>
#include <string>
#include <string_view>

#include "base/result.h"

namespace lacuna::net {

struct Address {
  std::string host;  // A DNS name, or an IP address without brackets.
  uint16_t port = 0;

  // Accepts "name:7700", "10.0.0.1:7700" and "[::1]:7700".
  static Result<Address> Parse(std::string_view text);
  std::string ToString() const;

  auto operator<=>(const Address&) const = default;
};

bool IsIpAddress(std::string_view text);
bool IsDnsName(std::string_view text);

}  // namespace lacuna::net
