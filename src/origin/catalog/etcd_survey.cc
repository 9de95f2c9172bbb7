#include "origin/catalog/etcd_survey.h"

#include <spdlog/spdlog.h>

#include <algorithm>
#include <functional>

#include "net/transport/race.h"

namespace lacuna::origin::etcd {
namespace {

constexpr Duration kTimeout = std::chrono::seconds(5);
constexpr Duration kRollCallTimeout = std::chrono::seconds(2);
// Origins that disagree on who is slow must not keep etcd electing.
constexpr Duration kHandoverInterval = std::chrono::seconds(15);

}  // namespace

Survey::Survey(std::shared_ptr<net::TlsContext> tls, const std::vector<net::Address>& members)
    : tls_(std::move(tls)) {
  for (const net::Address& address : members) members_.push_back({.address = address});
}

CatalogStore::Condition Survey::Take(const std::stop_token& stop) {
  Punctuality::Round round;
  std::vector<net::Task<>> visits;
  visits.reserve(members_.size());
  for (Member& member : members_) visits.push_back(Visit(member, stop, round));
  if (!net::RunHere(net::All(std::move(visits))).ok()) return {};
  punctuality_.Note(round);
  CatalogStore::Condition condition{.revision = RevisionOfAll()};
  for (const Member& member : members_) {
    condition.members.push_back(StatusOf(member));
    if (!member.link) continue;
    condition.full = condition.full || member.status.full;
    const std::string process = member.link->process().value_or("");
    if (!process.empty()) condition.processes.push_back(process);
  }
  return condition;
}

// A link ends with its process, so a kept one that fails at once may only mean a restart.
net::Task<> Survey::Visit(Member& member, std::stop_token stop, Punctuality::Round& round) {
  const bool was_linked = member.link != nullptr;
  co_await Ask(member, stop, round);
  if (was_linked && !round.contains(member.address.ToString())) co_await Ask(member, stop, round);
}

net::Task<> Survey::Ask(Member& member, std::stop_token stop, Punctuality::Round& round) {
  if (!member.link) member.link = std::make_unique<EtcdLink>(tls_, member.address);
  const Deadline began = Clock::now();
  net::CallOptions options{.deadline = began + kTimeout, .stop = std::move(stop)};
  Result<Reply> reply = Reply();
  if (!member.link->process()) reply = co_await member.link->Ask(ProcessCall(), options);
  if (reply) reply = co_await member.link->Ask(StatusCall(), options);
  const Duration took = Clock::now() - began;
  if (reply || took >= kTimeout) round[member.address.ToString()] = took;
  if (!reply) member.link.reset();
  if (!reply || reply->applied != member.status.applied) member.fellows.clear();
  member.status = reply ? *std::move(reply) : Reply();
  if (!member.link || !member.fellows.empty()) co_return;
  options.deadline = After(kTimeout);
  Result<Reply> list = co_await member.link->Ask(MembersCall(), options);
  if (list) member.fellows = std::move(list->members);
}

// The settings need not name every member.
std::optional<int64_t> Survey::RevisionOfAll() const {
  std::set<std::string> heard;
  std::set<std::string> known;
  int64_t revision = 0;
  for (const Member& member : members_) {
    if (!member.link) continue;
    if (member.fellows.empty() || member.status.revision == 0 ||
        member.link->process().value_or("").empty() || !CheckVersion(member.link->version())) {
      return std::nullopt;
    }
    heard.insert(member.status.member);
    known.insert(member.fellows.begin(), member.fellows.end());
    revision = std::max(revision, member.status.revision);
  }
  if (heard.empty() || heard != known) return std::nullopt;
  return revision;
}

net::CatalogMemberStatus Survey::StatusOf(const Member& member) const {
  const std::string address = member.address.ToString();
  if (!member.link) return {address, "down"};
  const std::string& version = member.link->version();
  const char* state = IsSlow(member.address) ? "slow" : "ok";
  return {address, CheckVersion(version) ? state : "refused", version, member.status.leads};
}

std::optional<size_t> Survey::Relief() const {
  const auto is_slow = [this](const Member& member) { return IsSlow(member.address); };
  const auto relief = std::ranges::find_if(members_, [this](const Member& member) {
    return StatusOf(member).state == "ok" && punctuality_.IsPrompt(member.address.ToString());
  });
  if (relief == members_.end() || std::ranges::none_of(members_, is_slow)) return std::nullopt;
  return relief - members_.begin();
}

void Survey::RelieveLeader(size_t relief, const std::stop_token& stop) {
  const Member& next = members_.at(relief);
  for (const Member& member : members_) {
    if (!member.status.leads || !IsSlow(member.address) || Clock::now() < next_handover_) continue;
    spdlog::warn("etcd's leader {} keeps stalling, so it is asked to hand over to {}",
                 member.address.ToString(), next.address.ToString());
    const net::CallOptions options{.deadline = After(kTimeout), .stop = stop};
    std::ignore = net::RunHere(member.link->Ask(HandoverCall(next.status.member), options));
    next_handover_ = After(kHandoverInterval);
  }
}

bool MostStillRun(const std::shared_ptr<net::TlsContext>& tls,
                  const std::vector<net::Address>& members,
                  const std::vector<std::string>& processes, const std::stop_token& stop) {
  size_t running = 0;
  const auto enough = [&] { return 2 * running > members.size(); };
  const auto visit = [&](net::Address member, std::stop_token over) -> net::Task<bool> {
    EtcdLink link(tls, std::move(member));
    const net::CallOptions options{.stop = std::move(over)};
    Result<Reply> reply = co_await link.Ask(ProcessCall(), options);
    if (reply) reply = co_await link.Ask(StatusCall(), options);
    if (reply && CheckVersion(link.version()) &&
        std::ranges::count(processes, link.process().value_or("")) > 0) {
      ++running;
    }
    co_return enough();
  };
  const auto visit_all = [&]() -> net::Task<> {
    std::vector<net::Race::Voter> voters;
    voters.reserve(members.size());
    for (const net::Address& member : members) {
      voters.push_back({.expected = false, .ask = std::bind_front(visit, member)});
    }
    net::Race race(co_await boost::asio::this_coro::executor, After(kRollCallTimeout), stop);
    co_await race.Gather(std::move(voters), {});
  };
  return net::RunHere(visit_all()).ok() && enough();
}

}  // namespace lacuna::origin::etcd
