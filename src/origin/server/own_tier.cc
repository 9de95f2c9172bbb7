#include "origin/server/own_tier.h"

#include <algorithm>
#include <string>
#include <vector>

#include "net/seeds_wire.h"
#include "origin/catalog/messages.h"

namespace lacuna::origin {
namespace {

// Only a lone origin may go without an address of its own, and all that do have the same.
std::string OwnName(Core& core) {
  const Peers& peers = core.peers();
  const bool is_any = peers.self().starts_with("0.0.0.0:") || peers.self().starts_with("[::]:");
  return is_any ? std::string(net::kLedgerPrefix) + core.ledger().Id() : peers.self();
}

std::vector<std::string> Strangers(Core& core, std::vector<std::string> addresses) {
  const auto& seeds = core.peers().seeds();
  const std::string name = OwnName(core);
  std::erase_if(addresses, [&](const std::string& address) {
    return address == name || seeds.contains(address);
  });
  if (addresses.empty()) return addresses;
  const Roster roster = core.ledger().roster();
  std::erase_if(addresses,
                [&](const std::string& address) { return roster.seats.contains(address); });
  return addresses;
}

Error OtherTier(const std::string& stranger) {
  return Fail(Code::kUnavailable, Reason::kClusterDiffers,
              "it is not in one tier with the client's other origins, such as {:.100}; list only "
              "one tier's addresses in `origins`",
              stranger);
}

}  // namespace

Status CheckMeansThisTier(Core& core, const net::Headers& headers) {
  const auto seeds = net::SplitAddresses(headers.Find(net::kSeedsHeader).value_or(""));
  if (std::ranges::count(seeds, core.peers().self()) > 0) {
    const std::vector<std::string> strangers = Strangers(core, seeds);
    if (2 * strangers.size() > seeds.size()) return OtherTier(strangers.front());
  }
  const std::vector<std::string> strangers =
      Strangers(core, net::SplitAddresses(headers.Find(net::kTierHeader).value_or("")));
  return strangers.empty() ? Status() : OtherTier(strangers.front());
}

std::string KnownAddresses(Core& core) {
  std::vector<std::string> known = {OwnName(core)};
  for (const auto& [address, seat] : core.ledger().roster().seats) known.push_back(address);
  return net::JoinAddresses(known);
}

Status CheckMeansThisSeat(Core& core, const net::Headers& headers) {
  const Peers& peers = core.peers();
  const auto seat = headers.Find(kSeatHeader);
  if (!seat || *seat == peers.self() || peers.lone()) return {};
  return Fail(Code::kUnavailable, Reason::kNoAnswer,
              "that address reaches the origin whose `advertise` is {}; spell it so in `origins`, "
              "and `lacuna cluster forget` the other",
              peers.self());
}

}  // namespace lacuna::origin
