#include "query/engine.h"

#include <mutex>
#include <optional>
#include <utility>

#include "base/mutex.h"
#include "base/parallel.h"
#include "base/temporary.h"
#include "base/text.h"
#include "duckdb/parallel/task_scheduler.hpp"
#include "duckdb/storage/buffer_manager.hpp"
#include "query/definition_catalog.h"
#include "query/execution.h"
#include "query/memory_cap.h"
#include "query/plan/fill_planner.h"
#include "query/plan/row_counts.h"
#include "query/postgres/dialect.h"
#include "query/query_state.h"
#include "query/reuse/repeatable.h"
#include "query/sandbox.h"
#include "query/scan/changed_rows.h"
#include "query/scan/chunk_decoders.h"
#include "query/scan/reach.h"
#include "query/scan/table_scan.h"
#include "query/schedulers.h"
#include "query/series/functions.h"
#include "query/spill_files.h"
#include "query/types/nanoseconds.h"

namespace lacuna::query {
namespace {

// Each thread of a sort keeps some 120,000 rows in memory, in several copies, and can't spill them.
constexpr uint64_t kMemoryPerThreadMin = uint64_t{128} << 20;
constexpr uint64_t kShareBytesMin = uint64_t{64} << 20;

// While it spills, DuckDB's allocator holds up to half as much again as DuckDB itself counts.
uint64_t CountedMemory(uint64_t memory_bytes) {
  return std::max(memory_bytes / 3 * 2, std::min(memory_bytes, kMemoryPerThreadMin));
}

uint64_t ThreadsAllowed(const EngineOptions& options) {
  return options.threads != 0 ? options.threads : CoreCount();
}

uint64_t SortingThreads(const EngineOptions& options) {
  return std::clamp<uint64_t>(CountedMemory(options.memory_bytes_max) / kMemoryPerThreadMin, 1,
                              ThreadsAllowed(options));
}

// Scans and the queue of results size themselves by the options' memory.
EngineOptions ShareOf(EngineOptions options, uint64_t rivals) {
  options.memory_bytes_max = std::max(options.memory_bytes_max / (rivals + 1),
                                      std::min(options.memory_bytes_max, kShareBytesMin));
  return options;
}

std::unique_ptr<duck::DuckDB> OpenDatabase(const EngineOptions& options) {
  duck::DBConfig config;
  config.options.maximum_memory = CountedMemory(options.memory_bytes_max);
  config.options.maximum_threads = 1;  // See StartThreads.
  // By default the allocator keeps hundreds of megabytes that it has been given back.
  config.options.allocator_bulk_deallocation_flush_threshold = options.memory_bytes_max / 16;
  config.options.allocator_flush_threshold =
      options.memory_bytes_max / 16 / SortingThreads(options);
  if (options.heeds_allowance) WatchAllocations(config);
  config.options.pin_threads = duck::ThreadPinMode::OFF;
  // Threads take turns at all queries' tasks, so a long scan does not keep them to itself.
  config.options.scheduler_process_partial = true;
  config.options.use_temporary_directory = !options.spill_folder.empty();
  config.options.temporary_directory = options.spill_folder;
  config.options.autoload_known_extensions = false;
  config.options.autoinstall_known_extensions = false;
  config.options.enable_external_file_cache = false;
  // Otherwise one query that hits a bug in DuckDB would fail all later ones.
  config.options.disable_database_invalidation = true;
  auto database = std::make_unique<duck::DuckDB>(nullptr, &config);

  duck::DatabaseInstance& instance = *database->instance;
  duck::BufferManager::GetBufferManager(instance).SetSwapLimit(options.spill_bytes_max);
  // Both default to the machine's.
  duck::DBConfig::GetConfig(instance).SetOption("TimeZone", duck::Value("UTC"));
  duck::DBConfig::GetConfig(instance).SetOption("Calendar", duck::Value("gregorian"));
  RegisterChunkFileSystem(instance);
  RegisterNanoseconds(instance);
  RegisterSeriesFunctions(instance);
  RegisterTableScan(instance);
  RegisterViewLookup(instance);
  RegisterChangedRows(instance);
  RegisterRowCounts(instance);
  RegisterFillPlanner(instance);
  postgres::RegisterDialect(instance);
  RegisterReach(instance);
  WatchUnrepeatableFunctions(instance);
  LockDown(instance);
  return database;
}

void StartThreads(duck::DatabaseInstance& instance, const EngineOptions& options) {
  duck::DBConfigOptions& settings = duck::DBConfig::GetConfig(instance).options;
  settings.maximum_threads = SortingThreads(options);
  instance.GetScheduler().SetThreads(settings.maximum_threads, settings.external_threads);
  instance.GetScheduler().RelaunchThreads();
  StartLightScheduler(instance, ThreadsAllowed(options));
}

Error Describe(const std::exception& exception, const EngineOptions& options) {
  const duck::ErrorData error(exception);
  const std::string& message = error.RawMessage();
  switch (error.Type()) {
    case duck::ExceptionType::OUT_OF_MEMORY:
      return Fail(Code::kMissing, Reason::kOutOfMemory,
                  "the query does not fit in the engine's {} of memory and {} of spill space; "
                  "narrow it, or raise the host's limits ({})",
                  FormatSize(options.memory_bytes_max),
                  FormatSize(options.spill_folder.empty() ? 0 : options.spill_bytes_max),
                  message.substr(0, message.find('\n')));
    case duck::ExceptionType::PERMISSION:
      return {Code::kInvalid, Reason::kForbidden, message};
    case duck::ExceptionType::IO:
      if (message.starts_with(kSpillDamaged)) return {Code::kIo, Reason::kSpoolDamaged, message};
      if (message.starts_with(kSpillDiskFull)) {
        return Fail(Code::kNoSpace, Reason::kDiskFull, "{}; free space, or narrow the query",
                    message);
      }
      return {Code::kIo, Reason::kEngineIo, message};
    case duck::ExceptionType::INTERNAL:
      return Fail(Code::kInvalid, Reason::kEngineBug,
                  "the SQL engine failed: {}; please report this query",
                  message.substr(0, message.find('\n')));
    default:
      return {Code::kInvalid, Reason::kBadSql, error.Message()};
  }
}

}  // namespace

class Engine::Impl {
 public:
  explicit Impl(EngineOptions options) : options_(std::move(options)) {}

