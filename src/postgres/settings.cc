#include "postgres/settings.h"

#include <algorithm>
#include <array>
#include <charconv>
#include <cmath>
#include <iterator>
#include <set>
#include <sstream>
#include <utility>

#include "base/text.h"
#include "postgres/wire.h"
#include "query/postgres/zone_names.h"

namespace lacuna::postgres {
namespace {

struct Known {
  std::string_view name;
  std::string_view initial;
  bool reported = false;
  // If not empty, the values that it may have, each between bars.
  std::string_view choices;
};

constexpr std::string_view kSwitch = "|on|off|";
constexpr std::string_view kIsolations =
    "|read uncommitted|read committed|repeatable read|serializable|";

// Those with a choice of one would change values, and are not obeyed.
constexpr std::array<Known, 31> kKnown = {{
    {"application_name", "", true},
    {"array_nulls", "on", false, "|on|"},
    {"bytea_output", "hex", false, "|hex|"},
    {"client_encoding", "UTF8", true, "|UTF8|"},
    {"DateStyle", "ISO, YMD", true},
    {"default_table_access_method", "heap"},
    {"default_transaction_isolation", "read committed", false, kIsolations},
    {"default_transaction_read_only", "off", false, kSwitch},
    {"extra_float_digits", "1", false, "|1|2|3|"},
    {"integer_datetimes", "on", true, "|on|"},
    {"IntervalStyle", "postgres", true, "|postgres|"},
    {"jit", "off", false, kSwitch},
    {"lacuna.at", ""},
    {"lacuna.at_definitions", ""},
    {"lacuna.fetch_limit", ""},
    {"lacuna.integer_division", "refuse", false, "|refuse|whole|fractional|"},
    {"lacuna.nanoseconds", "text", false, "|text|truncate|"},
    {"max_identifier_length", "255", false, "|255|"},
    {"max_index_keys", "32", false, "|32|"},
    {"quote_all_identifiers", "off", false, "|off|"},
    {"search_path", "public"},
    {"server_encoding", "UTF8", true, "|UTF8|"},
    {"server_version", "14.0 (Lacuna)", true, "|14.0 (Lacuna)|"},
    {"server_version_num", "140000", false, "|140000|"},
    {"standard_conforming_strings", "on", true, "|on|"},
    {"statement_timeout", "0"},
    {"TimeZone", "UTC", true},
    {"timezone_abbreviations", "Default", false, "|Default|"},
    // Empty until the transaction has a mode of its own.
    {"transaction_isolation", "", false, kIsolations},
    {"transaction_read_only", "", false, kSwitch},
    {"transform_null_equals", "off", false, "|off|"},
}};

// Tools set these, and no answer depends on them. A name with a dot is the user's own.
bool IsHarmless(std::string_view name) {
  static const std::set<std::string_view> kNames = {"backslash_quote",
                                                    "check_function_bodies",
                                                    "constraint_exclusion",
                                                    "database",
                                                    "escape_string_warning",
                                                    "row_security",
                                                    "synchronous_commit",
                                                    "synchronize_seqscans",
                                                    "plan_cache_mode",
                                                    "user",
                                                    "xmlbinary",
                                                    "xmloption"};
  constexpr std::array kStarts = {
      "client_", "debug_", "default_tab",   "effective_",    "enable_", "geqo",  "jit_",
      "lc_",     "log_",   "max_parallel_", "min_parallel_", "tcp_",    "temp_", "track_"};
  constexpr std::array kEnds = {"_collapse_limit", "_cost", "_deferrable",
                                "_fraction",       "_mem",  "_timeout"};
  if (name.find('.') != std::string_view::npos) return !name.starts_with("lacuna.");
  return kNames.contains(name) ||
         std::ranges::any_of(kStarts, [&](const char* start) { return name.starts_with(start); }) ||
         std::ranges::any_of(kEnds, [&](const char* end) { return name.ends_with(end); });
}

std::set<std::string> WordsIn(std::string list) {
  std::ranges::replace_if(list, [](char c) { return c == ',' || c == '"' || c == '\''; }, ' ');
  std::istringstream words(ToLower(list));
  return {std::istream_iterator<std::string>(words), {}};
}

Result<std::string> Choose(const Known& known, const std::string& value) {
  static const std::map<std::string, std::string> kSwitchWords = {
      {"1", "on"},  {"t", "on"},  {"true", "on"},   {"y", "on"},  {"yes", "on"},
      {"0", "off"}, {"f", "off"}, {"false", "off"}, {"n", "off"}, {"no", "off"}};
  std::string wanted = ToLower(value);
  if (kSwitch.find(known.choices) != std::string_view::npos && kSwitchWords.contains(wanted))
    wanted = kSwitchWords.at(wanted);
  if (known.initial == "UTF8") {
    // psql in the C locale asks for SQL_ASCII, which means bytes as they are.
    std::erase_if(wanted, [](char c) { return c == '-' || c == '_' || c == '\''; });
    if (wanted == "sqlascii" || wanted == "unicode") wanted = "utf8";
  }
  const size_t found = ToLower(known.choices).find('|' + wanted + '|');
  if (found != std::string::npos && wanted.find('|') == std::string::npos)
    return std::string(known.choices.substr(found + 1, wanted.size()));
  std::string choices(known.choices.substr(1, known.choices.size() - 2));
  for (size_t bar = 0; (bar = choices.find('|')) != std::string::npos;)
    choices.replace(bar, 1, " or ");
  return SqlError(std::ranges::count(known.choices, '|') == 2 ? "0A000" : "22023",
                  "{} can only be {}, not {}", known.name, choices, value);
}

// A plain number counts hours east of Greenwich.
Result<std::string> ZoneName(const std::string& value) {
  double hours = 0;
  const char* end = value.data() + value.size();
  const auto parsed = std::from_chars(value.data() + (value.starts_with('+') ? 1 : 0), end, hours);
  const bool is_number = parsed.ec == std::errc() && parsed.ptr == end && std::abs(hours) < 24;
  std::string name = is_number ? query::postgres::NameOfOffset(std::llround(hours * 3600)) : value;
  LACUNA_TRY(query::postgres::EngineZone(name));
  return name;
}

Result<std::string> Checked(const Known& known, const std::string& value) {
  if (!known.choices.empty()) return Choose(known, value);
  if (known.name == "TimeZone") return ZoneName(value);
  if (known.name == "search_path" && !WordsIn(value).contains("public"))
    return SqlError("0A000", "search_path must have public, the schema of all tables");
  if (known.name != "DateStyle") return value;
  // A date is read only if it starts with its year, so the order makes no difference.
  std::string order = "YMD";
  for (const std::string& word : WordsIn(value)) {
    if (word == "dmy" || word == "euro" || word == "european") {
      order = "DMY";
    } else if (word == "mdy" || word == "us" || word.starts_with("noneuro")) {
      order = "MDY";
    } else if (word != "iso" && word != "ymd") {
      return SqlError("0A000", "DateStyle can only be ISO, not {}", value);
    }
  }
  return "ISO, " + order;
}

}  // namespace

Settings::Settings() {
  for (const Known& known : kKnown) values_[ToLower(known.name)] = known.initial;
}

Status Settings::Set(std::string_view name, std::string value) {
  constexpr size_t kSettingsMax = 1000;
  const std::string key = ToLower(name);
  const auto* known =
      std::ranges::find(kKnown, key, [](const Known& one) { return ToLower(one.name); });
  if (known == kKnown.end() && (!IsHarmless(key) || values_.size() > kSettingsMax))
    return SqlError("42704", "there is no setting {} here", key);
  if (known != kKnown.end() && value != known->initial) {
    LACUNA_ASSIGN(value, Checked(*known, value));
  }
  if (key == "statement_timeout") {
    const bool has_unit = value.find_first_not_of("0123456789") != std::string::npos;
    const auto timeout = ParseDuration(has_unit ? value : value + "ms");
    if (!timeout.ok()) return SqlError("22023", "{}", timeout.error().message);
    statement_timeout_ = *timeout;
  }
  values_[key] = std::move(value);
  return {};
}

std::optional<std::string> Settings::Find(std::string_view name) const {
  const std::string key = ToLower(name);
  const auto found = values_.find(key);
  if (found == values_.end()) return std::nullopt;
  const bool has_default = key.starts_with("transaction_") && found->second.empty();
  return has_default ? Find("default_" + key) : found->second;
}

std::vector<std::string> Settings::Names() const {
  std::vector<std::string> names;
  names.reserve(kKnown.size());
  for (const Known& known : kKnown) names.emplace_back(known.name);
  return names;
}

void Settings::AppendChanges(std::string& out, std::map<std::string, std::string>& told) const {
  for (const Known& known : kKnown) {
    if (!known.reported) continue;
    const std::string value = Get(known.name);
    const auto [last, is_new] = told.try_emplace(std::string(known.name));
    if (std::exchange(last->second, value) != value || is_new)
      Message(out, 'S').Text(known.name).Text(value);
  }
}

}  // namespace lacuna::postgres
