// Asks the origins whether tables have the names of some views, while the query goes on.
#pragma once

#include <cstdint>
#include <optional>
#include <set>
#include <span>
#include <stop_token>
#include <string>

#include "base/executor.h"
#include "base/result.h"
#include "host/freshness/heads.h"

namespace lacuna::host {

// For one thread. Destroying it ends the question.
class TableCheck {
 public:
  using Names = std::set<std::string>;

  // The host's grants must cover the names. A table whose last known version is among `dropped`
  // counts as none until an origin says otherwise. One that `tag` names, or that may have
  // been there at `time_ms`, counts even if it is dropped.
  TableCheck(Heads& heads, Names names, const std::stop_token& stop,
             std::span<const format::Token> dropped = {}, std::string tag = "",
             std::optional<int64_t> time_ms = {});
  TableCheck(const TableCheck&) = delete;
  TableCheck& operator=(const TableCheck&) = delete;
  ~TableCheck() { end_.request_stop(); }

  const Names& names() const { return names_; }
  // Those that are tables: by what this host has seen, until one of the calls below knows better.
  const Names& tables() const { return tables_; }

  // Waits until the host counts as offline at most, and then goes on without the origins.
  void AwaitBriefly();
  // Refuses as stale if no origin answers.
  Status Await();

 private:
  Result<Names> Ask(const net::Limit& limit) const;
  void Take(const Result<Names>& reply);

  Heads& heads_;
  const Names names_;
  const std::string tag_;
  const std::optional<int64_t> time_ms_;
  const Deadline deadline_ = After(kConfirmTimeout);
  Names tables_;
  bool awaited_ = false;
  bool confirmed_ = false;
  std::stop_source end_;
  std::stop_callback<std::function<void()>> cancel_;
  BackgroundValue<Result<Names>> first_reply_;
};

}  // namespace lacuna::host
