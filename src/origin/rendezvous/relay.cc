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
  const std::string address = CommonOrigin(table);
  if (address.empty()) co_return Rendezvous::Mix(own, IntroduceInCommon(table, announcement));

  ++forwarded_;
  ++forwarding_;
  const Peers::Question question{address, net::PathOf(net::Call::kRendezvous, table),
                                 net::EncodeAnnouncement(announcement)};
  const Result<std::string> reply = co_await peers_.Call(question, kForwardTimeout);
  --forwarding_;
  if (!reply.ok()) co_return own;
  Result<net::Introduction> common = net::DecodeIntroduction(*reply);
  if (!common.ok()) co_return own;
  co_return Rendezvous::Mix(own, *std::move(common));
}

net::Introduction Relay::IntroduceInCommon(const std::string& table,
                                           const net::Announcement& announcement) {
  return rendezvous_.AnnounceInCommon(table, announcement, Clock::now());
}

std::string Relay::CommonOrigin(const std::string& table) const {
  const auto placement = peers_.placement();
  for (const size_t member : placement->Rank(Sha256(table))) {
    const std::string& address = placement->members()[member].address;
    if (address == peers_.self()) break;
    if (peers_.IsUp(address)) return address;
  }
  return {};
}

}  // namespace lacuna::origin
