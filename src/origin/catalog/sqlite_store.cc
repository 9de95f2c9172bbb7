#include "origin/catalog/sqlite_store.h"

#include <algorithm>
#include <utility>

#include "origin/catalog/keys.h"
#include "origin/catalog/spending.h"
#include "origin/store/database.h"
#include "origin/store/spare_room.h"

namespace lacuna::origin {
namespace {

constexpr const char* kSchema =
    "CREATE TABLE entries (key BLOB PRIMARY KEY, value BLOB, checksum INTEGER) WITHOUT ROWID";

uint64_t Checksum(const Entry& entry) { return FastHash(entry.value, FastHash(entry.key)); }

}  // namespace

Result<std::unique_ptr<SqliteStore>> SqliteStore::Open(FileSystem& file_system, const Path& path) {
  LACUNA_ASSIGN(auto database, OpenChecked(file_system, path, kSchema));
  std::unique_ptr<SqliteStore> store(new SqliteStore(file_system, std::move(database), path));
  const MutexLock lock(store->mutex_);
  LACUNA_TRY(store->VisitLocked("", "\xff\xff", [](const Entry&) {}));
  return store;
}

Result<CatalogStore::Scanned> SqliteStore::Scan(StoreSession /*session*/, std::string_view from,
                                                std::string_view to) {
  const MutexLock lock(mutex_);
  Scanned scanned{.revision = revision_};
  LACUNA_TRY(
      VisitLocked(from, to, [&](Entry entry) { scanned.entries.push_back(std::move(entry)); }));
  return scanned;
}

Status SqliteStore::VisitLocked(std::string_view from, std::string_view to,
                                const std::function<void(Entry)>& visit) {
  bool intact = true;
  LACUNA_TRY(database_->Query(
      "SELECT key, value, checksum FROM entries WHERE key >= ? AND key < ? ORDER BY key",
      [&](const SqlRow& row) {
        Entry entry{std::string(row.Bytes(0)), std::string(row.Bytes(1))};
        intact = intact && Checksum(entry) == row.Uint(2);
        visit(std::move(entry));
      },
      from, to));
  if (intact) return {};
  return Fail(Code::kCorrupt, Reason::kDamagedDatabase, "database {}: an entry fails its checksum",
              path_.string());
}

Result<std::string> SqliteStore::Get(const std::string& key) {
  const MutexLock lock(mutex_);
  return GetLocked(key);
}

Result<std::string> SqliteStore::GetLocked(const std::string& key) {
  std::string value;
  LACUNA_TRY(VisitLocked(key, key + '\0', [&](Entry entry) { value = std::move(entry.value); }));
  return value;
}

Result<std::optional<std::vector<Entry>>> SqliteStore::Changes(StoreSession /*session*/,
                                                               int64_t after, int64_t through) {
  const MutexLock lock(mutex_);
  const int64_t forgotten = revision_ - std::ssize(changes_);
  if (after < forgotten) return std::nullopt;
  std::vector<Entry> writes;
  for (; after < through; ++after) {
    std::ranges::copy(changes_.at(after - forgotten), std::back_inserter(writes));
  }
  return writes;
}

Result<bool> SqliteStore::Swap(StoreSession /*session*/, const Transaction& transaction) {
  const MutexLock lock(mutex_);
  for (const Entry& entry : transaction.expected) {
    LACUNA_ASSIGN(const std::string value, GetLocked(entry.key));
    if (value != entry.value) return false;
  }
  for (const Entry& entry : transaction.exceeded) {
    LACUNA_ASSIGN(const std::string value, GetLocked(entry.key));
    if (value.empty() || value >= entry.value) return false;
  }
  auto changes = std::exchange(changes_, {});  // A write that fails may yet have happened.
  LACUNA_TRY(WriteLocked(transaction.writes, transaction.erasures));
  changes_ = std::move(changes);
  changes_.push_back(transaction.writes);
  if (std::ssize(changes_) > kChangesMax) changes_.pop_front();
  return true;
}

Status SqliteStore::Put(const std::vector<Entry>& entries) {
  const MutexLock lock(mutex_);
  changes_.clear();
  return WriteLocked(entries, {});
}

Status SqliteStore::WriteLocked(const std::vector<Entry>& entries,
                                const std::vector<Transaction::Range>& erasures) {
  const auto write = [&]() LACUNA_REQUIRES(mutex_) -> Status {
    for (const Entry& entry : entries) {
      LACUNA_TRY(database_->Run("INSERT OR REPLACE INTO entries VALUES (?, ?, ?)", entry.key,
                                entry.value, Checksum(entry)));
      if (IsOfSwitchedRoster(entry)) LACUNA_TRY(MarkSwitched(*database_));
    }
    for (const Transaction::Range& range : erasures) {
      LACUNA_TRY(
          database_->Run("DELETE FROM entries WHERE key >= ? AND key < ?", range.from, range.to));
    }
    return {};
  };
  Status status = database_->Transaction(write);
  const auto is_full = [&] { return !status && status.error().code == Code::kNoSpace; };
  // A log that the database has taken in is written over, so repeated writes need no more room.
  const auto reuse_log = [&]() LACUNA_REQUIRES(mutex_) {
    return database_->Run("PRAGMA wal_checkpoint").ok();
  };
  if (is_full() && reuse_log()) status = database_->Transaction(write);
  Spender spender = Spender::kAdds;
  for (size_t i = 0; is_full() && i < entries.size(); ++i) {
    const Result<std::string> before = GetLocked(entries[i].key);
    if (before) spender = std::max(spender, SpenderOf(entries[i], *before));
  }
  while (is_full() && YieldSpareRoom(file_system_, path_.parent_path(), spender)) {
    // Taking in a long log could use up the room that the write itself needs.
    if (spender != Spender::kAdds || reuse_log()) status = database_->Transaction(write);
  }
  ++revision_;
  return status;
}

}  // namespace lacuna::origin
