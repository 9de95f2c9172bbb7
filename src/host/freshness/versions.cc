#include "host/freshness/versions.h"

#include <algorithm>
#include <utility>

#include "base/parallel.h"
#include "base/text.h"
#include "format/instant.h"

namespace lacuna::host {
namespace {

constexpr size_t kVersionsAskedAtOnceMax = 64;
constexpr int kTimesOvertakenMax = 4;

// Which failure is the query's. "Missing" says that the versions are acceptable, so it yields to
// any other.
Status DecidingFailure(const std::vector<Status>& outcomes) {
  const auto rank = [](const Status& outcome) {
    if (outcome.ok()) return 0;
    return outcome.error().code == Code::kMissing ? 1 : 2;
  };
  return *std::ranges::max_element(outcomes, {}, rank);
}

std::vector<format::Token> OfTable(std::vector<format::Token> tokens, const std::string& table) {
  std::erase_if(tokens, [&](const format::Token& token) { return token.table != table; });
  return tokens;
}

Status CheckCanBeTag(const std::string& name) {
  if (format::CheckTagName(name).ok()) return {};
  if (format::LooksLikeInstant(name)) return format::ParseInstant(name).status();
  return Fail(Code::kInvalid, Reason::kBadVersion,
              "'{}' is not a version: give TABLE@NUMBER, a token, a tag, a time or a pin's name",
              Printable(name));
}

}  // namespace

Versions::Versions(Heads& heads, const NamedVersions& named, Hindsight& hindsight,
                   std::stop_token stop)
    : heads_(heads),
      named_(named),
      stop_(std::move(stop)),
      hindsight_(hindsight),
      latest_foreseen_(hindsight.latest.size()) {}

Result<std::vector<std::string>> Versions::ListTables() {
  const std::optional<format::VersionName>& at = named_.for_others;
  if (at && !at->time_ms) {
    std::set<std::string> tables;
    for (const format::Token& token : heads_.VersionsOfPin(at->tag)) tables.insert(token.table);
    if (!tables.empty()) return std::vector(tables.begin(), tables.end());
    LACUNA_TRY(CheckCanBeTag(at->tag));
  }
  const MutexLock lock(mutex_);
  const Clock::time_point start = Clock::now();
  auto names = heads_.ListTables({start + kConfirmTimeout - waited_, stop_}, at);
  waited_ += Clock::now() - start;
  return names;
}

Result<std::vector<Pinned>> Versions::Pin(std::span<const std::string> names) {
  const MutexLock lock(mutex_);
  LACUNA_CHECK(!answering_);
  std::vector<Wanted> named;
  bool ask_latest = false;
  for (const std::string& key : names) {
    if (pinned_.contains(key)) continue;
    if (key.find('@') != std::string::npos) {
      LACUNA_ASSIGN(format::VersionName name, format::VersionName::Parse(key));
      named.push_back({key, std::move(name)});
    } else if (std::optional<format::VersionName> name = named_.For(key)) {
      named.push_back({key, *std::move(name)});
    } else {
      hindsight_.latest.insert(key);
      ask_latest = ask_latest || !moment_.contains(key);
    }
  }

  const Clock::time_point start = Clock::now();
  const Status status = PinAllLocked(named, ask_latest, {start + kConfirmTimeout - waited_, stop_});
  waited_ += Clock::now() - start;
  LACUNA_TRY(status);
  std::vector<Pinned> versions;
  versions.reserve(names.size());
  for (const std::string& key : names) {
    if (moment_.contains(key)) pinned_.emplace(key, moment_.at(key));
    versions.push_back(pinned_.at(key));
  }
  return versions;
}

Status Versions::PinAllLocked(std::span<const Wanted> named, bool ask_latest,
                              const net::Limit& limit) {
  std::vector<Pinned> found(named.size());
  std::vector<Status> outcomes(named.size() + (ask_latest ? 1 : 0));
  // The caller holds the lock on behalf of all that run this.
  const auto pin = [&](size_t i) LACUNA_UNCHECKED -> Status {
    if (i == named.size()) return PinLatestLocked(limit);
    LACUNA_ASSIGN(found[i], PinNamed(named[i].name, limit));
    return {};
  };
  const auto task = [&](size_t i) { return outcomes[i] = pin(i); };
  if (!ParallelFor(outcomes.size(), kVersionsAskedAtOnceMax, task).ok()) {
    return DecidingFailure(outcomes);
  }
  for (size_t i = 0; i < named.size(); ++i) pinned_.emplace(named[i].key, std::move(found[i]));
  return {};
}

// A table that is met late is asked for together with the earlier ones. If those are still the
// latest, all are from this second moment.
Status Versions::PinLatestLocked(const net::Limit& limit) {
  const std::vector<std::string> tables(hindsight_.latest.begin(), hindsight_.latest.end());
  Result<std::vector<Pinned>> heads = heads_.PinLatest(tables, limit);
  if (!heads.ok()) {
    latest_expired_ = heads.error().reason == Reason::kVersionExpired;
    return heads.error();
  }
  for (Pinned& head : *heads) {
    const std::string table = head.token.table;
    if (pinned_.contains(table) && pinned_.at(table).token != head.token) {
      return Fail(Code::kStale, Reason::kOvertaken,
                  "{} changed while the query was planned; run it again", table);
    }
    moment_[table] = std::move(head);
  }
  return {};
}

Result<Pinned> Versions::PinNamed(const format::VersionName& name, const net::Limit& limit) const {
  if (name.tag.empty()) return heads_.PinNamed(name, limit);
  const std::vector<format::Token> in_pin = heads_.VersionsOfPin(name.tag);
  if (const auto own = OfTable(in_pin, name.table); !own.empty()) {
    const format::Token& token = own[std::min(hindsight_.pinned_versions_tried, own.size() - 1)];
    return heads_.PinNamed({token.table, token.number, token.root}, limit);
  }
  const Status is_tag = CheckCanBeTag(name.tag);
  Result<Pinned> tagged = is_tag.ok() ? heads_.PinNamed(name, limit) : is_tag.error();
  if (tagged.ok() || in_pin.empty()) return tagged;
  return Fail(Code::kNotFound, Reason::kNoSuchVersion,
              "the pin '{}' has no version of '{}'; add one with `lacuna fetch --pin`, or name one",
              Printable(name.tag), name.table);
}

// A pin that was added to at several versions may hold a query's chunks only at an older one. If
// its tables have different numbers of versions, it can't be told which belong together.
bool Versions::PinHasOlderVersionsLocked() const {
  std::set<size_t> counts;
  for (const auto& [key, pinned] : pinned_) {
    const std::string& table = pinned.token.table;
    const auto name = key == table ? named_.For(table) : *format::VersionName::Parse(key);
    if (!name || name->tag.empty()) continue;
    counts.insert(OfTable(heads_.VersionsOfPin(name->tag), table).size());
  }
  return counts.size() == 1 && *counts.begin() > hindsight_.pinned_versions_tried + 1;
}

Status Versions::CheckMayFetch(const std::string& table) {
  const MutexLock lock(mutex_);
  for (const auto& [key, pinned] : pinned_) {
    if (pinned.token.table != table || pinned.latest) continue;
    if (checked_for_expiry_.insert(key).second) {
      LACUNA_TRY(heads_.CheckStillServed(pinned.token, stop_));
    }
  }
  return {};
}

Error Versions::Diagnose(Error error) {
  const MutexLock lock(mutex_);
  for (const auto& [table, pinned] : pinned_) {
    Error cause = heads_.Diagnose(pinned.token, error, stop_);
    if (cause.reason == Reason::kVersionExpired) {
      latest_expired_ = latest_expired_ || pinned.latest;
      return cause;
    }
    if (cause.code == Code::kMissing) error = std::move(cause);
  }
  return error;
}

Result<Json> Versions::Release() {
  const MutexLock lock(mutex_);
  std::vector<Pinned> latest;
  for (const auto& [table, pinned] : pinned_) {
    if (pinned.latest) latest.push_back(pinned);
  }
  Json releases = Json::object();
  if (!latest.empty()) {
    LACUNA_TRY(CheckUnusedNamesLocked());
    LACUNA_ASSIGN(const uint64_t sequence, heads_.Release(latest, stop_));
    for (const Pinned& pinned : latest) releases[pinned.token.table] = sequence;
  }
  return releases;
}

void Versions::BeginAnswer() {
  const MutexLock lock(mutex_);
  answering_ = true;
}

// A version may be named for a table that the query does not read. But with a mistyped table, as
// in "tick@3", the user would be given the latest without noticing. Tokens are never typed.
Status Versions::CheckUnusedNamesLocked() {
  for (const auto& [table, name] : named_.by_table) {
    if (pinned_.contains(table) || name.root) continue;
    const Result<Pinned> unused = PinNamed(name, {After(kConfirmTimeout), stop_});
    if (unused.ok() || unused.error().code != Code::kNotFound) continue;
    if (unused.error().reason == Reason::kNoSuchTable || !name.tag.empty()) {
      return unused.error();
    }
  }
  return {};
}

bool Versions::PrepareToRunAgain(const Error& error) {
  const MutexLock lock(mutex_);
  if (answering_) return false;
  if (error.code == Code::kStale && (error.reason == Reason::kOvertaken || latest_expired_)) {
    // Each run that meets further tables is nearer to asking for them all at once.
    const bool met_more = latest_foreseen_ > 0 && hindsight_.latest.size() > latest_foreseen_;
    return met_more || hindsight_.times_overtaken++ < kTimesOvertakenMax;
  }
  const bool lacking = error.code == Code::kMissing || error.code == Code::kUnavailable ||
                       error.reason == Reason::kVersionExpired;
  if (!lacking || !PinHasOlderVersionsLocked()) return false;
  ++hindsight_.pinned_versions_tried;
  return true;
}

bool Versions::WorthWaiting(const Error& error) const {
  const MutexLock lock(mutex_);
  return !answering_ && error.reason == Reason::kHoldersDown;
}

Json Versions::Tokens() const {
  const MutexLock lock(mutex_);
  Json tokens = Json::object();
  for (const auto& [key, pinned] : pinned_) {
    const format::Token& token = pinned.token;
    const auto rivals = [&](const auto& other) {
      return other.second.token.table == token.table && other.second.token != token;
    };
    const auto plain = pinned_.find(token.table);
    const bool is_plain = plain != pinned_.end() && plain->second.token == token;
    const bool by_table = is_plain || std::ranges::none_of(pinned_, rivals);
    tokens[by_table ? token.table : std::format("{}@{}", token.table, token.number)] =
        token.ToString();
  }
  return tokens;
}

Duration Versions::time_waited() const {
  const MutexLock lock(mutex_);
  return waited_;
}

std::map<std::string, Heads::Confirmed> Versions::LastConfirmed() const {
  const MutexLock lock(mutex_);
  std::map<std::string, Heads::Confirmed> confirmed;
  for (const std::string& table : hindsight_.latest) {
    if (const auto last = heads_.Fallback(table)) confirmed.emplace(table, *last);
  }
  return confirmed;
}

}  // namespace lacuna::host
