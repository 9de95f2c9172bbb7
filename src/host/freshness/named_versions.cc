#include "host/freshness/named_versions.h"

#include <algorithm>

#include "base/text.h"
#include "format/instant.h"
#include "host/wire/request.h"

namespace lacuna::host {
namespace {

Result<format::VersionName> ParseName(std::string_view text) {
  if (text.find('@', 1) != std::string_view::npos) return format::VersionName::Parse(text);
  if (text.starts_with('@')) text.remove_prefix(1);
  if (format::LooksLikeInstant(text) && text.find(':') != std::string_view::npos) {
    LACUNA_ASSIGN(const int64_t time_ms, format::ParseInstant(text));
    return format::VersionName{.time_ms = time_ms};
  }
  if (text.empty()) return format::VersionName::Parse(text);
  // A pin may have any name, so it is too early to refuse one that no tag can have.
  return format::VersionName{.tag = format::FoldCase(text)};
}

Result<format::VersionName> ParseNameOrPin(const std::string& text,
                                           std::span<const mirror::PinInfo> pins) {
  format::VersionName as_pin{.tag = format::FoldCase(text)};
  const auto has_it = [&](auto& pin) { return format::FoldCase(pin.name) == as_pin.tag; };
  Result<format::VersionName> name = ParseName(text);
  if (std::ranges::none_of(pins, has_it)) return name;
  // A login may have an '@', and no version has a '/'.
  if (!name.ok() || *name == as_pin || text.find('/') != std::string::npos) return as_pin;
  return Fail(Code::kInvalid, Reason::kNameConflict,
              "'{0}' names a version, and also a pin on this host; give the token that you mean, "
              "which `lacuna status` shows for the pin. To end the clash, fetch at that token into "
              "a pin with another name, and run `lacuna unpin {0}`",
              Printable(text));
}

}  // namespace

Status CheckNewPinName(const std::string& name) {
  const Result<format::VersionName> of_table = format::VersionName::Parse("t@" + name);
  // A date such as 20270105 is a likelier name than a number.
  constexpr uint64_t kLeastDate = 10'000'000;
  const bool is_version =
      of_table.ok() && of_table->tag.empty() && (of_table->root || of_table->number < kLeastDate);
  if (name.find('@') == std::string::npos && !is_version && name != kAtStart) return {};
  return Fail(Code::kInvalid, Reason::kNameConflict,
              "'{}' can't name a pin, since --at would read it as a version's number, time or "
              "token; start the name with a letter, and leave out '@'",
              Printable(name));
}

std::optional<format::VersionName> NamedVersions::For(const std::string& table) const {
  if (const auto own = by_table.find(table); own != by_table.end()) return own->second;
  std::optional<format::VersionName> name = for_others;
  if (name) name->table = table;
  return name;
}

Result<NamedVersions> ParseNamedVersions(std::span<const std::string> names,
                                         std::span<const mirror::PinInfo> pins, const User& user) {
  NamedVersions named{.user = user};
  for (const std::string& text : names) {
    if (text == kAtStart && std::ranges::count(pins, text, &mirror::PinInfo::name) == 0) {
      named.others_at_start = true;
      continue;
    }
    LACUNA_ASSIGN(const format::VersionName name, ParseNameOrPin(text, pins));
    if (name.table.empty() && !named.for_others) named.for_others = name;
    const format::VersionName& first = name.table.empty()
                                           ? *named.for_others
                                           : named.by_table.emplace(name.table, name).first->second;
    if (first != name) {
      return BadRequest(
          "both {} and {} are named, but a table can be given one version; to read two, write AT "
          "(VERSION => ...) in the SQL",
          Printable(first.ToString()), Printable(name.ToString()));
    }
  }
  if (named.others_at_start && named.for_others) {
    return BadRequest("both {} and {} are named for all tables; give one of them",
                      Printable(named.for_others->ToString()), kAtStart);
  }
  return named;
}

}  // namespace lacuna::host
