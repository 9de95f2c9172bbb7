#include <map>
#include <string>
#include <utility>

#include "host/calls.h"
#include "host/pool/pool.h"
#include "host/run/board.h"

namespace lacuna::host {
namespace {

// Looking up a name may ask a directory server.
class Describer {
 public:
  Json Describe(const QueryRecord& query) {
    const auto [name, added] = names_.try_emplace(query.user.id);
    if (added) name->second = query.user.Name();
    return {{"id", query.id},
            {"user", name->second},
            {"call", query.call},
            {"sql", query.sql},
            {"started", FormatWallMicros(query.started_unix_us)},
            {"seconds", Seconds(query.time.total)},
            {"time", query.TimeSplit()},
            {"bytes_fetched", query.fetched.bytes_arrived},
            {"bytes_to_fetch", query.fetched.bytes_missing},
            {"bytes_sent", query.bytes_sent}};
  }

 private:
  std::map<uid_t, std::string> names_;
};

}  // namespace

Status ListQueries(const Call& call) {
  const uint64_t ended_max = call.request.Count("ended");
  LACUNA_TRY(call.request.Check());
  Describer describer;
  Json running = Json::array();
  for (const QueryRecord& query : call.parts.board.Running(call.user)) {
    Json& described = running.emplace_back(describer.Describe(query));
    described["phase"] = NameOf(query.time.phase);
    described["worker"] = query.worker != 0 ? Json(query.worker) : Json();
    described["memory_bytes"] = call.parts.workers.MemoryOf(query.worker);
  }
  Json ended = Json::array();
  const std::vector<EndedQuery> log =
      ended_max > 0 ? call.parts.board.Ended(call.user) : std::vector<EndedQuery>();
  for (const auto& [query, outcome] : std::span(log).last(std::min(log.size(), ended_max))) {
    Json& described = ended.emplace_back(describer.Describe(query));
    described["outcome"] = OutcomeName(outcome);
    if (outcome.ok()) continue;
    described["reason"] = outcome.error().reason.name();
    described["message"] = outcome.error().message;
  }
  return call.reply.EndWith({{"running", std::move(running)}, {"ended", std::move(ended)}});
}

Status CancelQuery(const Call& call) {
  const uint64_t id = call.request.Count("id");
  LACUNA_TRY(call.request.Check());
  LACUNA_TRY(call.parts.board.Cancel(id, call.user));
  return call.reply.EndWith({{"id", id}});
}

}  // namespace lacuna::host
