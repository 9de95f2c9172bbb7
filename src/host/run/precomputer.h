// Computes the new partials of queries that recur, once their chunks have been fetched ahead.
#pragma once

#include <cstdint>
#include <deque>
#include <optional>
#include <set>
#include <stop_token>
#include <string>

#include "base/mutex.h"
#include "base/thread_pool.h"
#include "host/parts.h"
#include "host/run/queries.h"

namespace lacuna::host {

// It runs one query at a time, on one thread, and starts each when no other is running. A failure
// only means that the query will do the work itself. Thread-safe, and no call waits.
class Precomputer {
 public:
  Precomputer() = default;
  Precomputer(const Precomputer&) = delete;
  Precomputer& operator=(const Precomputer&) = delete;
  ~Precomputer() { stop_.request_stop(); }

  // It does nothing until then. `parts` must outlive it.
  void Start(const Parts& parts);

  // For a query that has reused something, and so was asked before. It is good for the next few
  // publishes of its tables.
  void NoteRecurring(const QuerySpec& spec, const User& user, std::set<std::string> tables);
  // The host has fetched ahead for a new version of the table.
  void NoteFetched(const std::string& table);
  // For a statement of `lacuna follow`, once its chunks are held.
  void RunOnce(const QuerySpec& spec, const User& user);

 private:
  struct Query {
    QuerySpec spec;
    User user;
    std::set<std::string> tables;
    int runs_left = 0;

    bool IsSame(const Query& other) const;
  };

  void MakeDueLocked(const Query& query) LACUNA_REQUIRES(mutex_);
  std::optional<Query> TakeDue();
  void RunDue(const Parts& parts);

  std::stop_source stop_;
  Mutex mutex_;
  const Parts* parts_ LACUNA_GUARDED_BY(mutex_) = nullptr;
  std::deque<Query> recurring_ LACUNA_GUARDED_BY(mutex_);  // the last asked first
  std::deque<Query> due_ LACUNA_GUARDED_BY(mutex_);
  bool running_ LACUNA_GUARDED_BY(mutex_) = false;
  ThreadPool thread_{1};
};

}  // namespace lacuna::host
