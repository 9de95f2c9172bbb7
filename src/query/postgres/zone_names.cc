#include "query/postgres/zone_names.h"

#include <algorithm>
#include <cstdlib>
#include <format>
#include <map>

#include "base/text.h"

namespace lacuna::query::postgres {
namespace {

constexpr int64_t kHour = 3600;

Error NoSuchZone(std::string_view name) {
  return Fail(Code::kInvalid, Reason::kBadTimeZone,
              "the time zone \"{:.100}\" is not supported; use an IANA name such as Asia/Tokyo",
              name);
}

}  // namespace

std::optional<int64_t> ParseOffset(std::string_view text) {
  const int sign = text.starts_with('-') ? -1 : 1;
  if (text.starts_with('-') || text.starts_with('+')) text.remove_prefix(1);
  std::string digits(text);
  if (digits.size() == 1 || digits.find(':') == 1) digits.insert(0, "0");
  for (const size_t colon : {2, 4}) {
    if (digits.size() > colon + 1 && digits[colon] == ':') digits.erase(colon, 1);
  }
  if (digits.empty() || digits.size() > 6 || digits.size() % 2 != 0 ||
      digits.find_first_not_of("0123456789") != std::string::npos) {
    return std::nullopt;
  }
  digits.resize(6, '0');
  const int number = std::stoi(digits);
  if (number / 10'000 > 15 || number / 100 % 100 > 59 || number % 100 > 59) return std::nullopt;
  return sign * (number / 10'000 * kHour + number / 100 % 100 * 60 + number % 100);
}

std::string NameOfOffset(int64_t seconds) {
  const int64_t minutes = std::abs(seconds) / 60;
  std::string clock = std::format("{:02}", minutes / 60);
  if (minutes % 60 != 0) clock += std::format(":{:02}", minutes % 60);
  return std::format("<{0}{2}>{1}{2}", seconds < 0 ? '-' : '+', seconds < 0 ? '+' : '-', clock);
}

Result<std::string> EngineZone(std::string_view name) {
  const size_t start =
      name.find_first_of("+-0123456789", name.starts_with('<') ? name.find('>') : 0);
  const std::string lower = ToLower(name);
  if (start == std::string_view::npos || name.find('/') != std::string_view::npos ||
      name.starts_with("Minutes") || lower == "est5edt" || lower == "cst6cdt" ||
      lower == "mst7mdt" || lower == "pst8pdt") {
    return std::string(name);
  }
  const std::string_view offset = name.substr(start);
  const auto west = ParseOffset(offset);
  // POSIX would take 0530 for so many hours.
  if (!west || *west % 60 != 0 || (offset.size() > 3 && offset.find(':') == std::string::npos))
    return NoSuchZone(name);
  if (*west == 0) return "UTC";
  if (*west % kHour == 0) return std::format("Etc/GMT{:+}", *west / kHour);
  return std::format("Minutes{:+}", -*west / 60);  // engine/patches/zones-of-minutes.patch
}

Result<std::string> EngineZoneOrAbbreviation(std::string_view name) {
  static const std::map<std::string, int> kHoursEast = {
      {"z", 0},    {"zulu", 0}, {"utc", 0},  {"gmt", 0},  {"wet", 0},  {"bst", 1},  {"cet", 1},
      {"met", 1},  {"cest", 2}, {"eet", 2},  {"eest", 3}, {"jst", 9},  {"edt", -4}, {"est", -5},
      {"cdt", -5}, {"cst", -6}, {"mdt", -6}, {"mst", -7}, {"pdt", -7}, {"pst", -8}, {"hst", -10}};
  const auto found = kHoursEast.find(ToLower(name));
  return EngineZone(found == kHoursEast.end() ? name : NameOfOffset(found->second * kHour));
}

}  // namespace lacuna::query::postgres
