#include "postgres/session.h"

#include <algorithm>
#include <map>
#include <memory>
#include <string>
#include <utility>
#include <vector>

#include "base/text.h"
#include "postgres/portals.h"
#include "query/engine.h"

namespace lacuna::postgres {
namespace {

constexpr size_t kStatementBytesMax = size_t{64} << 20;
constexpr size_t kUnsentBytesMax = size_t{64} << 10;

// The host would refuse it too, but cutting it into words first takes 24 times its size.
Status CheckLength(std::string_view sql) {
  if (sql.size() <= query::kSqlBytesMax) return {};
  return SqlError("54000", "the SQL is {}, over the limit of {}; pass long lists as parameters",
                  FormatSize(sql.size()), FormatSize(query::kSqlBytesMax));
}

struct Statement {
  std::string sql;
  std::vector<uint32_t> parameter_types;
  // The same, but with the types that the unspecified ones get. Empty until that is needed.
  std::vector<uint32_t> found_types;
  std::shared_ptr<Heading> told = std::make_shared<Heading>();
};

class Session {
 public:
  Session(Connection& connection, const Settings& settings, const CallHost& call_host,
          std::atomic<bool>& cancelled)
      : connection_(connection),
        out_(connection.out()),
        state_(settings),
        portals_(connection, state_, call_host, cancelled) {}

  Status Run(const std::function<Status()>& may_stay) {
    LACUNA_TRY(Ready());
    bool skipping = false;  // After an error in the extended protocol, until its Sync.
    while (true) {
      LACUNA_ASSIGN(const Received message, connection_.Read(kMessageBytesMax));
      if (message.kind == 'X') return {};
      if (std::string_view("QPBDECHS").find(message.kind) == std::string_view::npos) {
        return SqlError("08P01", "messages of kind {} are not supported", int{message.kind});
      }
      if (message.kind == 'S') skipping = false;
      if (skipping) continue;
      if (std::string_view("CHS").find(message.kind) == std::string_view::npos)
        LACUNA_TRY(may_stay());
      portals_.BeginRequest();
      if (const Status status = Handle(message); !status.ok()) {
        // Rows may have been cut off in the middle.
        if (status.error().reason == net::Closed().reason) return status;
        AppendError(out_, "ERROR", status.error());
        state_.NoteError();
        portals_.Close("");
        skipping = message.kind != 'Q';
      }
      if (message.kind == 'Q' || message.kind == 'S') LACUNA_TRY(Ready());
      if (skipping || message.kind == 'H' || out_.size() > kUnsentBytesMax)
        LACUNA_TRY(connection_.Flush());
    }
  }

 private:
  Status Handle(const Received& message) {
    Reader reader(message.body);
    switch (message.kind) {
      case 'Q':
        return Query(reader);
      case 'P':
        return Parse(message.body);
      case 'B':
        return Bind(message.body);
      case 'D':
        return Describe(reader);
      case 'E':
        return Execute(reader);
      case 'C':
        return Close(reader);
      default:
        return {};
    }
  }

  Status Ready() {
    state_.NoteReady();
    if (!state_.in_transaction()) portals_.CloseUnheld();
    state_.settings().AppendChanges(out_, told_settings_);
    Message(out_, 'Z').Int(state_.status());
    return connection_.Flush();
  }

  // DEALLOCATE, and the part of DISCARD ALL that concerns statements.
  void ForgetStatements(Portal& portal) {
    const std::vector<Word> words = CutIntoWords(portal.bound.sql);
    WordReader reader(words);
    if (reader.Take("discard all")) statements_.clear();
    if (!reader.Take("deallocate")) return;
    reader.Take("prepare");
    portal.started = true;
    portal.tag = reader.Take("all") ? "DEALLOCATE ALL" : "DEALLOCATE";
    if (reader.rest().empty()) {
      statements_.clear();
    } else {
      statements_.erase(reader.Next());
    }
  }

  Status Query(Reader& reader) {
    std::string_view rest = reader.Text();
    if (!reader.done()) return Malformed("Query message");
    std::string_view next = TakeStatement(rest);
    do {
      const std::string_view sql = std::exchange(next, TakeStatement(rest));
      if (!next.empty()) state_.NoteBatch();
      LACUNA_TRY(CheckLength(sql));
      LACUNA_ASSIGN(Portal * portal, portals_.Open("", {.sql = std::string(sql)}, {}));
      ForgetStatements(*portal);
      LACUNA_TRY(portals_.Start(*portal));
      if (portal->answer && !portal->copy) LACUNA_TRY(portals_.Describe(*portal));
      LACUNA_TRY(portals_.Execute(*portal, INT64_MAX));
    } while (!next.empty());
    return {};
  }

