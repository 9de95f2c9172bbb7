#include "origin/rendezvous/rendezvous.h"

#include <algorithm>
#include <utility>

#include "origin/rendezvous/swarm_contacts.h"
#include "origin/rendezvous/swarm_leases.h"

namespace lacuna::origin {
namespace {

// A host that hears nothing asks through another origin too, and reads only one of the replies. A
// second lease would be one that nobody fetches.
constexpr size_t kRecentGrantsMax = 128;
constexpr Duration kGrantRememberedFor = std::chrono::seconds(10);

// A host that was alone has fetched pieces without a lease, and after a restart no lease is known.
// Either way, a piece that a serving host has a source for needs no first copy.
void CountUnleasedCopies(Swarm& swarm, const net::PieceSet& unsourced) {
  for (uint32_t place = 0; place < swarm.pieces.size(); ++place) {
    uint32_t& leases = swarm.pieces[place]->leases;
    if (leases == 0 && !std::ranges::binary_search(unsourced, place)) leases = 1;
  }
}

}  // namespace

Result<net::Introduction> Rendezvous::Announce(const std::string& table,
                                               const net::Announcement& announcement,
                                               Deadline now) {
  if (!announcement.keys.empty() && net::SwarmKey(announcement.keys) != announcement.swarm) {
    return Fail(Code::kInvalid, "bad_message", "the keys are not those of swarm {:016x}",
                announcement.swarm);
  }
  const std::scoped_lock lock(mutex_);
  while (recent_grants_.size() > kRecentGrantsMax ||
         (!recent_grants_.empty() && now - recent_grants_.front().at > kGrantRememberedFor)) {
    recent_grants_.pop_front();
  }
  const auto repeated = std::ranges::find_if(recent_grants_, [&](const Grant& grant) {
    return grant.announcement == announcement && grant.table == table;
  });
  if (repeated != recent_grants_.end()) return repeated->introduction;

  LACUNA_ASSIGN(net::Introduction introduction, IntroduceLocked(table, announcement, now));
  if (!introduction.lease.empty())
    recent_grants_.push_back({table, announcement, introduction, now});
  pieces_leased_ += introduction.lease.size();
  if (announcement.starved) pieces_relieved_ += introduction.lease.size();
  return introduction;
}

Result<net::Introduction> Rendezvous::IntroduceLocked(const std::string& table,
                                                      const net::Announcement& announcement,
                                                      Deadline now) {
  directory_.Trim(now);
  Swarm* swarm = directory_.Find(table, announcement.swarm, now);
  if (swarm == nullptr) {
    if (announcement.keys.empty()) return net::Introduction{.send_keys = true};
    swarm = &directory_.Add(table, announcement.swarm, announcement.keys, now);
  }
  if (!announcement.unsourced.empty() && announcement.unsourced.back() >= swarm->pieces.size()) {
    return Fail(Code::kInvalid, "bad_message", "piece {} is past the {} of swarm {:016x}",
                announcement.unsourced.back(), swarm->pieces.size(), announcement.swarm);
  }

  ContactChoice choice = ChooseContacts(*swarm, announcement, directory_.random());
  if (announcement.address.port != 0 && swarm->FindMember(announcement.host) == nullptr) {
    directory_.Enrol(*swarm, {.contact = {announcement.host, announcement.address},
                              .site = announcement.site,
                              .neighbours = static_cast<uint32_t>(choice.contacts.size())});
  }
  if (announcement.address.port != 0) CountUnleasedCopies(*swarm, announcement.unsourced);
  Lease lease = GrantLease(*swarm, announcement, choice.covered, now);
  return net::Introduction{
      .contacts = std::move(choice.contacts), .lease = std::move(lease.pieces), .more = lease.more};
}

}  // namespace lacuna::origin