  const EngineOptions& options() const { return options_; }

  Result<duck::DuckDB*> Database() {
    const MutexLock lock(mutex_);
    try {
      if (!database_) database_ = OpenDatabase(options_);
    } catch (const std::exception& exception) {
      return Fail(Code::kIo, Reason::kEngineStart, "the SQL engine did not start: {}",
                  duck::ErrorData(exception).RawMessage());
    }
    return database_.get();
  }

  Result<duck::DuckDB*> Start() {
    const Path& spill_folder = options_.spill_folder;
    LACUNA_ASSIGN(duck::DuckDB * database, Database());
    std::call_once(started_, [&] {
      duck::BufferManager::GetBufferManager(*database->instance)
          .SetTemporaryDirectory(spill_folder);
      RegisterSpillFiles(*database->instance, spill_folder,
                         [spill_folder]() -> Result<std::unique_ptr<File>> {
                           // A worker may not, and is handed its file.
                           std::ignore = PosixFileSystem().MakeDirectory(spill_folder);
                           return OpenTemporary(spill_folder);
                         });
      if (options_.heeds_allowance) HeedAllowance();
      StartThreads(*database->instance, options_);
    });
    return database;
  }

  Result<Outcome> Run(const Request& request, Source& source, Sink& sink,
                      const std::stop_token& stop) {
    LACUNA_ASSIGN(duck::DuckDB * database, Start());
    EngineOptions options = options_;
    options.spill_bytes_max = request.spill_bytes_max.value_or(options.spill_bytes_max);
    const EngineOptions share = ShareOf(options, request.rivals);
    const auto query = duck::make_shared_ptr<QueryState>(share, source);
    std::optional<Outcome> outcome;
    {
      duck::Connection connection(*database);
      QueryState::Attach(*connection.context, query);
      const std::stop_callback cancel(stop, [&] {
        query->Stop({Code::kCancelled, Reason::kCancelled, "the query was cancelled"});
        connection.Interrupt();
      });
      try {
        if (request.spill_bytes_max) {
          duck::BufferManager::GetBufferManager(*database->instance)
              .SetSwapLimit(options.spill_bytes_max);
        }
        outcome = Execute(*connection.context, request, sink);
      } catch (const std::exception& exception) {
        query->Stop(Locate(Describe(exception, options), exception, request.definitions));
        connection.Interrupt();
      }
      // Waits for the query's tasks.
      connection.context->Destroy();
    }
    query->Close();
    if (outcome) return *outcome;
    return *query->error();
  }

 private:
  const EngineOptions options_;
  std::once_flag started_;
  Mutex mutex_;
  std::unique_ptr<duck::DuckDB> database_ LACUNA_GUARDED_BY(mutex_);
};

Engine::Engine(EngineOptions options) : impl_(std::make_unique<Impl>(std::move(options))) {}

Engine::~Engine() = default;

const EngineOptions& Engine::options() const { return impl_->options(); }

Status Engine::Open() { return impl_->Database().status(); }

Status Engine::Start() { return impl_->Start().status(); }

Result<Outcome> Engine::Run(const Request& request, Source& source, Sink& sink,
                            const std::stop_token& stop) {
  return impl_->Run(request, source, sink, stop);
}

}  // namespace lacuna::query
