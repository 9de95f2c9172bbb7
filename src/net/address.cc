#include "net/address.h"

#include <arpa/inet.h>

#include <algorithm>
#include <cctype>
#include <charconv>
#include <format>
#include <ranges>

#include "base/text.h"

namespace lacuna::net {
namespace {

bool IsLabel(std::string_view label) {
  constexpr size_t kLabelBytesMax = 63;
  return !label.empty() && label.size() <= kLabelBytesMax && label.front() != '-' &&
         std::ranges::all_of(
             label, [](unsigned char c) { return std::isalnum(c) != 0 || c == '-' || c == '_'; });
}

}  // namespace

bool IsIpAddress(std::string_view text) {
  if (text.find('\0') != std::string_view::npos) return false;
  const std::string terminated(text);
  in6_addr parsed{};
  return inet_pton(AF_INET, terminated.c_str(), &parsed) == 1 ||
         inet_pton(AF_INET6, terminated.c_str(), &parsed) == 1;
}

bool IsDnsName(std::string_view text) {
  constexpr size_t kNameBytesMax = 253;
  // Only digits and dots is a mistyped IP address, such as 10.0.0.256.
  if (text.size() > kNameBytesMax || text.find_first_not_of("0123456789.") == std::string::npos) {
    return false;
  }
  return std::ranges::all_of(std::views::split(text, '.'), [](const auto& label) {
    return IsLabel({label.begin(), label.end()});
  });
}

Result<Address> Address::Parse(std::string_view text) {
  const size_t colon = text.rfind(':');
  if (colon != std::string_view::npos) {
    std::string_view host = text.substr(0, colon);
    const bool bracketed = host.starts_with('[') && host.ends_with(']');
    if (bracketed) host = host.substr(1, host.size() - 2);
    const bool host_ok = IsDnsName(host) ||
                         (IsIpAddress(host) && bracketed == (host.find(':') != std::string::npos));
    const std::string_view digits = text.substr(colon + 1);
    uint16_t port = 0;
    const auto [end, error] = std::from_chars(digits.begin(), digits.end(), port);
    if (host_ok && error == std::errc() && end == digits.end()) {
      return Address{.host = std::string(host), .port = port};
    }
  }
  return Fail(Code::kInvalid, Reason::kBadAddress,
              "'{}' is not an address; write it like origin-1:7700, 10.0.0.1:7700 or [::1]:7700",
              Printable(text));
}

std::string Address::ToString() const {
  if (host.find(':') != std::string::npos) return std::format("[{}]:{}", host, port);
  return std::format("{}:{}", host, port);
}

}  // namespace lacuna::net
