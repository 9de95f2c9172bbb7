#pragma once

#include <atomic>
#include <deque>
#include <memory>

#include "base/mutex.h"
#include "base/sqlite.h"
#include "origin/catalog/catalog_store.h"

namespace lacuna::origin {

// This process has the file to itself, so there is one session. Each entry has a checksum, which
// SQLite's pages lack.
class SqliteStore final : public CatalogStore {
 public:
  static constexpr StoreSession kSession{1};

  // Reads every entry, and fails with kCorrupt if any is damaged. Of a large file in which no
  // damage has shown, it leaves that to Tidy().
  static Result<std::unique_ptr<SqliteStore>> Open(FileSystem& file_system, const Path& path);

  Result<Position> Probe() override { return Position{kSession, revision_}; }
  Result<Scanned> Scan(StoreSession session, std::string_view from, std::string_view to) override;
  Result<std::vector<Entry>> Read(StoreSession session, std::string_view from,
                                  std::string_view to) override;
  Result<std::optional<std::vector<Entry>>> Changes(StoreSession session, int64_t after,
                                                    int64_t through) override;
  Result<bool> Swap(StoreSession session, const Transaction& transaction) override;
  Result<bool> Pack(const std::string& table, const TableState& state) override;
  // Checks some entries that Open() did not, and gives back the space that packing has freed.
  Status Tidy() override;
  Check check() const override { return check_; }
  // Empty if the key holds nothing. It waits for no write.
  Result<std::string> Get(const std::string& key);
  // Writes any number of entries in one durable step, whatever was there.
  Status Put(const std::vector<Entry>& entries);

 private:
  SqliteStore(FileSystem& file_system, std::unique_ptr<Database> database, Path path)
      : file_system_(file_system), database_(std::move(database)), path_(std::move(path)) {}

  // The caller has the lock of `database`. A limit of -1 is none.
  Result<std::vector<Entry>> Select(Database& database, std::string_view from, std::string_view to,
                                    int64_t limit = -1);
  Status CheckSome();
  Status Vacuum();
  void NoteChangeLocked(std::deque<std::vector<Entry>> before, std::vector<Entry> writes)
      LACUNA_REQUIRES(mutex_);
  Result<std::string> GetLocked(const std::string& key) LACUNA_REQUIRES(mutex_);
  Status WriteLocked(const std::vector<Entry>& entries,
                     const std::vector<Transaction::Range>& erasures) LACUNA_REQUIRES(mutex_);

  FileSystem& file_system_;
  Mutex mutex_;
  const std::unique_ptr<Database> database_ LACUNA_PT_GUARDED_BY(mutex_);
  const Path path_;
  Mutex reading_;  // Never held with `mutex_`.
  std::unique_ptr<Database> reader_ LACUNA_PT_GUARDED_BY(reading_);
  std::optional<std::string> unchecked_from_;  // For Tidy().
  Check check_ = Check::kUnfinished;
  std::atomic<bool> is_suspect_ = false;
  std::atomic<bool> has_packed_ = false;
  std::atomic<int64_t> revision_ = 0;  // So that a probe never waits for a sync.
  // Of the last revisions, if Swap() made them.
  std::deque<std::vector<Entry>> changes_ LACUNA_GUARDED_BY(mutex_);
};

}  // namespace lacuna::origin
