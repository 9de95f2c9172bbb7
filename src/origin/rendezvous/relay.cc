#include "origin/rendezvous/relay.h"

#include <set>
#include <utility>

#include "net/wire.h"

namespace lacuna::origin {
namespace {

constexpr Duration kForwardTimeout = std::chrono::milliseconds(500);
constexpr uint32_t kForwardingMax = 64;  // Each is a connection to the common origin.

// A host that has hung up calls again.
net::Task<Status> Send(net::AsyncExchange& exchange, std::string body) {
  net::Response response{.body = std::move(body)};
  static_cast<void>(co_await exchange.Respond(std::move(response)));
  co_return Status();
}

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

net::Task<Status> Relay::Seat(net::AsyncExchange& exchange) {
  const net::Role role = exchange.peer()->role;
  if (role != net::Role::kHost && role != net::Role::kOrigin) {
    co_return Fail(Code::kDenied, Reason::kNoGrant, "only a host may call {}", net::kSitePath);
  }
  LACUNA_CO_ASSIGN(const std::string body, co_await exchange.ReadBody(net::kSiteCallBytesMax));
  LACUNA_CO_ASSIGN(net::SiteCall call, net::DecodeSiteCall(body));
  if (call.self.address.host.empty()) call.self.address.host = exchange.remote_address().host;
  if (HasEveryFile(call.label)) {
    co_return co_await Send(exchange, net::EncodeSeating(Rolls::NoSeating(call)));
  }
  if (role == net::Role::kHost && !peers_.lone()) {
    for (const std::string& address : OriginsAhead(call.label)) {
      // An answer from here would split the site.
      if (forwarding_ >= kForwardingMax) {
        co_return Fail(Code::kUnavailable, Reason::kTimeout, "too many hosts are joining sites");
      }
      ++forwarding_;
      const Peers::Question question{address, std::string(net::kSitePath),
                                     net::EncodeSiteCall(call)};
      Result<std::string> reply = co_await peers_.Call(question, kForwardTimeout);
      --forwarding_;
      if (reply.ok()) co_return co_await Send(exchange, *std::move(reply));
    }
  }
  co_return co_await Send(exchange, net::EncodeSeating(rolls_.Hear(call, Clock::now())));
}

// Hosts that stand beside such origins have no uplink to spare.
bool Relay::HasEveryFile(const std::string& site) const {
  std::set<std::string> sites;
  const auto placement = peers_.placement();
  for (const net::Member& member : placement->members()) sites.insert(member.labels.site);
  return !sites.contains("") && sites.contains(site) && sites.size() <= net::kCopies;
}

std::vector<std::string> Relay::OriginsAhead(const std::string& name) const {
  std::vector<std::string> ahead;
  const auto placement = peers_.placement();
  for (const size_t member : placement->Rank(Sha256(name))) {
    const std::string& address = placement->members()[member].address;
    if (address == peers_.self()) break;
    if (peers_.IsUp(address)) ahead.push_back(address);
  }
  return ahead;
}

}  // namespace lacuna::origin
