#include "host/kept/kept_results.h"

#include <algorithm>
#include <random>
#include <utility>

#include "base/text.h"
#include "format/token.h"
#include "host/define/library.h"

namespace lacuna::host {
namespace {

constexpr size_t kNamesEachMax = 1000;

// `text` follows the name of a function.
bool HasComputedArgument(std::string_view text) {
  const auto take = [&](char wanted) {
    text.remove_prefix(std::min(text.find_first_not_of("\" \t\r\n"), text.size()));
    const bool found = text.starts_with(wanted);
    if (found) text.remove_prefix(1);
    return found;
  };
  if (!take('(')) return false;
  if (!take('\'')) return true;
  text.remove_prefix(std::min(text.find('\''), text.size()));
  return !take('\'') || !take(')');
}

}  // namespace

KeptByName MentionedIn(std::span<const std::string_view> texts, const KeptByName& kept) {
  KeptByName mentioned;
  for (std::string_view text : texts) {
    while (!kept.empty() && !text.empty()) {
      const std::string word = TakeWord(text);
      if ((word == "query" || word == "query_table") && HasComputedArgument(text)) return kept;
      if (const auto named = kept.find(word); named != kept.end()) mentioned.insert(*named);
    }
  }
  return mentioned;
}

Error LostResult(std::string_view name) {
  return Fail(Code::kInvalid, Reason::kNoSuchConnection,
              "the result that was kept as '{}' is gone, as after the host's restart or in another "
              "process; keep it again, or forget it",
              Printable(name));
}

Status NameVersionsOf(const KeptByName& kept, Json& versions) {
  std::map<std::string, std::map<std::string, uint64_t>> numbers;  // by table and token
  for (const auto& [name, result] : kept) {
    if (!result && versions.contains(name)) return LostResult(name);
    if (!result) continue;
    for (const Json& text : result->versions) {
      if (std::count(versions.begin(), versions.end(), text) > 0) continue;
      LACUNA_ASSIGN(const format::Token token, format::Token::Parse(text.get<std::string>()));
      numbers[token.table][token.ToString()] = token.number;
    }
  }
  for (const auto& [table, tokens] : numbers) {
    const bool is_only = tokens.size() == 1 && !versions.contains(table);
    for (const auto& [token, number] : tokens) {
      const std::string key = is_only ? table : std::format("{}@{}", table, number);
      versions[versions.contains(key) ? token : key] = token;
    }
  }
  return {};
}

Result<KeptResults::Connection> KeptResults::Open(uid_t user) {
  std::random_device random;
  Connection connection{user, std::format("{:08x}{:08x}{:08x}", random(), random(), random())};
  const MutexLock lock(mutex_);
  if (connections_.size() == kConnectionsMax) {
    return Fail(Code::kMissing, Reason::kHostBusy,
                "{} clients keep results on this host already; end some", kConnectionsMax);
  }
  connections_[connection];
  return connection;
}

void KeptResults::Close(const Connection& connection) {
  const MutexLock lock(mutex_);
  connections_.erase(connection);
}

Status KeptResults::Append(KeptResult& result, std::string_view bytes) {
  Result<std::shared_ptr<void>> room = memory_.Reserve(bytes.size());
  if (!room.ok()) {
    return Fail(Code::kInvalid, Reason::kTooLarge,
                "this host's kept results may have {} in all; keep less, forget another, or raise "
                "memory_limit",
                FormatSize(memory_.bytes_max()));
  }
  result.memory.push_back(*std::move(room));
  result.stream += bytes;
  return {};
}

Result<KeptByName> KeptResults::Of(const Connection& connection) {
  const MutexLock lock(mutex_);
  LACUNA_ASSIGN(const KeptByName* kept, FindLocked(connection));
  return *kept;
}

Status KeptResults::Put(const Connection& connection, const std::string& name, KeptResult result) {
  const MutexLock lock(mutex_);
  LACUNA_ASSIGN(KeptByName* const kept, FindLocked(connection));
  if (kept->size() == kNamesEachMax && !kept->contains(name)) {
    return Fail(Code::kInvalid, Reason::kTooLarge, "a client may keep {} results; forget some",
                kNamesEachMax);
  }
  (*kept)[name] = std::make_shared<const KeptResult>(std::move(result));
  return {};
}

Status KeptResults::Forget(const Connection& connection, const std::string& name) {
  const MutexLock lock(mutex_);
  LACUNA_ASSIGN(KeptByName* const kept, FindLocked(connection));
  if (kept->erase(name) > 0) return {};
  return Fail(Code::kNotFound, Reason::kNoSuchTable, "no result is kept as '{}'", Printable(name));
}

Result<KeptByName*> KeptResults::FindLocked(const Connection& connection) {
  const auto found = connections_.find(connection);
  if (found != connections_.end()) return &found->second;
  return Fail(
      Code::kNotFound, Reason::kNoSuchConnection,
      "the results that this client kept are gone, as after the host's restart; keep them again");
}

}  // namespace lacuna::host
