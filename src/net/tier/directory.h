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
  explicit Directory(Origins& origins);

  Task<Result<RosterPtr>> Await(Limit limit);
  // The same, but blocks.
  Result<RosterPtr> Current(const Limit& limit);
  // For a call that has failed with `tried`. Gives `failure` back, unless the tier has changed
  // since, or a blob was absent. That may have moved up the ranking while the call walked down it,
  // and an origin that is asked for it first says whether its disk is the cause.
  Task<Result<RosterPtr>> AfterFailure(RosterPtr tried, Error failure, Limit limit);
  // Asks now, and adopts the answer.
  Task<Result<Membership>> Fetch(Limit limit);
  void NoteRevision(uint64_t revision);
  // For uploads, which go by the tier's word on who is well.
  void ExpireAfter(Duration age);

  // Every origin known, for a question that any can answer: one at this site or a connected one
  // first, and suspects last.
  std::vector<Address> AnyOrder() const;
  // The members in the rank order of `key`, but connected ones first and the unwell last.
  std::vector<Address> RankOrder(const Roster& roster, const Digest& key) const;

 private:
  // The roster, or null, and whether it should be fetched.
  std::pair<RosterPtr, bool> Known() const;
  Task<Result<RosterPtr>> Refresh(Limit limit);
  Task<> Consult(Limit limit);
  Status Adopt(const Address& from, Membership membership);

  Origins& origins_;
  mutable Mutex mutex_;
  RosterPtr roster_ LACUNA_GUARDED_BY(mutex_);
  Deadline adopted_ LACUNA_GUARDED_BY(mutex_);
  bool stale_ LACUNA_GUARDED_BY(mutex_) = false;
};

}  // namespace lacuna::net
