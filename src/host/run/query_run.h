// One query, from its request to its release, run again if newer versions get in its way.
#pragma once

#include <cstdint>
#include <functional>
#include <string>
#include <utility>
#include <vector>

#include "base/clock.h"
#include "base/result.h"
#include "host/calls.h"
#include "host/freshness/versions.h"
#include "host/run/fill_log.h"
#include "host/run/guessing_source.h"
#include "host/run/query_source.h"
#include "host/wire/user_data.h"
#include "query/engine.h"

namespace lacuna::host {

// The keys that query, explain and fetch share.
struct QuerySpec {
  std::string sql;
  NamedVersions named;
  std::string time_zone;
  UserData params;  // May be null.
  std::vector<std::pair<std::string, UserData>> tables;
  uint64_t fetch_limit_bytes = 0;
  bool progress = false;
  bool will_pin = false;
};

// Checks the whole request, so take the call's own keys first.
Result<QuerySpec> ReadQuerySpec(const Call& call);

// One run, on one set of versions.
class Attempt {
 public:
  Attempt(const Call& call, const QuerySpec& spec, FillLog& fills, int number,
          Clock::time_point start);

  // `sink` is needed only for Mode::kRun.
  Result<query::Outcome> Execute(query::Mode mode, query::Sink* sink = nullptr);
  // Makes what was used durable, then releases the latest versions. Returns their sequence
  // numbers. No byte of an answer may leave before it succeeds.
  Result<Json> Release();
  Json Stats(uint64_t rows) const;

  Versions& versions() { return versions_; }
  QuerySource& source() { return source_; }

 private:
  Result<query::Outcome> RunEngine(query::Mode mode, query::Sink* sink);

  const Call& call_;
  const QuerySpec& spec_;
  const FillLog& fills_;
  const int number_;
  const Clock::time_point start_;
  Versions versions_;
  QuerySource source_;
  GuessingSource guessing_;
};

// Calls `run` until it succeeds, fails for good, or has been overtaken too often.
Status RunAttempts(const Call& call, const QuerySpec& spec,
                   const std::function<Status(Attempt&)>& run);

}  // namespace lacuna::host
