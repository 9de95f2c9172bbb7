#include "host/freshness/brief_asks.h"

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
  offline_ = false;
}

void BriefAsks::ListenForOrigins() {
  const MutexLock lock(mutex_);
  if (offline_) return;
  listening_.reset();
  offline_ = true;
  listening_ = std::make_unique<BackgroundJob>([this](const std::stop_token& stop) {
    do {
      if (tier_.Tables({.stop = stop}).ok()) NoteAnswer();
    } while (offline_ && SleepFor(Jitter(kListenPause), stop));
  });
}

Status BriefAsks::Run(const std::stop_token& stop,
                      const std::function<Status(const net::Limit&)>& ask, Stake stake) {
  const bool decides = stake == Stake::kVersion;
  const bool hasty = offline_ || (!decides && Clock::now() < hasty_until_.load());
  const Duration patience = decides ? kConfirmTimeout : kPatience;
  // Given a deadline, the tier would go on trying origins that refuse connections until then.
  std::stop_source give_up;
  const std::stop_callback cancel(stop, [&give_up] { give_up.request_stop(); });
  const BackgroundJob timer([&](const std::stop_token& answered) {
    if (SleepFor(hasty ? kHastyPatience : patience, answered)) give_up.request_stop();
  });
  Status status = ask({.stop = give_up.get_token()});
  if (status.ok()) NoteAnswer();
  if (status.ok() || status.error().code != Code::kCancelled || stop.stop_requested())
    return status;
  if (!hasty) hasty_until_ = After(kHastyFor);
  if (!hasty && decides) ListenForOrigins();
  return Fail(Code::kUnavailable, Reason::kTimeout, "no origin answered in time");
}

}  // namespace lacuna::host
