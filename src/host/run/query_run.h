// One query, from its request to its release, run again if newer versions get in its way.
#pragma once

#include <cstdint>
#include <functional>
#include <string>
#include <utility>
#include <vector>

#include "base/clock.h"
#include "base/result.h"
#include "host/freshness/versions.h"
#include "host/run/activity.h"
#include "host/run/guessing_source.h"
#include "host/run/queries.h"
#include "host/run/query_source.h"
#include "host/run/session.h"
#include "query/engine.h"

namespace lacuna::host {

// What all of a query's attempts share.
struct Run {
  std::string_view call;  // as in "fetch"
  const Parts& parts;
  const QuerySpec& spec;
  const Asker& asker;
  bool will_pin = false;
};

// One run, on one set of versions.
class Attempt {
 public:
  Attempt(const Run& run, Activity& activity, Hindsight& hindsight, int number);

  // The last two are needed only for Mode::kRun.
  Result<query::Outcome> Execute(query::Mode mode, const AnswerFormat& format = {},
                                 const AnswerPath* answer = nullptr);
  // Makes what was used durable, then releases the latest versions. Returns their sequence
  // numbers. No byte of an answer may leave before it succeeds.
  Result<Json> Release();
  Json Stats(uint64_t rows) const;

  Versions& versions() { return versions_; }
  Activity& activity() { return activity_; }
  QuerySource& source() { return source_; }

 private:
  const Run& run_;
  Activity& activity_;
  const int number_;
  Versions versions_;
  QuerySource source_;
  GuessingSource guessing_;
};

using AttemptTask = std::function<Result<Json>(Attempt&)>;

// Lists and counts one query, and calls `task` until it succeeds, fails for good, or has been
// overtaken too often. Whatever keeps the host from having or keeping bytes comes back as a
// refusal.
Result<Json> RunAttempts(const Run& run, const AttemptTask& task);

}  // namespace lacuna::host
