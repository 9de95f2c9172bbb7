// Questions to the origins that a host has to do without when it is offline, such as whether a name
// that it knows still means the same. Such a host must not wait long for each.
#pragma once

#include <atomic>
#include <cstdint>
#include <functional>
#include <memory>
#include <optional>
#include <stop_token>

#include "base/clock.h"
#include "base/executor.h"
#include "base/mutex.h"
#include "base/result.h"
#include "net/tier.h"

namespace lacuna::host {

// How long one query may wait for origins to name its versions, for all its tables together.
inline constexpr Duration kConfirmTimeout = std::chrono::seconds(5);

// Thread-safe. `tier` must outlive it.
class BriefAsks {
 public:
  enum class Stake : uint8_t {
    // The answer can't change which version is read. It waits a second at most, and less if the
    // origins have just been silent.
    kDetail,
    // It can, so it waits as long as a head check. After that much silence it is hasty, but only
    // until a question that it keeps asking in the background has been answered. If a query gives
    // up sooner, the silence of that question counts.
    kVersion,
  };

  explicit BriefAsks(net::Tier& tier) : tier_(tier) {}

  // Calls `ask` with a limit under which each origin is tried once. Silence is kUnavailable.
  template <typename Question>
  auto Ask(const std::stop_token& stop, const Question& ask, Stake stake = Stake::kDetail) {
    std::optional<decltype(ask(net::Limit()))> reply;
    const Status status = Run(
        stop, [&](const net::Limit& limit) { return reply.emplace(ask(limit)).status(); }, stake);
    if (!status.ok()) reply.emplace(status.error());
    return *std::move(reply);
  }

  // An origin has answered some other question.
  void NoteAnswer();
  // Whether they have been silent for so long that nothing waits for them.
  bool offline() const { return Clock::now() >= offline_from_.load(); }
  // Whether the last question, of late, has gone unanswered.
  bool in_doubt() const { return offline() || Clock::now() < hasty_until_.load(); }

 private:
  Status Run(const std::stop_token& stop, const std::function<Status(const net::Limit&)>& ask,
             Stake stake);
  void ListenForOrigins(Deadline offline_from);

  net::Tier& tier_;
  std::atomic<Deadline> hasty_until_ = Deadline::min();
  std::atomic<Deadline> offline_from_ = Deadline::max();  // Unless an origin answers first.
  Mutex mutex_;
  std::unique_ptr<BackgroundJob> listening_ LACUNA_GUARDED_BY(mutex_);
};

}  // namespace lacuna::host
