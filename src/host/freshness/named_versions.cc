#include "host/freshness/named_versions.h"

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

}  // namespace

std::optional<format::VersionName> NamedVersions::For(const std::string& table) const {
  if (const auto own = by_table.find(table); own != by_table.end()) return own->second;
  std::optional<format::VersionName> name = for_others;
  if (name) name->table = table;
  return name;
}

Result<NamedVersions> ParseNamedVersions(std::span<const std::string> names) {
  NamedVersions named;
  for (const std::string& text : names) {
    LACUNA_ASSIGN(const format::VersionName name, ParseName(text));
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
  return named;
}

}  // namespace lacuna::host
