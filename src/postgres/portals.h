// A session's open statements: each is started, described, and read in one piece or several.
#pragma once

#include <atomic>
#include <cstdint>
#include <map>
#include <memory>
#include <optional>
#include <string>
#include <utility>
#include <vector>

#include "postgres/answer.h"
#include "postgres/connection.h"
#include "postgres/copy.h"
#include "postgres/parameters.h"
#include "postgres/rows.h"
#include "postgres/session_state.h"

namespace lacuna::postgres {

// The name and the type of each column.
using Heading = std::vector<std::pair<std::string, uint32_t>>;

struct Portal {
  BoundSql bound;
  Formats formats;
  // What the client was last told, shared with the statement that it was bound from.
  std::shared_ptr<Heading> told;

  // Once it has started, it has failed, or has an answer, or is done and has a tag.
  bool started = false;
  Status start;
  std::shared_ptr<Answer> answer;
  std::vector<Column> columns;
  std::string zone;  // in which the answer is computed
  std::string tag;
  std::optional<Copy> copy;
  int64_t rows_left = INT64_MAX;  // of a FETCH
  bool held = false;              // by DECLARE ... WITH HOLD
  bool committed = false;         // and so a ROLLBACK no longer closes it
  uint64_t savepoints_before = 0;
};

class Portals {
 public:
  Portals(Connection& connection, SessionState& state, const CallHost& call_host,
          std::atomic<bool>& cancelled);

  Result<Portal*> Open(const std::string& name, BoundSql bound, Formats formats);
  Result<Portal*> Find(const std::string& name);
  void Close(const std::string& name) { portals_.erase(name); }
  // As a transaction's end does.
  void CloseUnheld();

  // Starts the clock of statement_timeout, and forgets a cancellation that came too late.
  void BeginRequest();

  // Both start the portal if need be. Describe sends its columns, or else that it has none.
  Status Start(Portal& portal);
  Status Describe(Portal& portal);
  // Sends at most `rows_max` rows, and then says whether that was all.
  Status Execute(Portal& portal, int64_t rows_max);

  // The columns that `bound` would have, without running it. It also fills in the unspecified
  // `parameter_types`.
  Result<Portal> Foresee(BoundSql bound, std::vector<uint32_t>& parameter_types);

 private:
  Status Wait() const;
  Result<host::Json> RequestFor(const std::string& sql);
  Status TakeSnapshot(host::Json request, const Snapshot::Names& names);
  Status CheckTimeZone();
  // Does to cursors what the statement with that tag does.
  void EndCursors(const Portal& statement);
  Result<std::shared_ptr<Answer>> Ask(const BoundSql& bound, bool describes = false);
  Status Launch(Portal& portal, Words words);
  Result<int64_t> SendRows(Portal& portal, int64_t rows_max);
  Status Attach(Portal& portal, std::shared_ptr<Answer> answer);
  // DECLARE, FETCH and CLOSE. Returns whether it was one of them.
  Result<bool> RunCursorCommand(Portal& portal, Words words);

  Connection& connection_;
  SessionState& state_;
  const CallHost& call_host_;
  std::atomic<bool>& cancelled_;
  const Patience patience_;
  Clock::time_point request_start_;
  std::map<std::string, Portal> portals_;
};

}  // namespace lacuna::postgres
