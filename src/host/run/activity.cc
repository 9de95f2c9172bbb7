#include "host/run/activity.h"

#include <utility>

namespace lacuna::host {
namespace {

constexpr size_t kSqlBytesKept = 2000;

}  // namespace

Json QueryRecord::TimeSplit() const {
  const auto seconds = [this](Phase phase) {
    return Seconds(time.spent[static_cast<size_t>(phase)]);
  };
  const double by_peers = fetched.bytes_from_peers >= fetched.bytes_arrived
                              ? (fetched.bytes_from_peers > 0 ? 1 : 0)
                              : static_cast<double>(fetched.bytes_from_peers) /
                                    static_cast<double>(fetched.bytes_arrived);
  Json split = Json::object();
  for (size_t i = kPhaseCount; i-- > 0;) {
    const auto phase = static_cast<Phase>(i);
    if (phase == Phase::kFetch) {
      split["origins"] = seconds(phase) * (1 - by_peers);
      split["peers"] = seconds(phase) * by_peers;
    } else {
      split[NameOf(phase)] = seconds(phase);
    }
  }
  return split;
}

Activity::Activity(std::string_view call, std::string_view sql, User user)
    : call_(call), sql_(sql.substr(0, kSqlBytesKept)), user_(user) {}

void Activity::Cancel(Error why) {
  {
    const MutexLock lock(mutex_);
    if (!why_cancelled_) why_cancelled_ = std::move(why);
  }
  stop_.request_stop();
}

std::optional<Error> Activity::why_cancelled() const {
  const MutexLock lock(mutex_);
  return why_cancelled_;
}

QueryRecord Activity::Record() const {
  return {id,         user_, call_, sql_, started_unix_us_, timeline.Read(), fills.totals(),
          bytes_sent, worker};
}

}  // namespace lacuna::host
