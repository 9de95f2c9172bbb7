// The statements that a session answers itself: transactions, SET and SHOW.
#pragma once

#include <optional>
#include <string>

#include "base/result.h"
#include "host/json.h"
#include "postgres/settings.h"
#include "postgres/words.h"

namespace lacuna::postgres {

class SessionState {
 public:
  explicit SessionState(const Settings& initial) : initial_(initial), settings_(initial) {}

  // Runs the statement and returns its tag, or nothing if it is of another kind.
  Result<std::optional<std::string>> Run(Words words);
  // The name and value for SHOW, or nothing if the host should answer.
  std::optional<std::pair<std::string, std::string>> Show(Words words) const;
  // In a failed transaction, an error for all but the statements that end it.
  Status Allow(Words words) const;
  // For SHOW lacuna.versions.
  void NoteVersions(std::string tokens) { last_versions_ = std::move(tokens); }
  void NoteError() { failed_ = open_; }

  Settings& settings() { return settings_; }
  bool in_transaction() const { return open_; }
  // As ReadyForQuery gives it.
  char status() const {
    if (!open_) return 'I';
    return failed_ ? 'E' : 'T';
  }

  // A transaction that is read-only, or at least REPEATABLE READ, reads every table as it was at
  // the first query. In any other, as in PostgreSQL, each query reads the latest.
  bool wants_snapshot() const { return open_ && (read_only_ || isolation_ != "read committed"); }
  std::optional<host::Json> snapshot;  // table name to token

 private:
  void Begin();
  void End(bool keep_settings);
  Status SetModes(WordReader& reader, bool for_session);
  Status Set(WordReader& reader);

  const Settings initial_;
  Settings settings_;
  // What a rollback restores, and what a commit does. They differ by SET LOCAL.
  Settings before_;
  Settings lasting_;
  std::string last_versions_;
  bool open_ = false;
  bool failed_ = false;
  bool read_only_ = false;
  std::string isolation_ = "read committed";
};

}  // namespace lacuna::postgres
