#include "base/format_tag.h"

#include "base/text.h"

namespace lacuna {

Error UnknownFormat(Code code, std::string_view what, std::string_view found,
                    std::string_view known) {
  constexpr size_t kFoundBytesMax = 32;
  return Fail(code, Reason::kUnknownFormat,
              "{} has format {}, and this release reads format {}; upgrade the older Lacuna", what,
              Printable(found.substr(0, kFoundBytesMax)), known);
}

Status RefuseOtherFormat(Code code, std::string_view what, std::string_view bytes,
                         std::string_view tag) {
  constexpr std::string_view kDigits = "0123456789";
  const size_t letters = tag.find_last_not_of(kDigits) + 1;
  const std::string_view found = bytes.substr(0, tag.size());
  const bool other = found.size() == tag.size() && found != tag &&
                     found.starts_with(tag.substr(0, letters)) &&
                     found.find_first_not_of(kDigits, letters) == std::string_view::npos;
  if (!other) return {};
  return UnknownFormat(code, what, found, tag);
}

}  // namespace lacuna
