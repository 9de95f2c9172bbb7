// Which origins there are: the seeds, and the membership last heard from any of them.
#pragma once

#include <memory>
#include <vector>

#include "base/mutex.h"
#include "net/tier/origins.h"
#include "net/tier/roster.h"

namespace lacuna::net {

// Thread-safe. The membership is fetched when first needed, and again only when a head reply
// shows that it has changed, or a call has failed in a way that a change would explain.
class Directory {
 public:
  explicit Directory(Origins& origins) : origins_(origins) {}

  Result<std::shared_ptr<const Roster>> Current(const Limit& limit);
  // Asks now, and adopts the answer.
  Result<Membership> Fetch(const Limit& limit);
  void NoteRevision(uint64_t revision);
  void MarkStale();

  // Every origin known, for a question that any can answer: connected ones first, suspects last.
  std::vector<Address> AnyOrder() const;
  // The members in the rank order of `key`, but connected ones first and those that are down last.
  std::vector<Address> RankOrder(const Roster& roster, const Digest& key) const;

 private:
  Status Adopt(const Address& from, Membership membership);

  Origins& origins_;
  mutable Mutex mutex_;
  std::shared_ptr<const Roster> roster_ LACUNA_GUARDED_BY(mutex_);
  bool stale_ LACUNA_GUARDED_BY(mutex_) = false;
};

}  // namespace lacuna::net
