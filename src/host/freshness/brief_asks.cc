#include "host/freshness/brief_asks.h"

#include <algorithm>

namespace lacuna::host {
namespace {

constexpr Duration kPatience = std::chrono::seconds(1);
constexpr Duration kHastyPatience = std::chrono::milliseconds(100);
// Then it is patient once more, or an origin that is far away would never be heard again.
constexpr Duration kHastyFor = std::chrono::seconds(10);
constexpr Duration kListenPause = std::chrono::seconds(1);

}  // namespace

void BriefAsks::NoteAnswer() {
  hasty_until_ = Deadline::min();
  offline_from_ = Deadline::max();
}

void BriefAsks::ListenForOrigins(Deadline offline_from) {
  const MutexLock lock(mutex_);
  if (offline_from_.load() <= offline_from) return;
  listening_.reset();
  offline_from_ = offline_from;
  listening_ = std::make_unique<BackgroundJob>([this](const std::stop_token& stop) {
    do {
      // It names no table, so that no table's trouble can fail it.
      if (tier_.Heads({}, {.stop = stop, .spare = true}).ok()) NoteAnswer();
    } while (offline_from_.load() != Deadline::max() && SleepFor(Jitter(kListenPause), stop));
  });
}

Status BriefAsks::Run(const std::stop_token& stop,
                      const std::function<Status(const net::Limit&)>& ask, Stake stake) {
  const bool decides = stake == Stake::kVersion;
  const Deadline began = Clock::now();
  const bool hasty = began >= offline_from_.load() || (!decides && began < hasty_until_.load());
  const Deadline patience_ends = began + (decides ? kConfirmTimeout : kPatience);
  // Given a deadline, the tier would go on trying origins that refuse connections until then.
  std::stop_source give_up;
  const std::stop_callback cancel(stop, [&give_up] { give_up.request_stop(); });
  const BackgroundJob timer([&](const std::stop_token& answered) {
    while (SleepFor(kHastyPatience, answered)) {
      if (hasty || Clock::now() >= std::min(patience_ends, offline_from_.load())) {
        give_up.request_stop();
        return;
      }
    }
  });
  Status status = ask({.stop = give_up.get_token()});
  if (status.ok()) NoteAnswer();
  if (status.ok() || status.error().code != Code::kCancelled) return status;
  if (stop.stop_requested()) {
    if (decides) ListenForOrigins(After(kConfirmTimeout));
    return status;
  }
  if (!hasty) hasty_until_ = After(kHastyFor);
  if (!hasty && decides) ListenForOrigins(Clock::now());
  return Fail(Code::kUnavailable, Reason::kTimeout, "no origin answered in time");
}

}  // namespace lacuna::host
