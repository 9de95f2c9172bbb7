#include "host/run/queries.h"

#include <algorithm>
#include <utility>

#include "host/output/encoder.h"
#include "host/run/query_run.h"

namespace lacuna::host {
namespace {

const char* NameOf(query::Foresight foresight) {
  switch (foresight) {
    case query::Foresight::kAtMost:
      return "at_most";
    case query::Foresight::kAtLeast:
      return "at_least";
    default:
      return "exact";
  }
}

// A pin that is named like a tag stands for the tag's versions.
void ReadAtTag(const PinAndTag& target, NamedVersions& named) {
  for (const auto& [table, token] : target.tagged) {
    if (!named.For(table)) named.by_table[table] = {table, token.number, token.root};
  }
}

// What the SQL names beside a tag's versions is kept, but the name does not stand for it.
Result<std::vector<std::vector<Pinned>>> GroupsToRecord(const PinAndTag& target,
                                                        const Versions& versions) {
  const Json tokens = versions.Tokens();
  std::vector<std::vector<Pinned>> groups = versions.Groups();
  for (const auto& [table, tagged] : target.tagged) {
    if (!tokens.contains(table)) continue;
    LACUNA_TRY(target.CheckAgree(table));
    if (tokens.at(table) == tagged.ToString()) continue;
    return Fail(Code::kInvalid, Reason::kNameConflict,
                "'{}' is a tag of {}, so a pin of that name can't have {}; give the pin another "
                "name, or name no version",
                target.name, tagged.ToString(), tokens.at(table).get<std::string>());
  }
  for (std::vector<Pinned>& group : groups) {
    std::erase_if(group, [&](const Pinned& pinned) {
      const auto tagged = target.tagged.find(pinned.token.table);
      return tagged != target.tagged.end() && tagged->second != pinned.token;
    });
  }
  return groups;
}

}  // namespace

Result<Json> AnswerQuery(const Parts& parts, const QuerySpec& spec, const AnswerFormat& format,
                         const Asker& asker) {
  LACUNA_ASSIGN(const Format* found, FindFormat(format.name));
  // It outlasts the query, whose end must not wait for a client that has stopped reading.
  Outbox outbox(parts, asker.observer);
  return RunAttempts({"query", parts, spec, asker}, [&](Attempt& attempt) -> Result<Json> {
    Json stats;
    const auto release = [&]() -> Result<AnswerPath::Released> {
      AnswerPath::Released released;
      LACUNA_ASSIGN(released.releases, attempt.Release());
      released.versions = attempt.versions().Tokens();
      return released;
    };
    const auto begin = [&](const AnswerPath::Released& released) {
      attempt.versions().BeginAnswer();
      asker.observer.BeginAnswer(found->content_type, released.versions, released.releases);
    };
    const auto count = [&](uint64_t rows) -> Result<Json> {
      // A query with several fills goes on loading footers after its release.
      LACUNA_TRY(attempt.source().FlushMetadata());
      stats = attempt.Stats(rows);
      stats["reuse"] = attempt.activity().reused.ToJson();
      return stats;
    };
    const AnswerPath path{release, begin, count, outbox};
    const Status ran = attempt.Execute(query::Mode::kRun, format, &path).status();
    const Status sent = outbox.Drain({attempt.activity(), attempt.activity().stop(), {}});
    LACUNA_TRY(ran);
    LACUNA_TRY(sent);
    return stats;
  });
}

Result<Json> ExplainQuery(const Parts& parts, const QuerySpec& spec, const Asker& asker) {
  return RunAttempts({"explain", parts, spec, asker}, [&](Attempt& attempt) -> Result<Json> {
    LACUNA_ASSIGN(const query::Outcome outcome, attempt.Execute(query::Mode::kExplain));
    const Json tables = attempt.source().Explanation();
    const bool sampled = std::ranges::any_of(
        tables, [](const Json& need) { return need.contains("files_estimated"); });
    return Json{{"versions", attempt.versions().Tokens()},
                {"estimate", sampled ? "sampled" : NameOf(outcome.foresight)},
                {"tables", tables},
                {"reuse", attempt.activity().reused.ToJson()},
                {"advice", outcome.advice}};
  });
}

Result<Json> FetchQuery(const Parts& parts, QuerySpec spec, const std::string& pin,
                        const Asker& asker) {
  const std::string name = asker.user.PinName(pin);
  const Pins pins(parts.heads, asker.stop);
  const PinAndTag target = pin.empty() ? PinAndTag() : pins.Find(format::FoldCase(name));
  ReadAtTag(target, spec.named);
  const Run run{"fetch", parts, spec, asker, !pin.empty()};
  return RunAttempts(run, [&](Attempt& attempt) -> Result<Json> {
    LACUNA_TRY(attempt.Execute(query::Mode::kFetch));
    LACUNA_ASSIGN(const Json releases, attempt.Release());
    if (run.will_pin) {
      LACUNA_ASSIGN(const auto groups, GroupsToRecord(target, attempt.versions()));
      LACUNA_TRY(attempt.source().Pin(name, pins.RecordsOf(groups)));
    }
    return Json{{"versions", attempt.versions().Tokens()},
                {"releases", releases},
                {"pin", run.will_pin ? Json(name) : Json()},
                {"stats", attempt.Stats(0)}};
  });
}

Status FetchAhead(const Parts& parts, QuerySpec spec, const Asker& asker) {
  spec.ahead = true;
  const auto fetch = [](Attempt& attempt) -> Result<Json> {
    LACUNA_TRY(attempt.Execute(query::Mode::kFetch));
    return Json();
  };
  return RunAttempts({"follow", parts, spec, asker}, fetch).status();
}

Result<Json> ResolveVersions(const Parts& parts, std::vector<std::string> tables,
                             const NamedVersions& named, const Asker& asker) {
  std::ranges::transform(tables, tables.begin(), format::FoldCase);
  const QuerySpec spec{.named = named};
  return RunAttempts({"resolve", parts, spec, asker}, [&](Attempt& attempt) -> Result<Json> {
    if (tables.empty()) {
      LACUNA_ASSIGN(tables, attempt.source().ListTables());
    }
    LACUNA_TRY(attempt.source().Resolve(tables));
    LACUNA_ASSIGN(const Json releases, attempt.Release());
    return Json{{"versions", attempt.versions().Tokens()}, {"releases", releases}};
  });
}

}  // namespace lacuna::host
