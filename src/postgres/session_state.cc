#include "postgres/session_state.h"

#include <algorithm>
#include <ranges>
#include <utility>

#include "base/text.h"
#include "postgres/wire.h"
#include "query/postgres/zone_names.h"

namespace lacuna::postgres {
namespace {

constexpr size_t kSavepointsMax = 10'000;

// As in `lacuna.at` or `TIME ZONE`.
std::string TakeName(WordReader& reader) {
  if (reader.Take("time zone")) return "timezone";
  if (reader.Take("transaction isolation level")) return "transaction_isolation";
  if (reader.Take("names")) return "client_encoding";
  if (reader.Take("schema")) return "search_path";
  std::string name = reader.Next();
  while (reader.Take(".")) name += '.' + reader.Next();
  return ToLower(name);
}

// As in INTERVAL '-08:00' HOUR TO MINUTE, which unlike a name counts east of Greenwich.
Result<std::string> TakeZoneOfInterval(WordReader& reader) {
  const std::string text = reader.Next();
  const bool in_hours = reader.Take("hour to minute") || reader.Take("hour");
  const auto east = query::postgres::ParseOffset(text);
  const bool is_clock = text.find(':') != std::string::npos;
  if (!east || !reader.rest().empty() || (!is_clock && (!in_hours || text.size() > 3)))
    return SqlError("22023", "write the zone's interval as in '-08:00'");
  return query::postgres::NameOfOffset(*east);
}

bool IsIsolated(const Settings& settings) {
  return !settings.Get("transaction_isolation").starts_with("read ");
}

}  // namespace

SessionState::SessionState(const Settings& initial)
    : initial_(initial), now_{initial, initial}, before_(initial) {}

bool SessionState::wants_snapshot() const {
  return (open_ || in_batch_) &&
         (settings().Get("transaction_read_only") == "on" || IsIsolated(settings()));
}

void SessionState::NoteReady() {
  if (!open_) End(!failed_);
  in_batch_ = false;
}

std::chrono::system_clock::time_point SessionState::NoteQuery() {
  has_queried_ = true;
  if (!start_) start_ = std::chrono::system_clock::now();
  return *start_;
}

void SessionState::End(bool commits) {
  if (commits) before_ = now_.lasting;
  now_ = {before_, before_};
  savepoints_.clear();
  start_.reset();
  snapshot.reset();
  open_ = has_queried_ = has_read_tables_ = failed_ = false;
}

Status SessionState::Change(const std::string& name, const std::string& value, bool local) {
  const bool is_mode = name == "transaction_isolation" || name == "transaction_read_only";
  Settings changed = now_.settings;
  LACUNA_TRY(changed.Set(name, value));
  // PostgreSQL lets a transaction become READ ONLY late, but its snapshot would then be too new.
  if (is_mode && has_queried_ && changed.Get(name) != settings().Get(name) &&
      (changed.Get(name) != "on" || (has_read_tables_ && !snapshot))) {
    return SqlError("25001", "{} must be set before any query", name);
  }
  now_.settings = std::move(changed);
  return local || is_mode ? Status() : now_.lasting.Set(name, value);
}

Status SessionState::SetModes(WordReader& reader, const std::string& prefix) {
  while (!reader.rest().empty()) {
    std::string name = "transaction_read_only";
    std::string value = "on";
    if (reader.Take("isolation level")) {
      name = "transaction_isolation";
      value = reader.Take("serializable") ? "serializable" : reader.Next() + ' ';
      if (value.ends_with(' ')) value += reader.Next();
    } else if (reader.Take("read write")) {
      value = "off";
    } else if (reader.Take(",") || reader.Take("deferrable") || reader.Take("not deferrable")) {
      continue;
    } else if (!reader.Take("read only")) {
      return SqlError("42601", "{} is not a mode of a transaction", reader.Next());
    }
    LACUNA_TRY(Change(prefix + name, value, /*local=*/false));
  }
  return {};
}

Status SessionState::Set(WordReader& reader) {
  if (reader.Take("session characteristics as transaction")) return SetModes(reader, "default_");
  const bool local = !reader.Take("session") && reader.Take("local");
  if (reader.Take("transaction")) return SetModes(reader, "");
  const std::string name = TakeName(reader);
  std::ignore = reader.Take("to") || reader.Take("=");
  const Words words = reader.rest();
  if (words.empty()) return SqlError("42601", "SET {} needs a value", name);
  if (words.size() == 1 && (words[0].Is("default") || words[0].Is("local")))
    return Change(name, initial_.Get(name), local);
  if (name == "timezone" && reader.Take("interval")) {
    LACUNA_ASSIGN(const std::string zone, TakeZoneOfInterval(reader));
    return Change(name, zone, local);
  }
  std::string value;
  for (const Word& word : words) {
    value += word.kind == Word::Kind::kName && name == "timezone" ? std::string(word.text)
                                                                  : word.Meaning();
  }
  return Change(name, value, local);
}

Status SessionState::Reset(WordReader& reader) {
  if (reader.Take("role") || reader.Take("session authorization")) return {};
  if (!reader.Take("all")) {
    const std::string name = TakeName(reader);
    return Change(name, initial_.Get(name), /*local=*/false);
  }
  const Settings old = std::exchange(now_, {initial_, initial_}).settings;
  if (!open_) return {};
  for (const char* mode : {"transaction_isolation", "transaction_read_only"})
    LACUNA_TRY(now_.settings.Set(mode, old.Get(mode)));
  return {};
}

Result<std::string> SessionState::RunSavepoint(const std::string& verb, WordReader& reader) {
  if (!open_) return SqlError("25P01", "savepoints can only be used in transaction blocks");
  if (reader.rest().size() > 1) reader.Take("savepoint");
  const std::string name = reader.Next();
  if (verb == "savepoint") {
    if (savepoints_.size() == kSavepointsMax)
      return SqlError("54000", "a transaction may have {} savepoints; release some",
                      kSavepointsMax);
    savepoints_.push_back({name, now_, ++savepoints_made_});
    return "SAVEPOINT";
  }
  const auto found = std::ranges::find(savepoints_ | std::views::reverse, name, &Savepoint::name);
  if (found == savepoints_.rend())
    return SqlError("3B001", "savepoint \"{}\" does not exist", name);
  savepoints_.erase(found.base(), savepoints_.end());
  if (verb == "release") {
    savepoints_.pop_back();
    return "RELEASE";
  }
  now_ = savepoints_.back().level;
  failed_ = false;
  return "ROLLBACK";
}

Result<std::optional<std::string>> SessionState::Run(Words words) {
  WordReader reader(words);
  const std::string verb = words.empty() || words[0].kind != Word::Kind::kName ? "" : reader.Next();
  if (verb == "set" || verb == "reset" || verb == "discard") {
    if (verb == "discard" && (reader.rest().empty() || !reader.rest()[0].Is("all")))
      return "DISCARD";
    LACUNA_TRY(verb == "set" ? Set(reader) : Reset(reader));
    return verb == "set" ? "SET" : verb == "reset" ? "RESET" : "DISCARD ALL";
  }
  std::ignore = reader.Take("transaction") || reader.Take("work");
  if (verb == "begin" || verb == "start") {
    open_ = true;
    if (!start_) start_ = std::chrono::system_clock::now();
    // Later changes of the defaults are for later transactions.
    for (const char* mode : {"transaction_isolation", "transaction_read_only"})
      LACUNA_TRY(now_.settings.Set(mode, settings().Get(mode)));
    LACUNA_TRY(SetModes(reader, ""));
    return "BEGIN";
  }
  if (verb == "savepoint" || verb == "release" || (verb == "rollback" && reader.Take("to"))) {
    LACUNA_ASSIGN(std::string tag, RunSavepoint(verb, reader));
    return std::optional(std::move(tag));
  }
  if (verb != "commit" && verb != "end" && verb != "rollback" && verb != "abort")
    return std::optional<std::string>();
  reader.Take("and no chain");
  if (!reader.rest().empty())
    return SqlError("0A000", "{} is not supported; send it alone", TextOf(words));
  const bool commits = (verb == "commit" || verb == "end") && !failed_;
  End(commits);
  return commits ? "COMMIT" : "ROLLBACK";
}

std::optional<std::pair<std::string, std::string>> SessionState::Show(Words words) const {
  WordReader reader(words);
  if (!reader.Take("show")) return std::nullopt;
  const std::string name = TakeName(reader);
  if (name == "lacuna.versions") return std::pair(name, last_versions_);
  if (name == "lacuna.definitions") return std::pair(name, last_definitions_);
  const auto value = settings().Find(name);
  return value ? std::optional(std::pair(name, *value)) : std::nullopt;
}

Status SessionState::Allow(Words words) const {
  WordReader reader(words);
  if (!failed_ || reader.Take("rollback") || reader.Take("abort") || reader.Take("commit") ||
      reader.Take("end"))
    return {};
  return SqlError(
      "25P02", "current transaction is aborted, commands ignored until end of transaction block");
}

}  // namespace lacuna::postgres
