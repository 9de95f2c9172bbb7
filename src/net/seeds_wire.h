// How an origin learns which tier a client means.
#pragma once

#include <optional>
#include <ranges>
#include <string>
#include <string_view>
#include <vector>

namespace lacuna::net {

// The origins that the client is configured with, between commas. It is sent with each request that
// any origin may answer.
inline constexpr std::string_view kSeedsHeader = "Lacuna-Origins";
// Sent with those requests too: a TierName, addresses or both, between commas. The origin must know
// all of them, so one of 0.5.0 refuses any TierName. In a reply it has the tier's TierName.
inline constexpr std::string_view kTierHeader = "Lacuna-Tier";
// In a request for the membership, it asks for itself in the reply. There it has the origin's own
// address, and then every address that was ever in its tier. A lone origin that only knows that it
// listens on every address names its ledger instead.
inline constexpr std::string_view kKnownHeader = "Lacuna-Known";
inline constexpr std::string_view kLedgerPrefix = "ledger/";

// How a client names the tier that it has used. Its text is `id/ID/PLACE`.
struct TierName {
  // Drawn at random with the tier's first table: kTierIdDigits of lower-case hex.
  std::string id;
  // A hash of its members' addresses. An empty tier with the same is taken for that tier made anew.
  std::string place;

  // Absent unless `text` is one.
  static std::optional<TierName> Parse(std::string_view text);
  std::string ToString() const { return "id/" + id + "/" + place; }
  bool operator==(const TierName&) const = default;
};

inline constexpr size_t kTierIdDigits = 16;

inline bool IsTierId(std::string_view text) {
  return text.size() == kTierIdDigits &&
         text.find_first_not_of("0123456789abcdef") == std::string_view::npos;
}

inline std::optional<TierName> TierName::Parse(std::string_view text) {
  if (!text.starts_with("id/")) return std::nullopt;
  text.remove_prefix(std::string_view("id/").size());
  const size_t slash = text.find('/');
  if (slash == std::string_view::npos) return std::nullopt;
  TierName name{std::string(text.substr(0, slash)), std::string(text.substr(slash + 1))};
  if (!IsTierId(name.id) || !IsTierId(name.place)) return std::nullopt;
  return name;
}

inline std::string JoinAddresses(const std::vector<std::string>& addresses) {
  std::string list;
  for (const std::string& address : addresses) list += (list.empty() ? "" : ",") + address;
  return list;
}

inline std::vector<std::string> SplitAddresses(std::string_view list) {
  std::vector<std::string> addresses;
  for (const auto address : std::views::split(list, ',')) {
    addresses.emplace_back(address.begin(), address.end());
  }
  return addresses;
}

}  // namespace lacuna::net
