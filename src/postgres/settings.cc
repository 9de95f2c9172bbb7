#include "postgres/settings.h"

#include <algorithm>
#include <array>
#include <utility>

#include "base/text.h"
#include "postgres/wire.h"

namespace lacuna::postgres {
namespace {

struct Known {
  std::string_view name;
  std::string_view initial;
  bool reported = false;
  // If not empty, it keeps its value, and may only be set to one that starts with this.
  std::string_view fixed;
};

constexpr std::array<Known, 18> kKnown = {{
    {"application_name", "", true},
    {"client_encoding", "UTF8", true, "utf"},
    {"DateStyle", "ISO, YMD", true, "iso"},
    {"default_transaction_isolation", "read committed"},
    {"default_transaction_read_only", "off"},
    {"integer_datetimes", "on", true, "on"},
    {"IntervalStyle", "postgres", true, "postgres"},
    {"lacuna.at", ""},
    {"lacuna.fetch_limit", ""},
    {"lacuna.nanoseconds", "text"},
    {"max_identifier_length", "255"},
    {"search_path", "public"},
    {"server_encoding", "UTF8", true, "utf"},
    {"server_version", "14.0 (Lacuna)", true, "14.0"},
    {"server_version_num", "140000", false, "140000"},
    {"standard_conforming_strings", "on", true, "on"},
    {"statement_timeout", "0"},
    {"TimeZone", "UTC", true},
}};

}  // namespace

Settings::Settings() {
  for (const Known& known : kKnown) values_[ToLower(known.name)] = known.initial;
}

Status Settings::Set(std::string_view name, std::string value) {
  constexpr size_t kSettingsMax = 1000;
  const std::string key = ToLower(name);
  const auto* known =
      std::ranges::find(kKnown, key, [](const Known& one) { return ToLower(one.name); });
  if (known == kKnown.end() && (key.starts_with("lacuna.") || values_.size() > kSettingsMax)) {
    return SqlError("42704", "there is no setting {}", key);
  }
  if (known != kKnown.end() && !known->fixed.empty()) {
    // psql in the C locale asks for SQL_ASCII, which means bytes as they are.
    const std::string wanted = ToLower(value);
    if (wanted.starts_with(known->fixed) || wanted == "sql_ascii" || wanted == "unicode") return {};
    return SqlError("0A000", "{} can only be {}", known->name, known->initial);
  }
  if (key == "lacuna.nanoseconds" && value != "text" && value != "truncate") {
    return SqlError("22023", "lacuna.nanoseconds is text or truncate, not {}", value);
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
  const auto found = values_.find(ToLower(name));
  return found == values_.end() ? std::nullopt : std::optional(found->second);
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
