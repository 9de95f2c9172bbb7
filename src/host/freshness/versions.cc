#include "host/freshness/versions.h"

#include <algorithm>
#include <utility>

#include "base/parallel.h"
#include "host/wire/request.h"

namespace lacuna::host {
namespace {

constexpr size_t kTablesAskedAtOnceMax = 64;

// Which failure is the query's. "Missing" says that the versions are acceptable, so it yields to
// any other.
size_t DecidingFailure(const std::vector<Result<Pinned>>& results) {
  const auto rank = [](const Result<Pinned>& result) {
    if (result.ok()) return 0;
    return result.error().code == Code::kMissing ? 1 : 2;
  };
  return std::ranges::max_element(results, {}, rank) - results.begin();
}

}  // namespace

Result<NamedVersions> ParseNamedVersions(std::span<const std::string> names) {
  NamedVersions named;
  for (const std::string& text : names) {
    LACUNA_ASSIGN(const format::VersionName name, format::VersionName::Parse(text));
    const auto [place, is_new] = named.emplace(name.table, name);
    if (!is_new && place->second != name) {
      return BadRequest("both {} and {} are named, but a query reads one version of a table",
                        place->second.ToString(), name.ToString());
    }
  }
  return named;
}

Versions::Versions(Heads& heads, const NamedVersions& named, std::stop_token stop)
    : heads_(heads), named_(named), stop_(std::move(stop)) {}

Result<std::vector<std::string>> Versions::ListTables() {
  const std::scoped_lock lock(mutex_);
  const Clock::time_point start = Clock::now();
  auto names = heads_.ListTables({start + kConfirmTimeout - waited_, stop_});
  waited_ += Clock::now() - start;
  return names;
}

Result<std::vector<Pinned>> Versions::Pin(std::span<const std::string> tables) {
  const std::scoped_lock lock(mutex_);
  LACUNA_CHECK(!released_);
  for (const std::string& table : tables) {
    if (!named_.contains(table)) wanted_latest_.insert(table);
  }

  const Clock::time_point start = Clock::now();
  const net::Limit limit{start + kConfirmTimeout - waited_, stop_};
  std::vector<Result<Pinned>> results(tables.size(), Pinned());
  const Status status = ParallelFor(tables.size(), kTablesAskedAtOnceMax, [&](size_t i) {
    results[i] = PinOne(tables[i], limit);
    return results[i].status();
  });
  waited_ += Clock::now() - start;

  if (!status.ok()) {
    const size_t i = DecidingFailure(results);
    latest_expired_ = results[i].error().reason == kVersionExpired && !named_.contains(tables[i]);
    return results[i].error();
  }
  std::vector<Pinned> versions;
  versions.reserve(tables.size());
  for (size_t i = 0; i < tables.size(); ++i) {
    versions.push_back(pinned_.emplace(tables[i], *results[i]).first->second);
  }
  return versions;
}

Result<Pinned> Versions::PinOne(const std::string& table, const net::Limit& limit) {
  const auto name = named_.find(table);
  if (name == named_.end()) return heads_.PinLatest(table, limit);
  return heads_.PinNamed(name->second, limit);
}

Status Versions::CheckMayFetch(const std::string& table) {
  const std::scoped_lock lock(mutex_);
  const Pinned& pinned = pinned_.at(table);
  if (pinned.latest || !checked_for_expiry_.insert(table).second) return {};
  return heads_.CheckStillServed(pinned.token, stop_);
}

Error Versions::Diagnose(Error error) {
  const std::scoped_lock lock(mutex_);
  for (const auto& [table, pinned] : pinned_) {
    Error cause = heads_.Diagnose(pinned.token, error, stop_);
    if (cause.reason == kVersionExpired) {
      latest_expired_ = latest_expired_ || pinned.latest;
      return cause;
    }
    if (cause.code == Code::kMissing) error = std::move(cause);
  }
  return error;
}

Result<Json> Versions::Release() {
  const std::scoped_lock lock(mutex_);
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
  released_ = true;
  return releases;
}

// A version may be named for a table that the query does not read. But with a mistyped table, as
// in "tick@3", the user would be given the latest without noticing. Tokens are never typed.
Status Versions::CheckUnusedNamesLocked() {
  for (const auto& [table, name] : named_) {
    if (pinned_.contains(table) || name.root) continue;
    const Result<Pinned> unused = heads_.PinNamed(name, {After(kConfirmTimeout), stop_});
    if (!unused.ok() && unused.error().reason == net::reason::kNoSuchTable) return unused.error();
  }
  return {};
}

bool Versions::WorthRunningAgain(const Error& error) const {
  const std::scoped_lock lock(mutex_);
  return !released_ && error.code == Code::kStale &&
         (error.reason == kOvertaken || latest_expired_);
}

bool Versions::WorthWaiting(const Error& error) const {
  const std::scoped_lock lock(mutex_);
  return !released_ && error.reason == kHoldersDown;
}

Json Versions::Tokens() const {
  const std::scoped_lock lock(mutex_);
  Json tokens = Json::object();
  for (const auto& [table, pinned] : pinned_) tokens[table] = pinned.token.ToString();
  return tokens;
}

Duration Versions::time_waited() const {
  const std::scoped_lock lock(mutex_);
  return waited_;
}

std::map<std::string, Heads::Confirmed> Versions::LastConfirmed() const {
  const std::scoped_lock lock(mutex_);
  std::map<std::string, Heads::Confirmed> confirmed;
  for (const std::string& table : wanted_latest_) {
    if (const auto last = heads_.LastConfirmed(table)) confirmed.emplace(table, *last);
  }
  return confirmed;
}

}  // namespace lacuna::host
