#include "origin/rendezvous/relay.h"

#include <utility>

#include "net/wire.h"

namespace lacuna::origin {
namespace {

constexpr Duration kForwardTimeout = std::chrono::milliseconds(500);
constexpr uint32_t kForwardingMax = 64;  // Each is a connection to the common origin.

}  // namespace

net::Task<net::Introduction> Relay::Introduce(std::string table, net::Announcement announcement) {
  ++announcements_;
  net::Introduction own = rendezvous_.Announce(table, announcement, Clock::now());
  if (peers_.lone() || !Rendezvous::NeedsCommon(own) || forwarding_ >= kForwardingMax) {
    co_return own;
  }
  // Pings take a while to show that an origin is lost, so a failure passes on to the next as well.
  for (const std::string& address : OriginsAhead(table)) {
    ++forwarded_;
    ++forwarding_;
    const Peers::Question question{address, net::PathOf(net::Call::kRendezvous, table),
                                   net::EncodeAnnouncement(announcement)};
    const Result<std::string> reply = co_await peers_.Call(question, kForwardTimeout);
    --forwarding_;
    if (!reply.ok()) continue;
    Result<net::Introduction> common = net::DecodeIntroduction(*reply);
    if (common.ok()) co_return Rendezvous::Mix(own, *std::move(common));
  }
  co_return Rendezvous::Mix(own, IntroduceInCommon(table, announcement));
}

net::Introduction Relay::IntroduceInCommon(const std::string& table,
                                           const net::Announcement& announcement) {
  return rendezvous_.AnnounceInCommon(table, announcement, Clock::now());
}

std::vector<std::string> Relay::OriginsAhead(const std::string& table) const {
  std::vector<std::string> ahead;
  const auto placement = peers_.placement();
  for (const size_t member : placement->Rank(Sha256(table))) {
    const std::string& address = placement->members()[member].address;
    if (address == peers_.self()) break;
    if (peers_.IsUp(address)) ahead.push_back(address);
  }
  return ahead;
}

}  // namespace lacuna::origin
