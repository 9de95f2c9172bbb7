#include "host/run/precomputer.h"

#include <spdlog/spdlog.h>

#include <algorithm>
#include <tuple>
#include <utility>

#include "base/clock.h"
#include "host/pool/pool.h"

namespace lacuna::host {
namespace {

constexpr size_t kRecurringMax = 32;
constexpr size_t kDueMax = 512;
constexpr size_t kQueryBytesMax = size_t{64} << 10;
// So a query that is not asked again costs little.
constexpr int kRunsPerAsk = 3;
// On a host that is never idle, one run starts in each such time.
constexpr Duration kIdleWaitMax = std::chrono::seconds(2);
constexpr Duration kIdleLookInterval = std::chrono::milliseconds(10);

size_t BytesOf(const QuerySpec& spec) {
  size_t bytes = spec.sql.size() + spec.params_json.size() + spec.params_stream.size();
  for (const NamedStream& table : spec.tables) bytes += table.stream.size();
  return bytes;
}

}  // namespace

bool Precomputer::Query::IsSame(const Query& other) const {
  const auto parts = [](const Query& query) {
    return std::tie(query.user.id, query.spec.sql, query.spec.params_json, query.spec.params_stream,
                    query.spec.tables, query.spec.time_zone, query.spec.dialect.postgres);
  };
  return parts(*this) == parts(other);
}

void Precomputer::Start(const Parts& parts) {
  const MutexLock lock(mutex_);
  parts_ = &parts;
}

void Precomputer::NoteRecurring(const QuerySpec& spec, const User& user,
                                std::set<std::string> tables) {
  if (BytesOf(spec) > kQueryBytesMax) return;
  Query query{spec, user, std::move(tables), kRunsPerAsk};
  const MutexLock lock(mutex_);
  std::erase_if(recurring_, [&](const Query& other) { return other.IsSame(query); });
  recurring_.push_front(std::move(query));
  if (recurring_.size() > kRecurringMax) recurring_.pop_back();
}

void Precomputer::NoteFetched(const std::string& table) {
  const MutexLock lock(mutex_);
  for (Query& query : recurring_) {
    if (!query.tables.contains(table)) continue;
    --query.runs_left;
    MakeDueLocked(query);
  }
  std::erase_if(recurring_, [](const Query& query) { return query.runs_left == 0; });
}

void Precomputer::RunOnce(const QuerySpec& spec, const User& user) {
  if (BytesOf(spec) > kQueryBytesMax) return;
  const MutexLock lock(mutex_);
  MakeDueLocked({spec, user});
}

void Precomputer::MakeDueLocked(const Query& query) {
  const auto is_same = [&](const Query& other) { return other.IsSame(query); };
  if (parts_ == nullptr || due_.size() == kDueMax || std::ranges::any_of(due_, is_same)) return;
  due_.push_back(query);
  if (!std::exchange(running_, true)) thread_.Run([this, parts = parts_] { RunDue(*parts); });
}

std::optional<Precomputer::Query> Precomputer::TakeDue() {
  const MutexLock lock(mutex_);
  running_ = !due_.empty() && !stop_.stop_requested();
  if (!running_) return std::nullopt;
  Query query = std::move(due_.front());
  due_.pop_front();
  return query;
}

void Precomputer::RunDue(const Parts& parts) {
  const std::stop_token stop = stop_.get_token();
  while (std::optional<Query> query = TakeDue()) {
    const Deadline patience_ends = After(kIdleWaitMax);
    while (parts.workers.busy() > 0 && Clock::now() < patience_ends) {
      if (!SleepFor(kIdleLookInterval, stop)) return;
    }
    QueryObserver quiet;
    const Status done = Precompute(parts, std::move(query->spec), {quiet, stop, query->user});
    if (!done.ok()) spdlog::debug("computing partials ahead: {}", done.error().message);
  }
}

}  // namespace lacuna::host