  Status Parse(std::string_view body) {
    LACUNA_ASSIGN(ParseRequest request, DecodeParse(body));
    const std::string name(request.name);
    if (!name.empty() && statements_.contains(name))
      return SqlError("42P05", "prepared statement \"{}\" already exists", name);
    std::string_view rest = request.sql;
    const std::string_view sql = TakeStatement(rest);
    LACUNA_TRY(CheckLength(sql));
    if (!TakeStatement(rest).empty())
      return SqlError("42601", "cannot insert multiple commands into a prepared statement");
    size_t bytes = body.size();
    for (const auto& [other, statement] : statements_)
      bytes += other.size() + statement.sql.size() + 4 * statement.parameter_types.size() + 1024;
    if (bytes > kStatementBytesMax)
      return SqlError("54000", "the session has too many prepared statements; deallocate some");
    LACUNA_ASSIGN(const size_t count, CountParameters(sql));
    request.types.resize(std::max(count, request.types.size()), kUnspecified);
    statements_[name] = {std::string(sql), std::move(request.types)};
    AppendEmpty(out_, '1');
    return {};
  }

  Result<Statement*> FindStatement(std::string_view name) {
    const auto found = statements_.find(std::string(name));
    if (found == statements_.end())
      return SqlError("26000", "prepared statement \"{}\" does not exist", name);
    return &found->second;
  }

  // The statement's columns. It also finds its parameters' types.
  Result<Portal> Foresee(Statement& statement) {
    std::vector<uint32_t> types = statement.parameter_types;
    BindRequest examples;
    examples.values.assign(types.size(), "1");
    LACUNA_ASSIGN(BoundSql bound, BindParameters(statement.sql, types, types, examples));
    LACUNA_TRY(CheckLength(bound.sql));
    std::vector<uint32_t> written = types;
    FindWrittenTypes(statement.sql, written);
    // Only the host knows which use PostgreSQL reads first, and a driver cuts a fraction to fit.
    for (size_t i = 0; i < types.size(); ++i) {
      if (written[i] != kInt2 && written[i] != kInt4 && written[i] != kInt8) types[i] = written[i];
    }
    LACUNA_ASSIGN(Portal portal, portals_.Foresee(std::move(bound), types));
    for (size_t i = 0; i < types.size(); ++i) {
      if (types[i] == kUnspecified) types[i] = written[i];
    }
    std::ranges::replace(types, uint32_t{kUnspecified}, uint32_t{kText});
    statement.found_types = std::move(types);
    return portal;
  }

  Status Bind(std::string_view body) {
    LACUNA_ASSIGN(BindRequest request, DecodeBind(body));
    LACUNA_ASSIGN(Statement * statement, FindStatement(request.statement));
    const std::vector<uint32_t>& types = statement->parameter_types;
    for (size_t i = 0; i < std::min(types.size(), request.values.size()); ++i) {
      if (types[i] == kUnspecified && request.value_formats.IsBinary(i) && request.values[i] &&
          statement->found_types.empty()) {
        LACUNA_TRY(Foresee(*statement));
      }
    }
    const auto& told = statement->found_types.empty() ? types : statement->found_types;
    LACUNA_ASSIGN(BoundSql bound, BindParameters(statement->sql, types, told, request));
    LACUNA_TRY(CheckLength(bound.sql));
    LACUNA_ASSIGN(Portal * portal, portals_.Open(std::string(request.portal), std::move(bound),
                                                 std::move(request.result_formats)));
    portal->told = statement->told;
    ForgetStatements(*portal);
    AppendEmpty(out_, '2');
    return {};
  }

  Status Describe(Reader& reader) {
    const char kind = reader.Int<char>();
    const std::string name(reader.Text());
    if (!reader.done()) return Malformed("Describe message");
    if (kind == 'P') {
      LACUNA_ASSIGN(Portal * portal, portals_.Find(name));
      return portals_.Describe(*portal);
    }
    LACUNA_ASSIGN(Statement * statement, FindStatement(name));
    LACUNA_ASSIGN(Portal portal, Foresee(*statement));
    {
      Message description(out_, 't');
      description.Int(static_cast<uint16_t>(statement->found_types.size()));
      for (const uint32_t type : statement->found_types) description.Int(type);
    }
    portal.told = statement->told;
    return portals_.Describe(portal);
  }

  Status Execute(Reader& reader) {
    const std::string name(reader.Text());
    const auto rows_max = reader.Int<int32_t>();
    if (!reader.done()) return Malformed("Execute message");
    LACUNA_ASSIGN(Portal * portal, portals_.Find(name));
    return portals_.Execute(*portal, rows_max > 0 ? rows_max : INT64_MAX);
  }

  Status Close(Reader& reader) {
    const char kind = reader.Int<char>();
    const std::string name(reader.Text());
    if (!reader.done()) return Malformed("Close message");
    if (kind == 'P') {
      portals_.Close(name);
    } else {
      statements_.erase(name);
    }
    AppendEmpty(out_, '3');
    return {};
  }

  Connection& connection_;
  std::string& out_;
  SessionState state_;
  Portals portals_;
  std::map<std::string, Statement> statements_;
  std::map<std::string, std::string> told_settings_;
};

}  // namespace

Status RunSession(Connection& connection, const Settings& settings, const CallHost& call_host,
                  const std::function<Status()>& may_stay, std::atomic<bool>& cancelled) {
  return Session(connection, settings, call_host, cancelled).Run(may_stay);
}

}  // namespace lacuna::postgres
