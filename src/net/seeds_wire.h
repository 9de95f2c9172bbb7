// How an origin learns which tier a client means.
#pragma once

#include <ranges>
#include <string>
#include <string_view>
#include <vector>

namespace lacuna::net {

// The origins that the client is configured with, between commas. It is sent with each request that
// any origin may answer.
inline constexpr std::string_view kSeedsHeader = "Lacuna-Origins";
// Sent with those requests too: addresses between commas, all of which the origin must know.
inline constexpr std::string_view kTierHeader = "Lacuna-Tier";
// In a request for the membership, it asks for itself in the reply. There it has the origin's own
// address, and then every address that was ever in its tier. A lone origin that only knows that it
// listens on every address names its ledger instead.
inline constexpr std::string_view kKnownHeader = "Lacuna-Known";
inline constexpr std::string_view kLedgerPrefix = "ledger/";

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
