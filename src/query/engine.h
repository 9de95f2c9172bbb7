// Read-only SQL over pinned versions. docs/sql.md describes the language and what gets fetched.
#pragma once

#include <cstddef>
#include <cstdint>
#include <filesystem>
#include <memory>
#include <stop_token>
#include <string>
#include <vector>

#include "base/result.h"
#include "query/source.h"

// The Arrow C data interface.
struct ArrowArray;
struct ArrowArrayStream;
struct ArrowSchema;

namespace lacuna::query {

class ReuseStore;
struct Definitions;

inline constexpr size_t kSqlBytesMax = size_t{4} << 20;

struct EngineOptions {
  // For all queries together: operators, chunks being decoded and users' tables.
  uint64_t memory_bytes_max = uint64_t{4} << 30;
  // A query that would take the process past OwnAllowance() fails as out_of_memory.
  bool heeds_allowance = false;
  // The footers that one scan keeps at a time. A scan that needs more is several fills.
  uint64_t scan_footer_bytes_max = uint64_t{512} << 20;
  // 0 means one for each core. The thread that calls Run counts as one. There are fewer if
  // that would leave each under 192 MiB of memory.
  size_t threads = 0;
  // A private folder for sorts, joins and windows that outgrow memory. The engine creates it when
  // needed. If it is empty, such queries fail.
  std::filesystem::path spill_folder;
  uint64_t spill_bytes_max = uint64_t{16} << 30;
  bool reuse = false;  // Whether its requests are to come with a ReuseStore.
};

enum class Mode : uint8_t {
  kRun,
  kExplain,     // Tells the source what the query needs, and starts no fill.
  kFetch,       // Makes the query's fills, and runs it only if they depend on data.
  kCheck,       // Has no SQL. Its advice is the problem of each definition, or an empty string.
  kPrecompute,  // Only leaves its partials in the ReuseStore, and takes one thread.
  kBind,        // Only checks the SQL, and pins its tables.
};

// Streams in a request are read during Run and stay the caller's to release.
struct UserTable {
  std::string name;  // hides a published table of the same name
  ArrowArrayStream* rows = nullptr;
  bool is_kept = false;     // It is the answer to a request with `keeps`.
  bool* is_read = nullptr;  // If given, it is set once the SQL is found to read the table.
};

enum class IntegerDivision : uint8_t { kRefused, kWhole, kFractional };

// How a request's SQL is read. By default it is Lacuna's, and the other members mean nothing.
struct Dialect {
  bool postgres = false;  // see postgres/dialect.h
  IntegerDivision integer_division = IntegerDivision::kRefused;
  // Runs nothing. The answer has no rows, and the columns that postgres::Describe gives.
  bool describes = false;
  uint64_t now_micros = 0;  // What now() gives, unless it is 0.
};

// With a token, its table has only the rows that came since that version, or those that went.
struct ChangedRows {
  std::string since;
  bool removed = false;
};

struct Request {
  std::string sql;
  // One row, whose columns are named 1, 2, ... for `?` and `$1`, or after `$name`. May be null.
  ArrowArrayStream* parameters = nullptr;
  std::string time_zone = "UTC";
  std::vector<UserTable> tables;
  Mode mode = Mode::kRun;
  // Queries that other engines are running. With many, this one reads less far ahead.
  uint64_t rivals = 0;
  // In place of the options', for an engine that runs one query at a time.
  std::optional<uint64_t> spill_bytes_max;
  Dialect dialect;
  ReuseStore* reuse = nullptr;  // With none, everything is computed afresh, to the same bits.
  Definitions* definitions = nullptr;  // Run notes which of them it uses.
  ChangedRows changed;
  uint64_t read_last = 0;  // A bit for each joined scan: see plan/join_sides.h.
  bool keeps = false;      // The schema records the SQL types, which Arrow would lose.
};

// Tells whether the answer is also that of other versions than the query has pinned.
class Prover {
 public:
  virtual ~Prover() = default;

  // False if any new row in any of its tables may change the answer.
  virtual bool MayProve() = 0;
  // `later` would take the place of the version that was pinned by its table's plain name.
  virtual bool SameAnswerAt(const format::Root& later) = 0;
};

// Receives the answer in Mode::kRun, on the thread that called Run. Before each call, every fill
// started so far is durable. The sink takes ownership of each struct by moving from it, as Arrow's
// import functions do; the engine releases one that is left. Batches may outlive Run and the
// engine. An error ends the query, and Run returns it unchanged.
class Sink {
 public:
  virtual ~Sink() = default;

  // Before Begin. The sink may use the prover during its other calls.
  virtual void TakeProver(Prover& /*prover*/) {}
  // Called once, when the first batch is ready or the result is known to be empty.
  virtual Status Begin(ArrowSchema* schema) = 0;
  // A struct array of at least one row, and of about 64,000 rows or 4 MB at most.
  virtual Status Write(ArrowArray* batch) = 0;
  // The answer is whole. The engine then only frees what it used, and ends its fills.
  virtual Status End(uint64_t /*rows*/) { return {}; }
};

// How the chunks given to Source::Explain relate to those that a run would need.
enum class Foresight : uint8_t {
  kExact,
  kAtMost,   // Values found during the run, such as a join's keys, may rule more out.
  kAtLeast,  // The run starts with these, and goes on until it has its rows.
};

struct Outcome {
  uint64_t rows = 0;                        // given to the sink
  Foresight foresight = Foresight::kExact;  // in Mode::kExplain
  std::vector<std::string> advice;          // likewise: sentences on how it could need less
};

// Gives the system what the allocators of this process have been given back, and keep.
void ReturnFreedMemory();

// Thread-safe. It starts its threads and takes its memory at the first query.
class Engine {
 public:
  explicit Engine(EngineOptions options);
  Engine(const Engine&) = delete;
  Engine& operator=(const Engine&) = delete;
  // No call may be running.
  ~Engine();

  const EngineOptions& options() const;

  // These two do now what the first query would otherwise do. The first starts no thread, so the
  // process may fork after it.
  Status Open();
  Status Start();

  // Answers one statement. On success every fill is durable and the sink has had the whole answer.
  // Its own errors are kCancelled, kMissing (out_of_memory) and kInvalid (bad_sql, not_read_only,
  // forbidden, sql_too_long, bad_parameters, bad_table, bad_time_zone).
  Result<Outcome> Run(const Request& request, Source& source, Sink& sink,
                      const std::stop_token& stop);

 private:
  class Impl;
  std::unique_ptr<Impl> impl_;
};

}  // namespace lacuna::query
