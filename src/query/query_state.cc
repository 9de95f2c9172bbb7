#include "query/query_state.h"

#include <algorithm>

#include "duckdb/transaction/meta_transaction.hpp"
#include "query/types/file_types.h"

namespace lacuna::query {
namespace {

constexpr const char* kStateKey = "lacuna";

}  // namespace

void QueryState::Attach(duck::ClientContext& context, duck::shared_ptr<QueryState> state) {
  context.registered_state->Insert(kStateKey, std::move(state));
}

QueryState& QueryState::Of(duck::ClientContext& context) { return *Find(context); }

duck::shared_ptr<QueryState> QueryState::Find(duck::ClientContext& context) {
  return context.registered_state->Get<QueryState>(kStateKey);
}

void QueryState::TransactionBegin(duck::MetaTransaction& transaction, duck::ClientContext&) {
  if (dialect.now_micros != 0)
    transaction.start_timestamp = duck::timestamp_t(static_cast<int64_t>(dialect.now_micros));
}

void QueryState::Stop(Error error) {
  {
    const MutexLock lock(mutex_);
    if (!error_) error_ = std::move(error);
  }
  stop_.request_stop();
}

std::optional<Error> QueryState::error() const {
  const MutexLock lock(mutex_);
  return error_;
}

void QueryState::Check(const Status& status) {
  if (status.ok()) return;
  Stop(status.error());
  ThrowIfStopped();
}

void QueryState::ThrowIfStopped() const {
  // No SQL construct, such as TRY, catches this exception.
  if (stop_.stop_requested()) throw duck::InterruptException();
}

void QueryState::PinTables(std::vector<std::string> names) {
  const MutexLock lock(tables_mutex_);
  std::erase_if(names, [&](const std::string& name)
                           LACUNA_REQUIRES(tables_mutex_) { return tables_.contains(name); });
  if (names.empty()) return;
  ThrowIfStopped();
  auto roots = Take(source_.Resolve(names));
  for (size_t i = 0; i < names.size(); ++i) {
    auto table = std::make_shared<Table>(Table{.name = names[i], .root = std::move(roots[i])});
    table->types.reserve(table->root->columns.size());
    for (const format::Column& column : table->root->columns) {
      table->types.push_back(ParseType(column.type));
    }
    tables_[names[i]] = std::move(table);
  }
}

std::shared_ptr<const Table> QueryState::FindTable(const std::string& name) {
  PinTables({name});
  const MutexLock lock(tables_mutex_);
  return tables_.at(name);
}

bool QueryState::BeginSeries() {
  // A fetch is meant to leave all its chunks held.
  if (series_fill_bytes_ == 0 && mode == Mode::kRun)
    series_fill_bytes_ = Take(source_.BeginSeries());
  return series_fill_bytes_ > 0;
}

Status QueryState::CheckSize(const ScanSize& size) {
  const Status status = source_.CheckSize(size);
  return IsOverBudget(status) && BeginSeries() ? source_.CheckSize(size) : status;
}

std::optional<std::shared_ptr<SharedFill>> QueryState::StartFillIfItFits(
    const std::vector<format::FileChunks>& needs) {
  if (needs.empty()) return nullptr;
  if (series_fill_bytes_ == 0) {
    auto fill = TryStartFill(needs);
    if (!IsOverBudget(fill.status()) || !BeginSeries()) return Take(std::move(fill));
  }
  Check(source_.CheckSize(
      {.table = needs.front().table, .bytes_missing = Take(source_.MissingBytes(needs))}));
  return std::nullopt;
}

Result<std::shared_ptr<SharedFill>> QueryState::TryStartFill(std::vector<format::FileChunks> needs,
                                                             uint64_t series_bytes) {
  if (needs.empty()) return nullptr;
  LACUNA_ASSIGN(auto fill, source_.StartFill(std::move(needs), stop_.get_token()));
  auto shared = std::make_shared<SharedFill>(std::move(fill));
  const MutexLock lock(mutex_);
  std::erase_if(fills_, [](const auto& fill) { return fill.first.expired(); });
  fills_.emplace_back(shared, series_bytes);
  unfinished_.push_back(shared);
  return shared;
}

void QueryState::FinishFill(const std::shared_ptr<SharedFill>& shared) {
  MutexLock lock(mutex_);
  if (std::ranges::find(unfinished_, shared) == unfinished_.end()) return;
  lock.unlock();
  // A fill stays listed until it is durable, so that a second caller waits for it too.
  Check(shared->fill->Finish());
  lock.lock();
  std::erase(unfinished_, shared);
}

void QueryState::AbandonFill(const std::shared_ptr<SharedFill>& shared) {
  const MutexLock lock(mutex_);
  std::erase(unfinished_, shared);
}

void QueryState::FinishFills() {
  MutexLock lock(mutex_);
  std::vector<std::shared_ptr<SharedFill>> fills = unfinished_;
  lock.unlock();
  for (auto& shared : fills) FinishFill(std::exchange(shared, nullptr));
}

uint64_t QueryState::SeriesBytesOnDisk() const {
  const MutexLock lock(mutex_);
  uint64_t total = 0;
  for (const auto& [fill, bytes] : fills_) total += fill.expired() ? 0 : bytes;
  return total;
}

// The engine's threads have left the query, and a fill's end must not come under the lock.
void QueryState::Close() LACUNA_UNCHECKED {
  for (const auto& [weak, series_bytes] : fills_) {
    if (const auto shared = weak.lock()) shared->fill.reset();
  }
  unfinished_.clear();
}

}  // namespace lacuna::query
