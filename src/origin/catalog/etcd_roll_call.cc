#include "origin/catalog/etcd_roll_call.h"

#include "net/transport/race.h"

namespace lacuna::origin::etcd {
namespace {

constexpr Duration kTimeout = std::chrono::seconds(2);

net::Task<Result<Sighting>> Sight(EtcdLink& link, net::CallOptions options) {
  if (!link.process()) LACUNA_CO_TRY(co_await link.Ask(ProcessCall(), options));
  LACUNA_CO_TRY(CheckVersion(link.version()));
  LACUNA_CO_ASSIGN(const Reply status, co_await link.Ask(StatusCall(), options));
  // A status gives its revision from before its place in the log, so it may lack a write.
  LACUNA_CO_ASSIGN(const Reply applied, co_await link.Ask(RevisionCall(), options));
  LACUNA_CO_ASSIGN(Reply list, co_await link.Ask(MembersCall(), options));
  co_return Sighting{.member = status.member,
                     .process = link.process().value_or(""),
                     .reign = applied.reign,
                     .fellows = std::move(list.members),
                     .revision = applied.revision,
                     .applying = status.applied < status.committed};
}

}  // namespace

RollCall::RollCall(std::shared_ptr<net::TlsContext> tls, const std::vector<net::Address>& members)
    : tls_(std::move(tls)) {
  for (const net::Address& address : members) members_.push_back({.address = address});
}

std::vector<Sighting> RollCall::Take(const Enough& enough, const std::stop_token& stop) {
  std::vector<Sighting> sightings;
  const auto visit = [&](Member* member, std::stop_token over) -> net::Task<bool> {
    if (!member->link) member->link = std::make_unique<EtcdLink>(tls_, member->address);
    const net::CallOptions options{.stop = std::move(over)};
    Result<Sighting> sighting = co_await Sight(*member->link, options);
    if (sighting) {
      sightings.push_back(*std::move(sighting));
    } else {
      member->link.reset();
    }
    co_return enough(sightings);
  };
  const auto visit_all = [&]() -> net::Task<> {
    std::vector<net::Race::Voter> voters;
    voters.reserve(members_.size());
    for (Member& member : members_) {
      voters.push_back({.expected = false, .ask = std::bind_front(visit, &member)});
    }
    net::Race race(co_await boost::asio::this_coro::executor, After(kTimeout), stop);
    co_await race.Gather(std::move(voters), {});
  };
  std::ignore = net::RunHere(visit_all());
  return sightings;
}

Result<Reply> RollCall::Ask(const Sighting& sighting, Call call, const std::stop_token& stop) {
  for (const Member& member : members_) {
    if (!member.link || member.link->process() != sighting.process) continue;
    const net::CallOptions options{.deadline = After(kTimeout), .stop = stop};
    return net::RunHere(member.link->Ask(std::move(call), options));
  }
  return Fail(Code::kUnavailable, Reason::kEtcdError, "the link to that member of etcd has ended");
}

}  // namespace lacuna::origin::etcd
