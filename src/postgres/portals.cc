#include "postgres/portals.h"

#include <arrow/array/util.h>
#include <arrow/record_batch.h>
#include <arrow/scalar.h>
#include <arrow/type.h>

#include <algorithm>
#include <charconv>
#include <sstream>
#include <utility>

#include "base/parallel.h"
#include "host/output/formats.h"
#include "postgres/catalog.h"

namespace lacuna::postgres {
namespace {

using host::Json;

// Each may hold one of the host's queries.
constexpr size_t kPortalsMax = 16;

std::shared_ptr<Answer> OneValue(const std::string& name, const std::string& value) {
  const auto column = arrow::MakeArrayFromScalar(arrow::StringScalar(value), 1).ValueOrDie();
  return Answer::Of(
      arrow::RecordBatch::Make(arrow::schema({arrow::field(name, arrow::utf8())}), 1, {column}));
}

std::shared_ptr<Answer> NoRows() {
  return Answer::Of(arrow::RecordBatch::MakeEmpty(arrow::schema({})).ValueOrDie());
}

std::vector<Oid> TypesOf(const std::vector<Column>& columns) {
  std::vector<Oid> types(columns.size());
  std::ranges::transform(columns, types.begin(), &Column::type);
  return types;
}

}  // namespace

Portals::Portals(Connection& connection, SessionState& state, const CallHost& call_host,
                 std::atomic<bool>& cancelled)
    : connection_(connection),
      state_(state),
      call_host_(call_host),
      cancelled_(cancelled),
      patience_([this] { return Wait(); }) {}

Result<Portal*> Portals::Open(const std::string& name, BoundSql bound, Formats formats) {
  if (!name.empty() && portals_.contains(name))
    return SqlError("42P03", "cursor \"{}\" already exists", name);
  if (!name.empty() && portals_.size() >= kPortalsMax)
    return SqlError("54000", "a session may have {} cursors open; close one", kPortalsMax);
  return &(portals_[name] = {.bound = std::move(bound), .formats = std::move(formats)});
}

Result<Portal*> Portals::Find(const std::string& name) {
  const auto found = portals_.find(name);
  if (found == portals_.end()) return SqlError("34000", "cursor \"{}\" does not exist", name);
  return &found->second;
}

void Portals::CloseUnheld() {
  std::erase_if(portals_, [](const auto& entry) { return !entry.second.held; });
}

void Portals::BeginRequest() {
  request_start_ = Clock::now();
  cancelled_ = false;
}

Status Portals::Wait() const {
  if (cancelled_) return SqlError("57014", "canceling statement due to user request");
  const Duration timeout = state_.settings().statement_timeout();
  if (timeout != Duration::zero() && Clock::now() - request_start_ > timeout)
    return SqlError("57014", "canceling statement due to statement timeout");
  return connection_.HungUp() ? Status(net::Closed()) : Status();
}

Result<Json> Portals::NamedVersions() {
  Json at = Json::array();
  std::string names = state_.settings().Get("lacuna.at");
  std::ranges::replace(names, ',', ' ');
  std::istringstream words(names);
  for (std::string name; words >> name;) at.push_back(name);
  if (!state_.wants_snapshot()) return at;
  if (!state_.snapshot) {
    LACUNA_ASSIGN(const Json reply, call_host_({.call = "resolve", .body = {{"at", at}}}));
    state_.snapshot = reply.at("versions");
  }
  at.clear();
  for (const Json& token : *state_.snapshot) at.push_back(token);
  return at;
}

Result<std::shared_ptr<Answer>> Portals::Ask(const BoundSql& bound) {
  const Settings& settings = state_.settings();
  const std::optional<std::string> sql = ForHost(bound.sql, settings);
  if (!sql) return NoRows();
  LACUNA_ASSIGN(const Json at, NamedVersions());
  Json request = {
      {"sql", *sql}, {"at", at}, {"time_zone", settings.Get("timezone")}, {"params", bound.params}};
  if (const std::string limit = settings.Get("lacuna.fetch_limit"); !limit.empty())
    request["fetch_limit"] = limit;
  LACUNA_ASSIGN(std::shared_ptr<Answer> answer,
                Answer::Start(call_host_, std::move(request), patience_));
  const bool lists_tables = sql->find("information_schema") != std::string::npos;
  for (const auto& [table, token] : answer->versions().items()) {
    // A name with @ is a version that the SQL itself asked for.
    if (!state_.snapshot || state_.snapshot->contains(table) ||
        table.find('@') != std::string::npos || lists_tables)
      continue;
    return SqlError("40001",
                    "table {} is newer than this transaction's snapshot; start another transaction",
                    table);
  }
  return answer;
}

Status Portals::Attach(Portal& portal, std::shared_ptr<Answer> answer) {
  LACUNA_ASSIGN(portal.columns, DescribeColumns(answer->schema(), portal.formats,
                                                state_.settings().cuts_nanoseconds()));
  portal.answer = std::move(answer);
  return {};
}

Result<bool> Portals::RunCursorCommand(Portal& portal, Words words) {
  WordReader reader(words);
  if (reader.Take("close")) {
    portal.tag = "CLOSE CURSOR";
    const bool all = reader.Take("all");
    const std::string name = reader.Next();
    std::erase_if(portals_, [&](const auto& entry) {
      return &entry.second != &portal && (all || entry.first == name);
    });
    return true;
  }
  if (reader.Take("declare")) {
    const std::string name = reader.Next();
    bool held = false;
    while (!reader.rest().empty() && !reader.Take("for")) {
      if (reader.Take("scroll") || reader.Take("binary"))
        return SqlError("0A000", "a cursor only moves forward, and has no format of its own");
      if (reader.Take("with hold")) {
        held = true;
      } else if (!reader.Take("no scroll")) {
        reader.Next();
      }
    }
    if (name.empty()) return SqlError("42601", "a cursor needs a name");
    LACUNA_ASSIGN(auto answer, Ask({std::string(TextOf(reader.rest())), portal.bound.params}));
    LACUNA_ASSIGN(Portal * cursor, Open(name, {}, {}));
    cursor->started = true;
    cursor->held = held;
    portal.tag = "DECLARE CURSOR";
    LACUNA_TRY(Attach(*cursor, std::move(answer)));
    return true;
  }
  if (!reader.Take("fetch")) return false;
  std::ignore = reader.Take("forward") || reader.Take("next");
  portal.rows_left = reader.Take("all") ? INT64_MAX : 1;
  if (const Words rest = reader.rest(); !rest.empty() && rest[0].kind == Word::Kind::kNumber) {
    const std::string count = reader.Next();
    std::from_chars(count.data(), count.data() + count.size(), portal.rows_left);
  }
  std::ignore = reader.Take("from") || reader.Take("in");
  if (reader.rest().size() != 1)
    return SqlError("0A000", "a cursor only moves forward; use FETCH n or FETCH ALL");
  LACUNA_ASSIGN(const Portal* cursor, Find(reader.Next()));
  if (!cursor->answer) return SqlError("55000", "that cursor has no rows to fetch");
  portal.tag = "FETCH";
  LACUNA_TRY(Attach(portal, cursor->answer));
  return true;
}

Status Portals::Start(Portal& portal) {
  const std::vector<Word> words = CutIntoWords(portal.bound.sql);
  if (portal.started || words.empty()) return {};
  LACUNA_TRY(state_.Allow(words));
  portal.started = true;
  if (const auto shown = state_.Show(words)) {
    portal.tag = "SHOW";
    return Attach(portal, OneValue(shown->first, shown->second));
  }
  LACUNA_ASSIGN(const auto tag, state_.Run(words));
  portal.tag = tag.value_or("SELECT");
  if (tag) return {};
  LACUNA_ASSIGN(const bool done, RunCursorCommand(portal, words));
  if (!done) {
    LACUNA_ASSIGN(auto answer, Ask(portal.bound));
    LACUNA_TRY(Attach(portal, std::move(answer)));
  }
  return {};
}

Status Portals::Describe(Portal& portal) {
  LACUNA_TRY(Start(portal));
  if (portal.told_types) *portal.told_types = TypesOf(portal.columns);
  if (portal.answer) {
    AppendRowDescription(connection_.out(), portal.columns);
  } else {
    AppendEmpty(connection_.out(), 'n');
  }
  return {};
}

Result<Portal> Portals::Foresee(BoundSql bound) {
  const std::vector<Word> words = CutIntoWords(bound.sql);
  const std::string verb = words.empty() ? "" : words[0].Meaning();
  Portal portal{.started = true};
  SessionState trial = state_;
  if (verb.empty() || verb == "declare" || verb == "close" || verb == "deallocate") return portal;
  if (const auto tag = trial.Run(words); !tag.ok() || *tag) return portal;
  if (verb == "select" || verb == "with" || verb == "from" || verb == "(") {
    // A subquery would rename columns that share a name, but only a subquery can be limited twice.
    const bool limited = std::ranges::any_of(words, [](const Word& word) {
      return word.Is("limit") || word.Is("fetch") || word.Is("offset");
    });
    if (ForHost(bound.sql, state_.settings()) == bound.sql) {
      bound.sql = std::format("{}({}\n) LIMIT 0", limited ? "FROM " : "", bound.sql);
    }
  }
  portal = {.bound = std::move(bound)};
  LACUNA_TRY(Start(portal));
  return portal;
}

Status Portals::Execute(Portal& portal, int64_t rows_max) {
  LACUNA_TRY(Start(portal));
  std::string& out = connection_.out();
  if (!portal.answer) {
    if (portal.tag.empty()) {
      AppendEmpty(out, 'I');
    } else {
      Message(out, 'C').Text(portal.tag);
    }
    return {};
  }
  if (portal.told_types && !portal.told_types->empty() &&
      *portal.told_types != TypesOf(portal.columns)) {
    return SqlError("0A000", "cached plan must not change result type");
  }
  if (std::string tokens = portal.answer->TakeVersions(); !tokens.empty()) {
    AppendNotice(out, "versions: " + tokens);
    state_.NoteVersions(std::move(tokens));
  }
  host::PieceBuffer pieces([this](std::string_view piece) { return connection_.Send(piece); });
  const auto print = [&portal](const arrow::RecordBatch& slice, std::string& text) {
    return AppendRows(text, portal.columns, slice);
  };
  const int64_t wanted = std::min(rows_max, portal.rows_left);
  int64_t sent = 0;
  while (sent < wanted) {
    LACUNA_ASSIGN(const auto rows, portal.answer->Next(wanted - sent, patience_));
    if (!rows) break;
    if (rows->num_rows() > 0) LACUNA_TRY(host::PrintInSlices(*rows, CoreCount(), print, pieces));
    sent += rows->num_rows();
  }
  out += pieces.bytes();
  portal.rows_left -= sent;
  if (sent == rows_max && portal.rows_left > 0) {
    AppendEmpty(out, 's');
  } else {
    Message(out, 'C').Text(
        portal.tag == "SHOW"
            ? portal.tag
            : std::format("{} {}", portal.tag.empty() ? "SELECT" : portal.tag, sent));
  }
  return {};
}

}  // namespace lacuna::postgres
