#include "postgres/session_state.h"

#include <utility>

#include "postgres/wire.h"

namespace lacuna::postgres {
namespace {

// As in `lacuna.at` or `TIME ZONE`.
std::string TakeName(WordReader& reader) {
  if (reader.Take("time zone")) return "timezone";
  if (reader.Take("transaction isolation level")) return "transaction_isolation";
  std::string name = reader.Next();
  while (reader.Take(".")) name += '.' + reader.Next();
  return name;
}

}  // namespace

void SessionState::Begin() {
  if (std::exchange(open_, true)) return;
  before_ = lasting_ = settings_;
  read_only_ = settings_.Get("default_transaction_read_only") == "on";
  isolation_ = settings_.Get("default_transaction_isolation");
}

void SessionState::End(bool keep_settings) {
  if (std::exchange(open_, false)) settings_ = keep_settings ? lasting_ : before_;
  failed_ = false;
  snapshot.reset();
}

Status SessionState::SetModes(WordReader& reader, bool for_session) {
  while (!reader.rest().empty()) {
    std::string name = "default_transaction_read_only";
    std::string value = "on";
    if (reader.Take("isolation level")) {
      name = "default_transaction_isolation";
      value = reader.Take("serializable") ? "serializable" : reader.Next() + ' ';
      if (value.ends_with(' ')) value += reader.Next();
      if (value == "read uncommitted") value = "read committed";
    } else if (reader.Take("read write")) {
      value = "off";
    } else if (reader.Take(",") || reader.Take("deferrable") || reader.Take("not deferrable")) {
      continue;
    } else if (!reader.Take("read only")) {
      return SqlError("42601", "{} is not a mode of a transaction", reader.Next());
    }
    if (for_session) {
      LACUNA_TRY(settings_.Set(name, value));
      LACUNA_TRY(lasting_.Set(name, value));
    } else if (name == "default_transaction_isolation") {
      isolation_ = value;
    } else {
      read_only_ = value == "on";
    }
  }
  return {};
}

Status SessionState::Set(WordReader& reader) {
  if (reader.Take("session characteristics as transaction"))
    return SetModes(reader, /*for_session=*/true);
  if (reader.Take("transaction")) return SetModes(reader, /*for_session=*/false);
  const bool local = !reader.Take("session") && reader.Take("local");
  const std::string name = TakeName(reader);
  std::ignore = reader.Take("to") || reader.Take("=");
  const Words words = reader.rest();
  if (words.empty()) return SqlError("42601", "SET {} needs a value", name);
  const bool is_default = words.size() == 1 && (words[0].Is("default") || words[0].Is("local"));
  std::string value = is_default ? initial_.Get(name) : "";
  for (const Word& word : is_default ? Words() : words) {
    value += word.kind == Word::Kind::kName && name == "timezone" ? std::string(word.text)
                                                                  : word.Meaning();
  }
  LACUNA_TRY(settings_.Set(name, value));
  return local ? Status() : lasting_.Set(name, value);
}

Result<std::optional<std::string>> SessionState::Run(Words words) {
  WordReader reader(words);
  const std::string verb = words.empty() || words[0].kind != Word::Kind::kName ? "" : reader.Next();
  if (verb != "set") std::ignore = reader.Take("transaction") || reader.Take("work");
  if (verb == "begin" || verb == "start") {
    Begin();
    LACUNA_TRY(SetModes(reader, /*for_session=*/false));
    return "BEGIN";
  }
  if (verb == "rollback" && reader.Take("to")) {
    failed_ = false;
    return "ROLLBACK";
  }
  if (verb == "commit" || verb == "end" || verb == "rollback" || verb == "abort") {
    if (reader.Take("and chain"))
      return SqlError("0A000", "AND CHAIN is not supported; send BEGIN");
    const bool commits = (verb == "commit" || verb == "end") && !failed_;
    End(commits);
    return commits ? "COMMIT" : "ROLLBACK";
  }
  // Nothing is ever written, so there is nothing to go back to.
  if (verb == "savepoint" || verb == "release") return verb == "release" ? "RELEASE" : "SAVEPOINT";
  if (verb == "set") {
    LACUNA_TRY(Set(reader));
    return "SET";
  }
  if (verb != "reset" && verb != "discard") return std::optional<std::string>();
  if (reader.Take("all")) {
    settings_ = lasting_ = initial_;
  } else if (const std::string name = TakeName(reader); verb == "reset") {
    LACUNA_TRY(settings_.Set(name, initial_.Get(name)));
    LACUNA_TRY(lasting_.Set(name, initial_.Get(name)));
  }
  return verb == "reset" ? "RESET" : "DISCARD ALL";
}

std::optional<std::pair<std::string, std::string>> SessionState::Show(Words words) const {
  WordReader reader(words);
  if (!reader.Take("show")) return std::nullopt;
  const std::string name = TakeName(reader);
  if (name == "lacuna.versions") return std::pair(name, last_versions_);
  if (name == "transaction_read_only") return std::pair(name, "on");
  if (name == "transaction_isolation") {
    return std::pair(name, open_ ? isolation_ : settings_.Get("default_transaction_isolation"));
  }
  const auto value = settings_.Find(name);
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
