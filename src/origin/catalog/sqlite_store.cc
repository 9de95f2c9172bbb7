#include "origin/catalog/sqlite_store.h"

#include "origin/store/database.h"

namespace lacuna::origin {
namespace {

constexpr const char* kSchema =
    "CREATE TABLE entries (key BLOB PRIMARY KEY, value BLOB, checksum INTEGER) WITHOUT ROWID";

uint64_t Checksum(const Entry& entry) { return FastHash(entry.value, FastHash(entry.key)); }

}  // namespace

Result<std::unique_ptr<SqliteStore>> SqliteStore::Open(FileSystem& file_system, const Path& path) {
  LACUNA_ASSIGN(auto database, OpenChecked(file_system, path, kSchema));
  std::unique_ptr<SqliteStore> store(new SqliteStore(std::move(database), path));
  LACUNA_TRY(store->Scan(kSession, "", "\xff\xff"));
  return store;
}

Result<std::vector<Entry>> SqliteStore::Scan(Session /*session*/, std::string_view from,
                                             std::string_view to) {
  const std::scoped_lock lock(mutex_);
  return ScanLocked(from, to);
}

Result<std::vector<Entry>> SqliteStore::ScanLocked(std::string_view from, std::string_view to) {
  std::vector<Entry> entries;
  bool intact = true;
  LACUNA_TRY(database_->Query(
      "SELECT key, value, checksum FROM entries WHERE key >= ? AND key < ? ORDER BY key",
      [&](const SqlRow& row) {
        entries.push_back({std::string(row.Bytes(0)), std::string(row.Bytes(1))});
        intact = intact && Checksum(entries.back()) == row.Uint(2);
      },
      from, to));
  if (intact) return entries;
  return Fail(Code::kCorrupt, "damaged_database", "database {}: an entry fails its checksum",
              path_.string());
}

Result<bool> SqliteStore::Swap(Session /*session*/, std::string_view expected,
                               const std::vector<Entry>& entries) {
  const std::scoped_lock lock(mutex_);
  const std::string& key = entries.front().key;
  LACUNA_ASSIGN(const auto found, ScanLocked(key, key + '\0'));
  if ((found.empty() ? "" : found.front().value) != expected) return false;
  LACUNA_TRY(PutLocked(entries));
  return true;
}

Status SqliteStore::Put(const std::vector<Entry>& entries) {
  const std::scoped_lock lock(mutex_);
  return PutLocked(entries);
}

Status SqliteStore::PutLocked(const std::vector<Entry>& entries) {
  Status status = database_->Transaction([&]() -> Status {
    for (const Entry& entry : entries) {
      LACUNA_TRY(database_->Run("INSERT OR REPLACE INTO entries VALUES (?, ?, ?)", entry.key,
                                entry.value, Checksum(entry)));
    }
    return {};
  });
  ++revision_;
  return status;
}

}  // namespace lacuna::origin
