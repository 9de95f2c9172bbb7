// What the parts of the engine share while one query runs.
#pragma once

#include <atomic>
#include <map>
#include <memory>
#include <optional>
#include <span>
#include <stop_token>
#include <string>
#include <utility>
#include <vector>

#include "base/mutex.h"
#include "duckdb/main/client_context_state.hpp"
#include "duckdb/parser/tableref.hpp"
#include "query/duck.h"
#include "query/engine.h"
#include "query/io/arrow_input.h"

namespace lacuna::query {

class KnownMisses;
struct ScanShape;

// The version of a published table that this query has pinned.
struct Table {
  std::string name;  // as given to Source::Resolve
  std::shared_ptr<const format::Root> root;
  duck::vector<duck::LogicalType> types;  // of root->columns
};

// A fill that stays pinned for as long as a scan needs it. DuckDB's threads may let go of a scan
// after Run has returned, so QueryState::Close empties these first.
struct SharedFill {
  std::unique_ptr<fill::Fill> fill;
  // What NextComplete has given, for a scan that starts again. Only one scan at a time uses it.
  std::vector<fill::RowGroupRef> arrivals;
};

inline bool IsOverBudget(const Status& status) {
  return !status.ok() && status.error().reason == Reason::kOverBudget;
}

// Thread-safe, except for the public members, which only the thread that called Run may change.
class QueryState : public duck::ClientContextState {
 public:
  QueryState(const EngineOptions& options, Source& source) : options_(options), source_(source) {}

  static void Attach(duck::ClientContext& context, duck::shared_ptr<QueryState> state);
  static QueryState& Of(duck::ClientContext& context);
  // Null if the context runs no user's query.
  static duck::shared_ptr<QueryState> Find(duck::ClientContext& context);

  void TransactionBegin(duck::MetaTransaction& transaction, duck::ClientContext&) override;

  const EngineOptions& options() const { return options_; }
  Source& source() const { return source_; }

  // Ends the query with this error, unless it already has one, and wakes all that wait for a fill.
  void Stop(Error error);
  std::optional<Error> error() const;
  // Each stops the query and throws if given an error.
  void Check(const Status& status);
  template <typename T>
  T Take(Result<T> result) {
    Check(result.status());
    return *std::move(result);
  }
  void ThrowIfStopped() const;

  // 1, 2, 3, ...
  uint64_t NextSerial() { return ++serial_; }

  // Pins those of the tables that are not pinned yet, all in one call of the source.
  void PinTables(std::vector<std::string> names);
  std::shared_ptr<const Table> FindTable(const std::string& name);

  // A query whose chunks don't fit the disk budget together runs as a *series*: its scans make many
  // small fills, of about this size. It is 0 until then.
  uint64_t series_fill_bytes() const { return series_fill_bytes_; }
  // As the source's, but a scan that is too large for the budget begins a series.
  Status CheckSize(const ScanSize& size);

  // The fill is null if `needs` is empty.
  Result<std::shared_ptr<SharedFill>> TryStartFill(std::vector<format::FileChunks> needs,
                                                   uint64_t series_bytes = 0);
  // Empty if the query runs as a series, perhaps from now on. The fetch limit then allows `needs`.
  std::optional<std::shared_ptr<SharedFill>> StartFillIfItFits(
      const std::vector<format::FileChunks>& needs);
  void FinishFill(const std::shared_ptr<SharedFill>& shared);
  // For a fill that failed, and that the query can do without.
  void AbandonFill(const std::shared_ptr<SharedFill>& shared);
  // Returns once every fill started so far is durable.
  void FinishFills();
  // Of the fills of all its scans' series that have not been let go of.
  uint64_t SeriesBytesOnDisk() const;
  // Gives up all fills. No scan may be running.
  void Close();

  Mode mode = Mode::kRun;
  Dialect dialect;
  uint64_t read_last = 0;  // as in the Request
  ReuseStore* reuse = nullptr;
  // See scan/trial.h. It is given what a trial reads, and may return null.
  std::shared_ptr<KnownMisses> (*known_misses)(duck::ClientContext&, const ScanShape&) = nullptr;
  bool answering = false;                  // the sink has been called
  std::atomic<uint64_t> proven_bytes = 0;  // for ListNeedsToAwait
  Foresight foresight = Foresight::kExact;
  std::vector<std::string> advice;
  duck::case_insensitive_map_t<InputTable> user_tables;
  std::map<std::string, duck::unique_ptr<duck::TableRef>> scans_at_versions;  // version_syntax.h

 private:
  bool BeginSeries();

  const EngineOptions& options_;
  Source& source_;
  std::stop_source stop_;
  std::atomic<uint64_t> serial_ = 0;
  std::atomic<uint64_t> series_fill_bytes_ = 0;

  Mutex tables_mutex_;
  std::map<std::string, std::shared_ptr<const Table>> tables_ LACUNA_GUARDED_BY(tables_mutex_);

  mutable Mutex mutex_;
  std::optional<Error> error_ LACUNA_GUARDED_BY(mutex_);
  std::vector<std::shared_ptr<SharedFill>> unfinished_ LACUNA_GUARDED_BY(mutex_);
  // With the bytes of each that is one of a series.
  std::vector<std::pair<std::weak_ptr<SharedFill>, uint64_t>> fills_ LACUNA_GUARDED_BY(mutex_);
};

}  // namespace lacuna::query
