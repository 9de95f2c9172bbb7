// The versions that one run of a query reads.
#pragma once

#include <map>
#include <mutex>
#include <set>
#include <span>
#include <stop_token>
#include <string>
#include <vector>

#include "base/result.h"
#include "format/token.h"
#include "host/freshness/heads.h"
#include "host/json.h"

namespace lacuna::host {

// The versions that a user named, by table.
using NamedVersions = std::map<std::string, format::VersionName>;

// Fails if a name is malformed, or a table is given two versions.
Result<NamedVersions> ParseNamedVersions(std::span<const std::string> names);

// Thread-safe. Its arguments must outlive it.
class Versions {
 public:
  Versions(Heads& heads, const NamedVersions& named, std::stop_token stop);

  Result<std::vector<std::string>> ListTables();
  // Pins each table at its named version, or else at its latest, asking for all at the same time.
  Result<std::vector<Pinned>> Pin(std::span<const std::string> tables);

  // Call when a fill has to fetch for this table. Fails if its named version has expired.
  Status CheckMayFetch(const std::string& table);
  // The error, or the expiry of a version if that is what lies behind it.
  Error Diagnose(Error error);

  // The last step before an answer leaves. Returns the sequence number of each table that is read
  // at its latest. Nothing can be pinned afterwards.
  Result<Json> Release();
  // Whether a run that ended in this error could succeed on newer versions.
  bool WorthRunningAgain(const Error& error) const;
  // Whether it could succeed after a wait.
  bool WorthWaiting(const Error& error) const;

  Json Tokens() const;
  Duration time_waited() const;
  // Of each table that was wanted at its latest.
  std::map<std::string, Heads::Confirmed> LastConfirmed() const;

 private:
  Result<Pinned> PinOne(const std::string& table, const net::Limit& limit);
  Status CheckUnusedNamesLocked();

  Heads& heads_;
  const NamedVersions& named_;
  const std::stop_token stop_;
  mutable std::mutex mutex_;
  std::map<std::string, Pinned> pinned_;
  std::set<std::string> wanted_latest_;
  std::set<std::string> checked_for_expiry_;
  Duration waited_{};
  bool latest_expired_ = false;
  bool released_ = false;
};

}  // namespace lacuna::host
