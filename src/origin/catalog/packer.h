// The upkeep of an origin's databases of records: its ledger, and a lone origin's catalog.
#pragma once

#include <cstdint>
#include <map>
#include <set>
#include <string>

#include "origin/catalog/catalog_store.h"
#include "origin/catalog/ledger.h"

namespace lacuna::origin {

// Not thread-safe.
class Packer {
 public:
  Packer(CatalogStore& catalog, Ledger& ledger) : catalog_(catalog), ledger_(ledger) {}

  // Call it every second. It works for a part of that, and logs a failure.
  void Tick();
  // Whether one database has failed its first check, and the other, from which a start would
  // rebuild it, has passed.
  bool wants_restart() const;

 private:
  Status Work();

  CatalogStore& catalog_;
  Ledger& ledger_;
  uint64_t changes_seen_ = 0;
  std::map<std::string, uint64_t> packs_due_;  // By table, when it was last looked at.
  std::set<std::string> unpacked_;
  std::string last_failure_;
};

}  // namespace lacuna::origin
