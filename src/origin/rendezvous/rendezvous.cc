#include "origin/rendezvous/rendezvous.h"

#include <algorithm>

namespace lacuna::origin {
namespace {

// This bounds what the common origin hears of a herd, however large.
constexpr uint32_t kCommonRanks = 32;

}  // namespace

net::Introduction Rendezvous::Announce(const std::string& table,
                                       const net::Announcement& announcement, Deadline now) {
  const MutexLock lock(mutex_);
  return own_.Announce(table, announcement, now);
}

bool Rendezvous::NeedsCommon(const net::Introduction& own) { return own.rank < kCommonRanks; }

net::Introduction Rendezvous::AnnounceInCommon(const std::string& table,
                                               const net::Announcement& announcement,
                                               Deadline now) {
  const MutexLock lock(mutex_);
  return common_.Announce(table, announcement, now);
}

// The common origin has heard of the same hosts and more, unless it is new to the job.
net::Introduction Rendezvous::Mix(const net::Introduction& own, net::Introduction common) {
  common.rank = own.rank;
  for (const net::Contact& contact : own.contacts) {
    if (common.contacts.size() >= own.contacts.size()) break;
    if (std::ranges::count(common.contacts, contact) == 0) common.contacts.push_back(contact);
  }
  return common;
}

}  // namespace lacuna::origin
