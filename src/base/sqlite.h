// SQLite over the file seam. A commit that returns success is durable.
#pragma once

#include <concepts>
#include <cstdint>
#include <functional>
#include <map>
#include <memory>
#include <string>
#include <string_view>

#include "base/file.h"
#include "base/hash.h"
#include "base/result.h"

struct sqlite3;
struct sqlite3_stmt;

namespace lacuna {

// One row of a result, valid during the callback. Columns count from 0.
class SqlRow {
 public:
  explicit SqlRow(sqlite3_stmt* statement) : statement_(statement) {}

  int64_t Int(int column) const;
  uint64_t Uint(int column) const { return static_cast<uint64_t>(Int(column)); }
  std::string_view Bytes(int column) const;
  // All zeros unless the column holds 32 bytes.
  Digest Hash(int column) const { return Digest::FromBytes(Bytes(column)).value_or(Digest{}); }

 private:
  sqlite3_stmt* statement_;
};

// One connection, in write-ahead mode, with a lock that keeps other processes out.
// Not thread-safe. Statements are prepared once and kept. Parameters are integers, or strings and
// digests, which are bound as blobs. A damaged database gives kCorrupt and a full disk kNoSpace.
class Database {
 public:
  using RowHandler = std::function<void(const SqlRow&)>;
  enum class Readers : uint8_t { kNone, kAllowed };

  // Opens or creates the file, and runs `schema` (any number of statements) if it is new. A
  // database whose stored format number is not `format_version` is refused as kInvalid. One whose
  // stored schema is not `schema` to the letter is damaged, so that text is part of the format. The
  // caller must have locked the folder against other processes.
  static Result<std::unique_ptr<Database>> Open(FileSystem& file_system, const Path& path,
                                                int format_version, const std::string& schema,
                                                Readers readers = Readers::kNone);
  // A second connection to a database that is open with kAllowed, and must stay so until this one
  // ends. It reads what has been committed, without waiting for a write or a sync.
  static Result<std::unique_ptr<Database>> OpenReader(FileSystem& file_system, const Path& path);
  Database(const Database&) = delete;
  Database& operator=(const Database&) = delete;
  ~Database();

  // `on_row` may run other statements, but not this one.
  template <typename... Parameters>
  Status Query(std::string_view sql, const RowHandler& on_row, const Parameters&... parameters) {
    LACUNA_ASSIGN(sqlite3_stmt* const statement, Prepare(sql));
    [[maybe_unused]] int index = 0;
    (Bind(statement, ++index, parameters), ...);
    return Step(statement, on_row);
  }

  template <typename... Parameters>
  Status Run(std::string_view sql, const Parameters&... parameters) {
    return Query(sql, [](const SqlRow&) {}, parameters...);
  }

  // Commits what `body` did if it succeeds, and otherwise rolls it back.
  Status Transaction(const std::function<Status()>& body);

  // How many rows the last statement changed.
  int64_t Changes() const;

 private:
  Database(sqlite3* connection, Path path) : connection_(connection), path_(std::move(path)) {}

  static Result<std::unique_ptr<Database>> Connect(FileSystem& file_system, const Path& path);
  Status Initialize(int format_version, const std::string& schema);
  Status CheckSchema(const std::string& schema);
  Result<std::string> SchemaText();
  Status RunScript(const std::string& sql);
  Result<sqlite3_stmt*> Prepare(std::string_view sql);
  Status Step(sqlite3_stmt* statement, const RowHandler& on_row);
  Status Checked(int code) const;

  static void BindInt(sqlite3_stmt* statement, int index, int64_t value);
  static void Bind(sqlite3_stmt* statement, int index, std::integral auto value) {
    BindInt(statement, index, static_cast<int64_t>(value));
  }
  static void Bind(sqlite3_stmt* statement, int index, std::string_view value);
  static void Bind(sqlite3_stmt* statement, int index, const Digest& value) {
    Bind(statement, index, value.view());
  }

  sqlite3* connection_;
  Path path_;
  std::map<std::string, sqlite3_stmt*, std::less<>> statements_;
};

}  // namespace lacuna
