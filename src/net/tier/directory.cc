#include "net/tier/directory.h"

#include <algorithm>
#include <random>

#include "net/tier/ask.h"
#include "net/transport/socket.h"

namespace lacuna::net {

Result<std::shared_ptr<const Roster>> Directory::Current(const Limit& limit) {
  MutexLock lock(mutex_);
  if (roster_ && !std::exchange(stale_, false)) return roster_;
  // An old roster is better than a long wait for a new one.
  constexpr auto kRefreshWaitMax = std::chrono::seconds(1);
  const Deadline deadline = roster_ ? Sooner(limit.deadline, kRefreshWaitMax) : limit.deadline;
  lock.unlock();
  const Result<Membership> fetched = Fetch({deadline, limit.stop});
  lock.lock();
  if (!roster_) return fetched.error();
  return roster_;
}

Result<Membership> Directory::Fetch(const Limit& limit) {
  Membership membership;
  const auto accept = [&](const Address& from, std::string_view body) -> Status {
    LACUNA_ASSIGN(membership, Decode<Membership>(body));
    return Adopt(from, membership);
  };
  LACUNA_TRY(RunHere(AskAny(origins_, AnyOrder(), {RequestFor(Call::kMembership), accept}, limit)));
  return membership;
}

Status Directory::Adopt(const Address& from, Membership membership) {
  if (membership.lone) membership.members = {{.address = from.ToString()}};
  if (membership.members.empty()) return BadReply("lists no origins");
  Roster roster{membership.revision, Placement(std::move(membership.members)), {}};
  for (const Member& member : roster.placement.members()) {
    LACUNA_ASSIGN(Address address, Address::Parse(member.address));
    roster.addresses.push_back(std::move(address));
  }
  const MutexLock lock(mutex_);
  roster_ = std::make_shared<const Roster>(std::move(roster));
  return {};
}

void Directory::NoteRevision(uint64_t revision) {
  const MutexLock lock(mutex_);
  if (roster_ && roster_->revision != revision) stale_ = true;
}

void Directory::MarkStale() {
  const MutexLock lock(mutex_);
  stale_ = true;
}

std::vector<Address> Directory::AnyOrder() const {
  std::vector<Address> order = origins_.options().seeds;
  {
    const MutexLock lock(mutex_);
    if (roster_) order.insert(order.end(), roster_->addresses.begin(), roster_->addresses.end());
  }
  std::ranges::sort(order);
  order.erase(std::ranges::unique(order).begin(), order.end());
  if (order.size() < 2) return order;
  std::ranges::shuffle(order, std::minstd_rand(std::random_device()()));
  std::ranges::stable_partition(
      order, [&](const Address& origin) { return origins_.IsConnected(origin); });
  std::ranges::stable_partition(order,
                                [&](const Address& origin) { return !origins_.IsSuspect(origin); });
  return order;
}

std::vector<Address> Directory::RankOrder(const Roster& roster, const Digest& key) const {
  std::vector<Address> order;
  for (const size_t member : roster.placement.Rank(key)) order.push_back(roster.addresses[member]);
  // While every connection is in use, this is the one origin that is known to be alive.
  std::ranges::stable_partition(
      order, [&](const Address& origin) { return origins_.AnsweredLast(origin); });
  std::ranges::stable_partition(
      order, [&](const Address& origin) { return origins_.IsConnected(origin); });
  std::ranges::stable_partition(order,
                                [&](const Address& origin) { return !origins_.IsDown(origin); });
  return order;
}

}  // namespace lacuna::net
