#include "postgres/advice.h"

#include <map>
#include <string_view>

namespace lacuna::postgres {

Error WithTrueAdvice(Error error) {
  static const std::map<std::string_view, std::string_view> kOthers = {
      {"to_char", "for a time, write strftime(ts, '%Y-%m-%d %H:%M:%S')"},
      {"to_date", "write strptime(text, '%Y-%m-%d')::date"},
      {"to_number", "cast the text to NUMERIC"},
      {"date_bin", "write time_bucket(INTERVAL '5 minutes', ts, origin)"},
      {"width_bucket",
       "between the bounds, write floor((x - low)::float8 / (high - low) * n) + 1"}};
  constexpr std::string_view kBefore = "Function with name ";
  const size_t start = error.message.find(kBefore);
  const size_t end = error.message.find(" does not exist!", start);
  if (!error.message.starts_with("Catalog Error") || end == std::string::npos) return error;
  error.message.resize(end);
  const auto other = kOthers.find(std::string_view(error.message).substr(start + kBefore.size()));
  error.message += " does not exist here; ";
  error.message += other != kOthers.end() ? other->second
                                          : "check its spelling, or use one of DuckDB's functions";
  return error;
}

}  // namespace lacuna::postgres
