// A host's last queries, as its summary tells of them. It keeps no SQL.
#pragma once

#include <cstdint>
#include <deque>
#include <functional>
#include <span>
#include <string>
#include <vector>

#include "base/mutex.h"
#include "base/result.h"
#include "format/token.h"
#include "net/summary_wire.h"

namespace lacuna::host {

// Thread-safe.
class RecentQueries {
 public:
  static constexpr size_t kQueriesMax = 1'000;

  struct Ended {
    Duration wait{};   // Until its last row, less the time that its client took to read.
    Duration delay{};  // The part of that which the engine did not take.
    std::span<const format::Token> latest;  // What it read as the latest.
  };

  explicit RecentQueries(std::function<Deadline()> now = Clock::now) : now_(std::move(now)) {}

  // Only answers and refusals count.
  void Note(const Status& outcome, const Ended& query);
  // With only the fields that are about queries and versions.
  net::HostSummary Summarize() const;

 private:
  struct Sample {
    Deadline ended;
    uint32_t wait_ms = 0;
    uint32_t delay_ms = 0;
    std::optional<Reason> refusal;
    bool stale = false;
  };
  struct Read {
    net::VersionRead version;
    Deadline first_began;
    Deadline last_ended;
  };

  void NoteReadLocked(const format::Token& token, Deadline began, const Sample& sample)
      LACUNA_REQUIRES(mutex_);

  const std::function<Deadline()> now_;
  mutable Mutex mutex_;
  std::deque<Sample> samples_ LACUNA_GUARDED_BY(mutex_);
  std::vector<Read> reads_ LACUNA_GUARDED_BY(mutex_);  // Oldest first.
};

}  // namespace lacuna::host
