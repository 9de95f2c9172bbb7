#include "host/run/board.h"

#include <algorithm>
#include <ranges>
#include <utility>

namespace lacuna::host {
namespace {

constexpr size_t kMessageBytesKept = 500;

}  // namespace

Status QueryBoard::Enter(Activity& activity) {
  const MutexLock lock(mutex_);
  activity.id = ++last_id_;
  size_t stalled = 0;
  for (const Activity* other : std::views::values(running_)) stalled += other->stalled ? 1 : 0;
  if (running_.size() - std::min(stalled, kQueriesStalledMax) >= kQueriesRunningMax) {
    return Fail(Code::kMissing, Reason::kHostBusy,
                "this host is already running {} queries; try again when some have ended",
                kQueriesRunningMax);
  }
  running_[activity.id] = &activity;
  return {};
}

void QueryBoard::Leave(const Activity& activity, Status outcome) {
  if (!outcome.ok()) {
    const Error& error = outcome.error();
    outcome = Error{error.code, error.reason, error.message.substr(0, kMessageBytesKept)};
  }
  EndedQuery ended{activity.Record(), std::move(outcome)};
  const MutexLock lock(mutex_);
  running_.erase(activity.id);
  ended_.push_back(std::move(ended));
  if (ended_.size() > kQueriesLoggedMax) ended_.pop_front();
}

std::vector<QueryRecord> QueryBoard::Running(const User& viewer) const {
  std::vector<QueryRecord> records;
  const MutexLock lock(mutex_);
  for (const Activity* activity : std::views::values(running_)) {
    if (viewer.MaySee(activity->user())) records.push_back(activity->Record());
  }
  return records;
}

std::vector<EndedQuery> QueryBoard::Ended(const User& viewer) const {
  std::vector<EndedQuery> seen;
  const MutexLock lock(mutex_);
  for (const EndedQuery& ended : ended_) {
    if (viewer.MaySee(ended.record.user)) seen.push_back(ended);
  }
  return seen;
}

Status QueryBoard::Cancel(uint64_t id, const User& user) {
  const Error why =
      Fail(Code::kCancelled, Reason::kCancelled, "{} cancelled the query", user.Name());
  const MutexLock lock(mutex_);
  const auto found = running_.find(id);
  if (found == running_.end() || !user.MaySee(found->second->user())) {
    return Fail(Code::kNotFound, Reason::kNoSuchQuery,
                "no query {} {}is running; `lacuna ps` lists those that are", id,
                user.is_owner() ? "" : "of yours ");
  }
  found->second->Cancel(why);
  return {};
}

Duration QueryBoard::longest_wait() const {
  Duration longest{};
  const MutexLock lock(mutex_);
  for (const Activity* activity : std::views::values(running_)) {
    const Timeline::Reading time = activity->timeline.Read();
    if (time.phase == Phase::kQueue || time.phase == Phase::kRoom) {
      longest = std::max(longest, time.in_phase);
    }
  }
  return longest;
}

}  // namespace lacuna::host
