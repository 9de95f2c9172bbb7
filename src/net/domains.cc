#include "net/domains.h"

#include <algorithm>
#include <cctype>
#include <format>

namespace lacuna::net {
namespace {

using Level = Domains::Level;

constexpr size_t kLabelBytesMax = 64;

// Empty if the labels do not say.
std::string NameAt(Level level, const Labels& labels) {
  if (level == Level::kSite && !labels.site.empty()) return "site " + labels.site;
  if (level != Level::kRack || labels.rack.empty()) return "";
  return "rack " + labels.rack;
}

}  // namespace

Domains::Domains(std::span<const Member> members) {
  for (const Level level : {Level::kSite, Level::kRack}) {
    std::set<std::string> names;
    for (const Member& member : members) {
      if (!member.retiring) names.insert(NameAt(level, member.labels));
    }
    if (names.size() < 2 || names.contains("")) continue;
    level_ = level;
    names_.assign(names.begin(), names.end());
    break;
  }
  for (const Member& member : members) {
    if (const std::optional<size_t> domain = At(member.labels)) of_[member.address] = *domain;
  }
}

std::string_view Domains::noun() const {
  if (level_ == Level::kNone) return "";
  return level_ == Level::kSite ? "site" : "rack";
}

std::optional<size_t> Domains::Of(const std::string& address) const {
  const auto found = of_.find(address);
  return found == of_.end() ? std::nullopt : std::optional(found->second);
}

std::optional<size_t> Domains::At(const Labels& labels) const {
  const auto found = std::ranges::find(names_, NameAt(level_, labels));
  return found == names_.end() ? std::nullopt : std::optional<size_t>(found - names_.begin());
}

std::string Domains::NameFor(const Labels& labels) const { return NameAt(level_, labels); }

bool Domains::CanPlace(const Labels& labels) const {
  return level_ == Level::kNone || !NameAt(level_, labels).empty();
}

size_t Domains::Spanned(const std::set<std::string>& addresses) const {
  std::set<size_t> spanned;
  for (const std::string& address : addresses) {
    if (const std::optional<size_t> domain = Of(address)) spanned.insert(*domain);
  }
  return spanned.size();
}

bool Domains::SurvivesAnyOne(const std::set<std::string>& addresses) const {
  return level_ == Level::kNone ? !addresses.empty() : Spanned(addresses) >= 2;
}

Result<Labels> ParseLabels(std::string_view text) {
  const size_t slash = text.find('/');
  Labels labels{.site = std::string(text.substr(0, slash))};
  if (slash != std::string_view::npos) labels.rack = text.substr(slash + 1);
  LACUNA_TRY(CheckLabels(labels));
  return labels;
}

Status CheckLabels(const Labels& labels) {
  const auto is_plain = [](unsigned char c) {
    return std::isalnum(c) != 0 || c == '-' || c == '_' || c == '.';
  };
  for (const auto& [key, name] : {std::pair("site", labels.site), std::pair("rack", labels.rack)}) {
    if (name.size() <= kLabelBytesMax && std::ranges::all_of(name, is_plain)) continue;
    return Fail(Code::kInvalid, Reason::kBadSetting,
                "'{:.80}' can't name a {}; use up to {} letters, digits and any of -_.", name, key,
                kLabelBytesMax);
  }
  return {};
}

}  // namespace lacuna::net
