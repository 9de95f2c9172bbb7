#include "origin/rendezvous/relay.h"

#include "net/wire.h"

namespace lacuna::origin {

net::Task<Result<std::string>> Relay::Forward(std::string table, net::Announcement announcement) {
  const auto placement = peers_.placement();
  for (const size_t member : placement->Rank(Sha256(table))) {
    const std::string& address = placement->members()[member].address;
    if (peers_.lone() || address == peers_.self()) break;
    if (!peers_.IsUp(address)) continue;
    ++forwarded_;
    const Peers::Question question{address, net::PathOf(net::Call::kRendezvous, table),
                                   net::EncodeAnnouncement(announcement)};
    Result<std::string> reply = co_await peers_.Call(question);
    if (reply.ok() || reply.error().code == Code::kInvalid) co_return reply;
  }
  co_return AnswerHere(table, announcement);
}

Result<std::string> Relay::AnswerHere(const std::string& table,
                                      const net::Announcement& announcement) {
  LACUNA_ASSIGN(const auto introduction, rendezvous_.Announce(table, announcement, Clock::now()));
  return net::EncodeIntroduction(introduction);
}

}  // namespace lacuna::origin
