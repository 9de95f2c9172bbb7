// The statements that a session answers itself: transactions, SET and SHOW.
#pragma once

#include <chrono>
#include <optional>
#include <string>
#include <vector>

#include "base/result.h"
#include "postgres/settings.h"
#include "postgres/snapshot.h"
#include "postgres/words.h"

namespace lacuna::postgres {

// As in PostgreSQL, every statement is part of a transaction. Without BEGIN, that lasts until the
// client is told that the server is ready.
class SessionState {
 public:
  explicit SessionState(const Settings& initial);

  // Runs the statement and returns its tag, or nothing if it is of another kind.
  Result<std::optional<std::string>> Run(Words words);
  // The name and value for SHOW, or nothing if the host should answer.
  std::optional<std::pair<std::string, std::string>> Show(Words words) const;
  // In a failed transaction, an error for all but the statements that end it.
  Status Allow(Words words) const;
  // For SHOW lacuna.versions and SHOW lacuna.definitions.
  void NoteSources(std::string tokens, std::string definitions) {
    has_read_tables_ = has_read_tables_ || !tokens.empty();
    last_versions_ = std::move(tokens);
    last_definitions_ = std::move(definitions);
  }
  void NoteError() { failed_ = true; }
  // One message holds several statements, which may then share a snapshot.
  void NoteBatch() { in_batch_ = true; }
  // Ends a transaction that had no BEGIN.
  void NoteReady();
  // Returns the transaction's time, for now().
  std::chrono::system_clock::time_point NoteQuery();

  const Settings& settings() const { return now_.settings; }
  bool in_transaction() const { return open_; }
  // Savepoints are numbered through the session, from 1.
  uint64_t savepoints_made() const { return savepoints_made_; }
  uint64_t innermost_savepoint() const {
    return savepoints_.empty() ? 0 : savepoints_.back().number;
  }
  // As ReadyForQuery gives it.
  char status() const {
    if (!open_) return 'I';
    return failed_ ? 'E' : 'T';
  }

  // A transaction that is read-only, or at least REPEATABLE READ, reads every table as it was at
  // the first query. In any other, as in PostgreSQL, each query reads the latest.
  bool wants_snapshot() const;
  std::optional<Snapshot> snapshot;

 private:
  struct Level {
    Settings settings;
    Settings lasting;  // What a commit leaves: the same, but for SET LOCAL.
  };
  struct Savepoint {
    std::string name;
    Level level;
    uint64_t number = 0;
  };

  void End(bool commits);
  Status Change(const std::string& name, const std::string& value, bool local);
  Status SetModes(WordReader& reader, const std::string& prefix);
  Status Set(WordReader& reader);
  Status Reset(WordReader& reader);
  Result<std::string> RunSavepoint(const std::string& verb, WordReader& reader);

  const Settings initial_;
  Level now_;
  Settings before_;  // What a rollback restores.
  std::vector<Savepoint> savepoints_;
  uint64_t savepoints_made_ = 0;
  std::optional<std::chrono::system_clock::time_point> start_;
  std::string last_versions_;
  std::string last_definitions_;
  bool open_ = false;  // by BEGIN
  bool in_batch_ = false;
  bool has_queried_ = false;
  bool has_read_tables_ = false;
  bool failed_ = false;
};

}  // namespace lacuna::postgres
