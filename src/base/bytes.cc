#include "base/bytes.h"

#include <boost/algorithm/hex.hpp>
#include <boost/beast/core/detail/base64.hpp>

namespace lacuna {

namespace base64 = boost::beast::detail::base64;

std::string HexEncode(std::string_view bytes) {
  std::string hex(bytes.size() * 2, '\0');
  boost::algorithm::hex_lower(bytes, hex.begin());
  return hex;
}

std::optional<std::string> HexDecode(std::string_view hex) {
  if (hex.size() % 2 != 0 || hex.find_first_not_of("0123456789abcdef") != std::string_view::npos) {
    return std::nullopt;
  }
  return boost::algorithm::unhex(std::string(hex));
}

std::string Base64Encode(std::string_view bytes) {
  std::string text(base64::encoded_size(bytes.size()), '\0');
  base64::encode(text.data(), bytes.data(), bytes.size());
  return text;
}

std::optional<std::string> Base64Decode(std::string_view text) {
  if (text.size() % 4 != 0) return std::nullopt;
  std::string bytes(base64::decoded_size(text.size()), '\0');
  const auto [written, read] = base64::decode(bytes.data(), text.data(), text.size());
  const std::string_view padding = text.substr(read);
  if (!std::string_view("==").starts_with(padding)) return std::nullopt;
  bytes.resize(written);
  return bytes;
}

}  // namespace lacuna
