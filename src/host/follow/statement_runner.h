// Runs the statements of `lacuna follow` in the background, so that a slow one holds up nothing.
#pragma once

#include <cstdint>
#include <functional>
#include <map>
#include <memory>
#include <optional>
#include <stop_token>
#include <string>
#include <utility>
#include <vector>

#include "base/clock.h"
#include "base/result.h"
#include "format/token.h"
#include "host/follow/notices.h"
#include "host/follow/statements.h"

namespace lacuna::host::follow {

using StatementKey = std::pair<uint32_t, std::string>;
inline StatementKey KeyOf(const Statement& statement) { return {statement.user, statement.name}; }

// One thread makes all its calls. Destroying it stops the runs, and waits for them.
class StatementRunner {
 public:
  using Fetch = std::function<Status(const Statement&, const std::stop_token&)>;

  // `fetch` and then `on_end` are called on each run's own thread.
  StatementRunner(const Notices& notices, Fetch fetch, std::function<void()> on_end);
  StatementRunner(const StatementRunner&) = delete;
  StatementRunner& operator=(const StatementRunner&) = delete;
  ~StatementRunner();

  // Stops the runs of any others. Each of these will run again.
  void Adopt(const std::vector<Statement>& statements);
  // The outcome of each run that has ended since the last call.
  std::map<StatementKey, Status> TakeEnded();
  // Starts those whose tables have moved on. Returns when to call again, short of news or an end.
  Deadline Step();
  bool busy() const { return !runs_.empty(); }

 private:
  struct Run;
  struct Followed {
    Statement statement;
    std::vector<std::optional<format::Token>> heads;  // when its last run began
    Deadline retry_at = Deadline::max();
    Deadline started_at;
    Deadline rested_at;  // Until then, it does not run for a live table's sake.
  };

  Deadline DueAt(const Followed& followed) const;
  Deadline MakeRoom();
  void Start(Followed& followed);

  const Notices& notices_;
  const Fetch fetch_;
  const std::function<void()> on_end_;
  std::vector<Followed> followed_;
  std::vector<std::unique_ptr<Run>> runs_;  // oldest first
};

}  // namespace lacuna::host::follow
