#include "host/run/query_run.h"

#include <spdlog/spdlog.h>

#include <algorithm>
#include <memory>
#include <thread>

#include "base/text.h"
#include "host/metrics.h"
#include "host/spill_account.h"
#include "host/wire/user_data.h"

namespace lacuna::host {
namespace {

// From a query's start. It covers an origin's restart.
constexpr Duration kHolderPatience = std::chrono::seconds(15);
constexpr Duration kHolderPauseFirst = std::chrono::milliseconds(250);
constexpr Duration kHolderPauseMax = std::chrono::seconds(2);
constexpr Duration kProgressInterval = std::chrono::milliseconds(100);

class NoSink final : public query::Sink {
 public:
  Status Begin(ArrowSchema* /*schema*/) override { return {}; }
  Status Write(ArrowArray* /*batch*/) override { return {}; }
};

void ReportProgress(const std::stop_token& stop, const FillLog& fills, Listener& listener) {
  FillLog::Totals reported;
  while (SleepFor(kProgressInterval, stop)) {
    const FillLog::Totals totals = fills.totals();
    if (reported.bytes_arrived == totals.bytes_missing) continue;
    listener.Progress(totals.bytes_arrived, totals.bytes_missing);
    reported = totals;
  }
}

Error AsSeenByClient(Error error) {
  switch (error.code) {
    case Code::kOverloaded:
    case Code::kUnavailable:
    case Code::kCorrupt:
    case Code::kNoSpace:
    case Code::kIo:
      error.code = Code::kMissing;
      break;
    default:
      break;
  }
  return error;
}

// Tells the user which versions they could name instead.
Error OfferLastConfirmed(Error error, const Versions& versions, const Run& run) {
  Json offer = Json::object();
  for (const auto& [table, confirmed] : versions.LastConfirmed()) {
    const std::string token = confirmed.token.ToString();
    offer[table] = {{"token", token}, {"age_seconds", Seconds(confirmed.age)}};
    error.message +=
        std::format("\nLast confirmed {} ago: {}", FormatDuration(confirmed.age), token);
    for (const auto& [pin, version] : run.parts.heads.PinsOf(table)) {
      offer[table]["pins"][pin] = version.ToString();
      error.message += std::format("\nPinned for offline use: {}@{}, with --at {}", table,
                                   version.number, Printable(pin));
    }
  }
  run.asker.listener.OfferLastConfirmed(offer);
  return error;
}

}  // namespace

Attempt::Attempt(const Run& run, FillLog& fills, Hindsight& hindsight, int number,
                 Clock::time_point start)
    : run_(run),
      fills_(fills),
      number_(number),
      start_(start),
      versions_(run.parts.heads, run.spec.named, hindsight, run.asker.stop),
      source_(run.parts, versions_, fills,
              {run.spec.fetch_limit_bytes.value_or(run.parts.fetch_limit_bytes), run.will_pin,
               run.asker.stop}),
      guessing_(run.parts, run.spec.named, source_) {}

Result<query::Outcome> Attempt::Execute(query::Mode mode, query::Sink* sink) {
  Result<query::Outcome> outcome = RunEngine(mode, sink);
  LACUNA_ASSIGN(const bool again, guessing_.MustRunAgain());
  return again ? RunEngine(mode, sink) : outcome;
}

Result<query::Outcome> Attempt::RunEngine(query::Mode mode, query::Sink* sink) {
  query::Request request{.sql = run_.spec.sql, .time_zone = run_.spec.time_zone, .mode = mode};
  std::vector<std::shared_ptr<ArrowArrayStream>> streams;
  const QuerySpec& spec = run_.spec;
  if (!spec.params_json.empty() || !spec.params_stream.empty()) {
    LACUNA_ASSIGN(const UserData params, spec.params_json.empty()
                                             ? ReadUserData(spec.params_stream)
                                             : ParamsFromJson(Json::parse(spec.params_json)));
    LACUNA_ASSIGN(streams.emplace_back(), OpenStream(params));
    request.parameters = streams.back().get();
  }
  for (const auto& [name, stream] : spec.tables) {
    const Result<UserData> rows = ReadUserData(stream);
    if (!rows.ok()) return WithContext(std::format("table '{}'", name), rows.error());
    LACUNA_ASSIGN(streams.emplace_back(), OpenStream(*rows));
    request.tables.push_back({name, streams.back().get()});
  }
  NoSink no_sink;
  const std::shared_ptr<void> watch = run_.parts.spill.Watch();
  return run_.parts.engine.Run(request, guessing_, sink != nullptr ? *sink : no_sink,
                               run_.asker.stop);
}

Result<Json> Attempt::Release() {
  LACUNA_TRY(guessing_.Confirm());
  LACUNA_TRY(source_.FlushMetadata());
  return versions_.Release();
}

Json Attempt::Stats(uint64_t rows) const {
  Json stats = {{"rows", rows},
                {"seconds", Seconds(Clock::now() - start_)},
                {"resolve_seconds", Seconds(versions_.time_waited())},
                {"attempts", number_}};
  stats.update(fills_.Stats());
  return stats;
}

namespace {

Result<Json> RepeatAttempts(const Run& run, const AttemptTask& task) {
  const Clock::time_point start = Clock::now();
  FillLog fills;
  std::jthread reporter;
  if (run.spec.progress) {
    reporter = std::jthread(ReportProgress, std::cref(fills), std::ref(run.asker.listener));
  }
  Duration pause = kHolderPauseFirst;
  Hindsight hindsight;
  for (int number = 1;; ++number) {
    Attempt attempt(run, fills, hindsight, number, start);
    Result<Json> reply = task(attempt);
    if (reply.ok()) return reply;
    Error error = attempt.versions().Diagnose(reply.error());
    if (attempt.versions().PrepareToRunAgain(error)) {
      run.parts.metrics.QueryRanAgain();
      continue;
    }
    if (attempt.versions().WorthWaiting(error) && Clock::now() < start + kHolderPatience &&
        SleepFor(Jitter(pause), run.asker.stop)) {
      pause = std::min(2 * pause, kHolderPauseMax);
      continue;
    }
    if (error.reason == kHoldersDown) error.reason = kOriginsUnreachable;
    if (error.code != Code::kStale) return error;
    return OfferLastConfirmed(std::move(error), attempt.versions(), run);
  }
}

}  // namespace

Result<Json> RunAttempts(const Run& run, const AttemptTask& task) {
  const Clock::time_point start = Clock::now();
  Result<Json> reply =
      Fail(Code::kMissing, "host_busy",
           "this host is already running {} queries; try again when some have ended",
           kQueriesRunningMax);
  if (run.parts.metrics.QueryBegan() <= kQueriesRunningMax) reply = RepeatAttempts(run, task);
  if (!reply.ok()) {
    // A client that has gone shows up as whichever call noticed first.
    reply = run.asker.stop.stop_requested()
                ? Fail(Code::kCancelled, "cancelled", "the query was cancelled")
                : AsSeenByClient(reply.error());
  }
  run.parts.metrics.QueryEnded(reply.status(), Clock::now() - start);
  if (!reply.ok() && (reply.error().code == Code::kMissing || reply.error().code == Code::kStale)) {
    spdlog::warn("refused a query ({}): {}", reply.error().reason, reply.error().message);
  }
  return reply;
}

}  // namespace lacuna::host
