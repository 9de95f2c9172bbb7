#include "origin/catalog/sqlite_store.h"

#include <algorithm>
#include <thread>
#include <utility>

#include "base/clock.h"
#include "origin/catalog/keys.h"
#include "origin/catalog/packs.h"
#include "origin/catalog/spending.h"
#include "origin/store/database.h"
#include "origin/store/spare_room.h"

namespace lacuna::origin {
namespace {

constexpr const char* kSchema =
    "CREATE TABLE entries (key BLOB PRIMARY KEY, value BLOB, checksum INTEGER) WITHOUT ROWID";

constexpr uint64_t kCheckedAtOnceBytesMax = uint64_t{16} << 20;
constexpr int64_t kCheckedEntriesAtOnce = 500;
constexpr Duration kCheckSlice = std::chrono::milliseconds(100);
constexpr uint64_t kPacksAtOnce = 4;
constexpr uint64_t kVacuumedBytesMax = uint64_t{64} << 20;

uint64_t Checksum(const Entry& entry) { return FastHash(entry.value, FastHash(entry.key)); }

// While it exists, the database is checked whole when it is opened.
Path SuspicionOf(const Path& path) { return path.string() + ".suspect"; }

Result<std::string> OnlyValue(Result<std::vector<Entry>> entries) {
  LACUNA_TRY(entries);
  return entries->empty() ? "" : std::move(entries->front().value);
}

}  // namespace

Result<std::unique_ptr<SqliteStore>> SqliteStore::Open(FileSystem& file_system, const Path& path) {
  LACUNA_ASSIGN(auto database,
                OpenUnchecked(file_system, path, kSchema, Database::Readers::kAllowed));
  LACUNA_ASSIGN(const FileInfo file, file_system.Stat(path));
  const bool is_suspect = file_system.Stat(SuspicionOf(path)).ok();
  const bool checks_now = is_suspect || file.size <= kCheckedAtOnceBytesMax;
  if (checks_now) LACUNA_TRY(CheckPages(*database, path));
  std::unique_ptr<SqliteStore> store(new SqliteStore(file_system, std::move(database), path));
  LACUNA_ASSIGN(store->reader_, Database::OpenReader(file_system, path));
  store->unchecked_from_.emplace();
  while (checks_now && store->unchecked_from_) LACUNA_TRY(store->CheckSome());
  if (is_suspect) LACUNA_TRY(file_system.Remove(SuspicionOf(path)));
  return store;
}

Result<std::vector<Entry>> SqliteStore::Select(Database& database, std::string_view from,
                                               std::string_view to, int64_t limit) {
  std::vector<Entry> entries;
  bool intact = true;
  Status read = database.Query(
      "SELECT key, value, checksum FROM entries WHERE key >= ? AND key < ? ORDER BY key LIMIT ?",
      [&](const SqlRow& row) {
        entries.push_back({std::string(row.Bytes(0)), std::string(row.Bytes(1))});
        intact = intact && Checksum(entries.back()) == row.Uint(2);
      },
      from, to, limit);
  if (read && intact) return entries;
  if (read) {
    read = Fail(Code::kCorrupt, Reason::kDamagedDatabase,
                "database {}: an entry fails its checksum", path_.string());
  }
  const bool may_be_damage = read.error().code == Code::kCorrupt || read.error().code == Code::kIo;
  if (may_be_damage && !is_suspect_.exchange(true)) {
    is_suspect_ = file_system_.WriteFile(SuspicionOf(path_), "").ok();
  }
  return read.error();
}

Result<CatalogStore::Scanned> SqliteStore::Scan(StoreSession /*session*/, std::string_view from,
                                                std::string_view to) {
  const MutexLock lock(mutex_);
  LACUNA_ASSIGN(std::vector<Entry> entries, Select(*database_, from, to));
  return Scanned{std::move(entries), revision_};
}

Result<std::vector<Entry>> SqliteStore::Read(StoreSession /*session*/, std::string_view from,
                                             std::string_view to) {
  const MutexLock lock(reading_);
  return Select(*reader_, from, to);
}

Result<std::string> SqliteStore::Get(const std::string& key) {
  return OnlyValue(Read(kSession, key, key + '\0'));
}

Result<std::string> SqliteStore::GetLocked(const std::string& key) {
  return OnlyValue(Select(*database_, key, key + '\0'));
}

Result<bool> SqliteStore::Pack(const std::string& table, const TableState& state) {
  const Transaction::Range due = KeysToPack(table, state);
  MutexLock reading(reading_);
  LACUNA_ASSIGN(const auto oldest, Select(*reader_, due.from, due.to, 1));
  reading.unlock();
  if (oldest.empty()) return false;
  LACUNA_ASSIGN(const Contents contents, Decode(oldest));
  const uint64_t from = PackOf(contents.records.at(table).begin()->first);
  Transaction packing;
  for (uint64_t pack = from; pack < std::min(from + kPacksAtOnce, PacksDue(state)); ++pack) {
    LACUNA_ASSIGN(const auto records, ReadRecords(*this, kSession, table, (pack * kPackRecords) + 1,
                                                  (pack + 1) * kPackRecords));
    if (records.size() != kPackRecords) return false;
    AddPack(table, records, packing);
  }
  const MutexLock lock(mutex_);
  auto changes = std::exchange(changes_, {});
  LACUNA_TRY(WriteLocked(packing.writes, packing.erasures));
  NoteChangeLocked(std::move(changes), {});  // To those who follow the store, it says nothing new.
  has_packed_ = true;
  return true;
}

Status SqliteStore::CheckSome() {
  const std::string from = std::exchange(unchecked_from_, std::nullopt).value_or("");
  const MutexLock lock(reading_);
  LACUNA_ASSIGN(const auto entries, Select(*reader_, from, "\xff\xff", kCheckedEntriesAtOnce));
  if (entries.empty()) {
    check_ = Check::kPassed;
  } else {
    unchecked_from_ = entries.back().key + '\0';
  }
  return {};
}

// Writes wait for it, so a large file only uses its free pages again.
Status SqliteStore::Vacuum() {
  const MutexLock lock(mutex_);
  bool is_due = false;
  LACUNA_TRY(database_->Query(
      "SELECT (page_count - freelist_count) * page_size, freelist_count * page_size "
      "FROM pragma_page_count, pragma_freelist_count, pragma_page_size",
      [&](const SqlRow& row) {
        is_due = row.Uint(0) <= std::min(kVacuumedBytesMax, row.Uint(1));
      }));
  if (!is_due) return {};
  LACUNA_TRY(database_->Run("VACUUM"));
  return database_->Run("PRAGMA wal_checkpoint(TRUNCATE)");
}

Status SqliteStore::Tidy() {
  for (const Deadline end = After(kCheckSlice); unchecked_from_ && Clock::now() < end;) {
    const Status checked = CheckSome();
    if (!checked && is_suspect_) check_ = Check::kFailed;
    LACUNA_TRY(checked);
    std::this_thread::yield();  // To a head check that waits for the connection.
  }
  return has_packed_.exchange(false) ? Vacuum() : Status();
}

void SqliteStore::NoteChangeLocked(std::deque<std::vector<Entry>> before,
                                   std::vector<Entry> writes) {
  changes_ = std::move(before);
  changes_.push_back(std::move(writes));
  if (std::ssize(changes_) > kChangesMax) changes_.pop_front();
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
  NoteChangeLocked(std::move(changes), transaction.writes);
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
      if (const auto format = FormatNeededFor(entry)) LACUNA_TRY(RaiseFormat(*database_, *format));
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
