// The daemon's side of one job: it answers a worker's calls until the worker is done or lost.
#pragma once

#include <cstdint>
#include <functional>
#include <set>
#include <span>
#include <string_view>

#include "base/result.h"
#include "host/json.h"
#include "host/parts.h"
#include "host/pool/pool.h"
#include "host/run/activity.h"
#include "host/run/outbox.h"
#include "host/run/query_source.h"
#include "host/worker/protocol.h"
#include "query/engine.h"

namespace lacuna::host {

// For Mode::kRun.
struct AnswerPath {
  // Returns the answer's head, as QueryObserver::BeginAnswer takes it.
  std::function<Result<Json>()> release;
  // These two are for when that was refused as overtaken. They are as in Versions.
  std::function<Result<std::vector<Pinned>>()> find_newer;
  std::function<Status()> move_on;
  // Once, just before the first byte leaves. Until it has succeeded, the query can run again.
  std::function<Status(const Json& head)> begin;
  std::function<Result<Json>(uint64_t rows)> stats;
  Outbox& outbox;
};

struct SessionParts {
  const Parts& parts;
  Activity& activity;
  QuerySource& source;
  std::stop_token futile;              // As Versions::futile().
  std::set<size_t>& definitions_used;  // Gets indexes of the job's, before the release.
  std::set<std::string>& kept_read;    // Likewise the names of kept results.
  const AnswerPath* answer = nullptr;
};

// `inputs` are as Kind::kJob lists them. All the job's fills have ended when it returns, and the
// worker is marked as reusable only if it finished. It trusts nothing that the worker says.
Result<query::Outcome> RunSession(const SessionParts& session, Worker& worker, const Job& job,
                                  std::span<const std::string_view> inputs);

}  // namespace lacuna::host
