#include "origin/catalog/etcd_survey.h"

#include <spdlog/spdlog.h>

#include <algorithm>

namespace lacuna::origin::etcd {
namespace {

constexpr Duration kTimeout = std::chrono::seconds(5);
// Origins that disagree on who is slow must not keep etcd electing.
constexpr Duration kHandoverInterval = std::chrono::seconds(15);
// A compaction fails any read of several pages that is under way, so they must not come too often.
constexpr double kHistoryBytesMax = 32 << 20;
constexpr double kHistoryShareMax = 0.125;  // Of the quota.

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
  CatalogStore::Condition condition;
  for (const Member& member : members_) {
    condition.members.push_back(StatusOf(member));
    if (!member.link) continue;
    condition.full = condition.full || member.status.full;
    if (const double quota_bytes = member.link->quota_bytes(); quota_bytes > 0) {
      condition.fill =
          std::max(condition.fill, static_cast<double>(member.status.size_bytes) / quota_bytes);
    }
    const std::string process = member.link->process().value_or("");
    if (!process.empty()) condition.processes[process] = member.status.revision;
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

Reign Survey::reign() const {
  const Member* furthest = nullptr;
  for (const Member& member : members_) {
    if (member.status.leader.empty() || member.fellows.empty()) continue;
    if (furthest == nullptr || member.status.applied > furthest->status.applied) furthest = &member;
  }
  if (furthest == nullptr) return {};
  return {furthest->status.reign, furthest->status.leader, furthest->fellows.size()};
}

net::CatalogMemberStatus Survey::StatusOf(const Member& member) const {
  const std::string address = member.address.ToString();
  if (!member.link) return {address, "down"};
  const std::string& version = member.link->version();
  const char* state = IsSlow(member.address) ? "slow" : "ok";
  return {address, CheckVersion(version) ? state : "refused", version, member.status.leads()};
}

std::optional<size_t> Survey::Relief() const {
  const auto is_slow = [this](const Member& member) { return IsSlow(member.address); };
  const auto relief = std::ranges::find_if(members_, [this](const Member& member) {
    return StatusOf(member).state == "ok" && punctuality_.IsPrompt(member.address.ToString());
  });
  if (relief == members_.end() || std::ranges::none_of(members_, is_slow)) return std::nullopt;
  if (!punctuality_.MostAreSteady()) return std::nullopt;
  return relief - members_.begin();
}

std::optional<size_t> Survey::Nearer(const net::Address& member) const {
  const std::optional<std::string> nearer = punctuality_.Nearer(member.ToString());
  for (size_t i = 0; i < members_.size(); ++i) {
    const net::CatalogMemberStatus status = StatusOf(members_[i]);
    if (status.address == nearer && status.state == "ok" && !members_[i].status.leader.empty())
      return i;
  }
  return std::nullopt;
}

// Every origin does this. The first that finds it due spares the others, who see the size fall.
void Survey::Compact(const std::stop_token& stop) {
  const Member& member = *std::ranges::max_element(members_, {}, [](const Member& each) {
    return std::pair(each.status.leads(), !each.status.leader.empty());
  });
  const Reply& status = member.status;
  if (!member.link || status.leader.empty()) return;
  least_used_bytes_ = std::min(least_used_bytes_, status.used_bytes);
  const double share_bytes = kHistoryShareMax * member.link->quota_bytes();
  const double due_bytes =
      share_bytes > 0 ? std::min(share_bytes, kHistoryBytesMax) : kHistoryBytesMax;
  const int64_t revision = status.revision - CatalogStore::kChangesMax;
  if (static_cast<double>(status.used_bytes - least_used_bytes_) < due_bytes || revision <= 0)
    return;
  const net::CallOptions options{.deadline = After(kTimeout), .stop = stop};
  if (net::RunHere(member.link->Ask(CompactionCall(revision), options))) {
    least_used_bytes_ = status.used_bytes;
  }
}

void Survey::RelieveLeader(size_t relief, const std::stop_token& stop) {
  const Member& next = members_.at(relief);
  for (const Member& member : members_) {
    if (!member.status.leads() || !IsSlow(member.address) || Clock::now() < next_handover_)
      continue;
    spdlog::warn("etcd's leader {} keeps stalling, so it is asked to hand over to {}",
                 member.address.ToString(), next.address.ToString());
    const net::CallOptions options{.deadline = After(kTimeout), .stop = stop};
    std::ignore = net::RunHere(member.link->Ask(HandoverCall(next.status.member), options));
    next_handover_ = After(kHandoverInterval);
  }
}

}  // namespace lacuna::origin::etcd
