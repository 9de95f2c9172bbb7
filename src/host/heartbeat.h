// All that a host hears from the origins without a query: publishes, revocations, dropped tables
// and changes to the tier itself. It also brings the origins the host's summary.
#pragma once

#include <atomic>
#include <cstddef>
#include <cstdint>
#include <functional>
#include <optional>
#include <stop_token>
#include <thread>
#include <vector>

#include "base/executor.h"
#include "base/result.h"
#include "host/follow/notices.h"
#include "host/freshness/drop_watch.h"
#include "host/known_origins.h"
#include "net/notice_link.h"
#include "net/standby.h"
#include "net/summary_wire.h"

namespace lacuna::host {

// A thread that keeps one request waiting at one member of the tier. It goes on to another, drawn
// at random, when that one fails, falls silent or is isolated. A host that is far from the origins
// also keeps a connection to each of them ready. The arguments must outlive it.
class Heartbeat {
 public:
  Heartbeat(net::Tier& tier, KnownOrigins& known, follow::Notices& notices, DropWatch& drops,
            std::function<net::HostSummary()> summarize);

  // Whether an origin has lately had the chance to tell it of revocations. Thread-safe.
  bool InTouch() const;

 private:
  void Run(const std::stop_token& stop);
  Status LearnMembers(const std::stop_token& stop);
  // Returns when it is time to move on.
  Status StayAt(const net::Address& origin, const std::stop_token& stop);
  // Returns whether the origin says that it is isolated.
  Result<bool> Beat(const net::Address& origin, const std::stop_token& stop);
  // Empty unless one is due.
  std::string TakeSummary();
  Status CatchUp(const net::Address& origin, const net::TierMarks& marks,
                 const std::stop_token& stop);

  net::Tier& tier_;
  KnownOrigins& known_;
  follow::Notices& notices_;
  DropWatch& drops_;
  const std::function<net::HostSummary()> summarize_;
  Deadline summary_due_;
  net::NoticeLink link_;
  std::vector<net::Address> origins_;
  net::TierMarks heard_;
  size_t failures_ = 0;  // Since the last beat that went well.
  size_t silences_ = 0;  // Origins that were given up as silent since the last pulse.
  std::atomic<Deadline> heard_at_ = Clock::now();
  net::Standby standby_;
  std::optional<BackgroundJob> connecting_;
  std::jthread thread_;
};

}  // namespace lacuna::host
