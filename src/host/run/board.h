// The queries that are running on this host, and those that ended last.
#pragma once

#include <atomic>
#include <cstddef>
#include <cstdint>
#include <deque>
#include <map>
#include <optional>
#include <vector>

#include "base/mutex.h"
#include "base/result.h"
#include "host/run/activity.h"

namespace lacuna::host {

// Further queries are refused as host_busy.
inline constexpr size_t kQueriesRunningMax = 256;
// So many queries whose clients have stopped reading don't count as running.
inline constexpr size_t kQueriesStalledMax = 512;
inline constexpr size_t kQueriesLoggedMax = 1000;

struct EndedQuery {
  QueryRecord record;
  Status outcome;
};

// Thread-safe. Each user sees only their own queries, and the owner sees all.
class QueryBoard {
 public:
  // Gives the query its id. Whether or not this succeeds, Leave must follow.
  Status Enter(Activity& activity);
  void Leave(const Activity& activity, Status outcome);

  // The oldest first.
  std::vector<QueryRecord> Running(const User& viewer) const;
  std::vector<EndedQuery> Ended(const User& viewer) const;
  // Fails with kNotFound (no_such_query).
  Status Cancel(uint64_t id, const User& user);

  // The longest that a query has now been waiting for a worker, or for room on the disk.
  Duration longest_wait() const;

  // The memory of all the answers that wait for their clients. Each Outbox adds its own.
  std::atomic<uint64_t>& unsent_bytes() { return unsent_bytes_; }

 private:
  std::atomic<uint64_t> unsent_bytes_ = 0;
  mutable Mutex mutex_;
  uint64_t last_id_ LACUNA_GUARDED_BY(mutex_) = 0;
  std::map<uint64_t, Activity*> running_ LACUNA_GUARDED_BY(mutex_);
  std::deque<EndedQuery> ended_ LACUNA_GUARDED_BY(mutex_);
};

}  // namespace lacuna::host
