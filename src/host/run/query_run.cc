#include "host/run/query_run.h"

#include <algorithm>
#include <memory>
#include <thread>

#include "base/text.h"
#include "host/spill_account.h"

namespace lacuna::host {
namespace {

constexpr int kAttemptsMax = 5;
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

Status ReadUserInputs(Request& request, const std::vector<std::string>& table_names,
                      const Json& params, QuerySpec& spec) {
  if (table_names.size() != request.table_streams.size()) {
    return BadRequest("'tables' has {} names, but the request has {} 'T' frames",
                      table_names.size(), request.table_streams.size());
  }
  for (size_t i = 0; i < table_names.size(); ++i) {
    auto rows = ReadUserData(std::move(request.table_streams[i]));
    if (!rows.ok()) return WithContext(std::format("table '{}'", table_names[i]), rows.error());
    spec.tables.emplace_back(table_names[i], std::move(*rows));
  }
  if (request.params_stream) {
    if (!params.is_null()) return BadRequest("give 'params' or an 'A' frame, but not both");
    LACUNA_ASSIGN(spec.params, ReadUserData(std::move(*request.params_stream)));
  } else if (!params.empty()) {
    LACUNA_ASSIGN(spec.params, ParamsFromJson(params));
  }
  return {};
}

void ReportProgress(const std::stop_token& stop, const FillLog& fills, Reply& reply) {
  FillLog::Totals reported;
  while (SleepFor(kProgressInterval, stop)) {
    const FillLog::Totals totals = fills.totals();
    if (reported.bytes_arrived == totals.bytes_missing) continue;
    reply.Progress(totals.bytes_arrived, totals.bytes_missing);
    reported = totals;
  }
}

// Tells the user which versions they could name instead.
Error OfferLastConfirmed(Error error, const Versions& versions, Reply& reply) {
  Json offer = Json::object();
  for (const auto& [table, confirmed] : versions.LastConfirmed()) {
    const std::string token = confirmed.token.ToString();
    offer[table] = {{"token", token}, {"age_seconds", Seconds(confirmed.age)}};
    error.message +=
        std::format("\nLast confirmed {} ago: {}", FormatDuration(confirmed.age), token);
  }
  reply.SetLastConfirmed(std::move(offer));
  return error;
}

}  // namespace

Result<QuerySpec> ReadQuerySpec(const Call& call) {
  Request& request = call.request;
  QuerySpec spec{.sql = request.Text("sql"),
                 .time_zone = request.Text("time_zone", "UTC"),
                 .fetch_limit_bytes = request.Size("fetch_limit", call.parts.fetch_limit_bytes),
                 .progress = request.Flag("progress")};
  const std::vector<std::string> at = request.Texts("at");
  const std::vector<std::string> table_names = request.Texts("tables");
  const Json params = request.Any("params");
  LACUNA_TRY(request.Check());
  if (spec.sql.empty()) return BadRequest("there is no SQL; give one statement");
  LACUNA_ASSIGN(spec.named, ParseNamedVersions(at));
  LACUNA_TRY(ReadUserInputs(request, table_names, params, spec));
  return spec;
}

Attempt::Attempt(const Call& call, const QuerySpec& spec, FillLog& fills, int number,
                 Clock::time_point start)
    : call_(call),
      spec_(spec),
      fills_(fills),
      number_(number),
      start_(start),
      versions_(call.parts.heads, spec.named, call.stop),
      source_(call.parts, versions_, fills, {spec.fetch_limit_bytes, spec.will_pin, call.stop}),
      guessing_(call.parts, spec.named, source_) {}

Result<query::Outcome> Attempt::Execute(query::Mode mode, query::Sink* sink) {
  Result<query::Outcome> outcome = RunEngine(mode, sink);
  LACUNA_ASSIGN(const bool again, guessing_.MustRunAgain());
  return again ? RunEngine(mode, sink) : outcome;
}

Result<query::Outcome> Attempt::RunEngine(query::Mode mode, query::Sink* sink) {
  query::Request request{.sql = spec_.sql, .time_zone = spec_.time_zone, .mode = mode};
  std::vector<std::shared_ptr<ArrowArrayStream>> streams;
  if (spec_.params != nullptr) {
    LACUNA_ASSIGN(streams.emplace_back(), OpenStream(spec_.params));
    request.parameters = streams.back().get();
  }
  for (const auto& [name, rows] : spec_.tables) {
    LACUNA_ASSIGN(streams.emplace_back(), OpenStream(rows));
    request.tables.push_back({name, streams.back().get()});
  }
  NoSink no_sink;
  const std::shared_ptr<void> watch = call_.parts.spill.Watch();
  return call_.parts.engine.Run(request, guessing_, sink != nullptr ? *sink : no_sink, call_.stop);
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

Status RunAttempts(const Call& call, const QuerySpec& spec,
                   const std::function<Status(Attempt&)>& run) {
  const Clock::time_point start = Clock::now();
  FillLog fills;
  std::jthread reporter;
  if (spec.progress) {
    reporter = std::jthread(ReportProgress, std::cref(fills), std::ref(call.reply));
  }
  Duration pause = kHolderPauseFirst;
  for (int number = 1, versions_tried = 1;; ++number) {
    Attempt attempt(call, spec, fills, number, start);
    const Status status = run(attempt);
    if (status.ok()) return {};
    Error error = attempt.versions().Diagnose(status.error());
    if (attempt.versions().WorthRunningAgain(error) && versions_tried++ < kAttemptsMax) {
      call.parts.metrics.QueryRanAgain();
      continue;
    }
    if (attempt.versions().WorthWaiting(error) && Clock::now() < start + kHolderPatience &&
        SleepFor(Jitter(pause), call.stop)) {
      pause = std::min(2 * pause, kHolderPauseMax);
      continue;
    }
    if (error.reason == kHoldersDown) error.reason = kOriginsUnreachable;
    if (error.code != Code::kStale) return error;
    return OfferLastConfirmed(std::move(error), attempt.versions(), call.reply);
  }
}

}  // namespace lacuna::host
