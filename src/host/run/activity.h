// One query as others see it while it runs, and in the log afterwards.
#pragma once

#include <atomic>
#include <cstdint>
#include <optional>
#include <stop_token>
#include <string>
#include <string_view>
#include <vector>

#include "base/mutex.h"
#include "base/result.h"
#include "format/token.h"
#include "host/json.h"
#include "host/reuse/tally.h"
#include "host/run/fill_log.h"
#include "host/run/timeline.h"
#include "host/user.h"

namespace lacuna::host {

struct QueryRecord {
  uint64_t id = 0;
  User user;
  std::string_view call;  // a literal
  std::string sql;        // its start, if it is long
  int64_t started_unix_us = 0;
  Timeline::Reading time;
  FillLog::Totals fetched;
  uint64_t bytes_sent = 0;
  int worker = 0;  // a process id, while it has one

  // Seconds by phase. The wait for chunks is divided between origins and peers as their bytes are.
  Json TimeSplit() const;
};

// Thread-safe.
class Activity {
 public:
  Activity(std::string_view call, std::string_view sql, User user);

  // The first reason stands.
  void Cancel(Error why);
  std::optional<Error> why_cancelled() const;
  std::stop_token stop() const { return stop_.get_token(); }

  const User& user() const { return user_; }
  QueryRecord Record() const;

  std::atomic<uint64_t> id = 0;
  Timeline timeline;
  FillLog fills;
  ReuseTally reused;
  std::atomic<uint64_t> bytes_sent = 0;
  std::atomic<int> worker = 0;
  std::atomic<bool> stalled = false;  // Its client has stopped reading.
  std::vector<format::Token> latest;  // What its last run read as the latest. For its own thread.

 private:
  const std::string_view call_;
  const std::string sql_;
  const User user_;
  const int64_t started_unix_us_ = WallMicros();
  std::stop_source stop_;
  mutable Mutex mutex_;
  std::optional<Error> why_cancelled_ LACUNA_GUARDED_BY(mutex_);
};

}  // namespace lacuna::host
