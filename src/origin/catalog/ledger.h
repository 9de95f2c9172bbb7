// This origin's copy of the catalog: the commit records from which a lost catalog is rebuilt.
#pragma once

#include <atomic>
#include <map>
#include <memory>
#include <mutex>
#include <string>
#include <unordered_map>
#include <vector>

#include "origin/catalog/records.h"
#include "origin/catalog/sqlite_store.h"

namespace lacuna::origin {

struct History {
  TableState state;
  std::vector<Record> records;  // Version n is records[n - 1], up to the head.
  std::unordered_map<std::string, uint64_t> by_commit_id;

  bool Contains(uint64_t number, const Digest& root) const {
    return number == 0 || (number <= records.size() && records[number - 1].root == root);
  }
};

// Thread-safe. It is read and changed in memory, and only Flush() waits for the disk. It is only
// as fresh as the last Catalog::Refresh().
class Ledger {
 public:
  // A damaged ledger is set aside, and starts empty.
  static Result<std::unique_ptr<Ledger>> Open(FileSystem& file_system, const Path& path);

  // Calls `reader`, which must be brief, with the table's history; an empty one if it has none.
  template <typename Reader>
  auto Read(const std::string& table, const Reader& reader) const {
    const std::scoped_lock lock(mutex_);
    const auto found = tables_.find(table);
    return reader(found == tables_.end() ? empty_ : found->second.history);
  }
  TableState StateOf(const std::string& table) const;
  std::vector<Record> Records(const std::string& table, uint64_t first, uint64_t count) const;
  Summary Summarize() const;
  Roster roster() const;
  // Whether it has ever copied the whole catalog. An empty ledger that has not proves nothing.
  bool whole() const { return whole_; }
  // Rises with each change to a head, a retention or the roster.
  uint64_t changes() const { return changes_; }

  // `newest` end at the new head, and replace whatever had their numbers or later ones.
  void Update(const std::string& table, const TableState& state, std::vector<Record> newest);
  void Update(const Roster& roster);
  void MarkWhole() { whole_ = true; }

  // Makes every change so far durable.
  Status Flush();

 private:
  struct Table {
    History history;
    uint64_t flushed_records = 0;
    bool flushed = true;
  };

  static Result<std::unique_ptr<Ledger>> Load(FileSystem& file_system, const Path& path);
  explicit Ledger(std::unique_ptr<SqliteStore> store) : store_(std::move(store)) {}

  void TakeChanges();

  mutable std::mutex mutex_;
  const History empty_;
  std::map<std::string, Table> tables_;
  Roster roster_;
  bool roster_flushed_ = true;
  std::atomic<bool> whole_ = false;
  std::atomic<uint64_t> changes_ = 0;

  std::mutex flush_mutex_;
  const std::unique_ptr<SqliteStore> store_;
  std::map<std::string, std::string> unwritten_;  // Outlives a failed Flush().
  bool whole_flushed_ = false;
};

}  // namespace lacuna::origin
