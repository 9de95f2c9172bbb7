// etcd keeps only each table's last records, and origins get the rest from each other. The only
// origin of a tier has nobody to ask, so it keeps them twice, as a lone origin does and in the same
// file. Core::Open() rebuilds a damaged ledger from that.
#pragma once

#include <cstdint>
#include <map>
#include <memory>
#include <string>

#include "origin/catalog/ledger.h"
#include "origin/catalog/sqlite_store.h"

namespace lacuna::origin {

inline constexpr const char* kCatalogFile = "catalog.db";

// Not thread-safe.
class LedgerCopy {
 public:
  LedgerCopy(FileSystem& file_system, const Path& data, const Ledger& ledger)
      : file_system_(file_system), path_(data / kCatalogFile), ledger_(ledger) {}

  // Copies what is new, if the tier has one active origin. It logs a failure.
  void Tick();

 private:
  Status CopyChanges();
  Status Copy(const History& history);

  FileSystem& file_system_;
  const Path path_;
  const Ledger& ledger_;
  std::unique_ptr<SqliteStore> store_;  // Null until it is needed.
  std::map<std::string, TableState> copied_;
  uint64_t changes_seen_ = 0;
  bool is_failing_ = false;
};

}  // namespace lacuna::origin
