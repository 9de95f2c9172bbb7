#include "base/unicode.h"

#include <boost/locale/encoding_utf.hpp>

namespace lacuna {

std::string ToUtf8(std::string_view bytes) {
  constexpr std::string_view kMark = "\xef\xbb\xbf";
  std::string text(bytes);
  if (const bool little = bytes.starts_with("\xff\xfe"); little || bytes.starts_with("\xfe\xff")) {
    std::u16string units;
    for (size_t i = 0; i + 1 < bytes.size(); i += 2) {
      const auto byte = [&](size_t at) { return static_cast<unsigned char>(bytes[at]); };
      units += static_cast<char16_t>(byte(little ? i + 1 : i) << 8U | byte(little ? i : i + 1));
    }
    text = boost::locale::conv::utf_to_utf<char>(units);
  }
  if (text.starts_with(kMark)) text.erase(0, kMark.size());
  return text;
}

}  // namespace lacuna
