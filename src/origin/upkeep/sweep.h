// Frees the copies on this origin that no kept version and no publish in progress needs.
#pragma once

#include <cstdint>
#include <set>
#include <string>
#include <vector>

#include "origin/core.h"

namespace lacuna::origin {

// What a table needs and what this origin has, as of the ledger when it was taken.
struct Inventory {
  TableState state;
  std::set<std::string> committed_stages;
  Graph::Closure needed;
  std::vector<BlobStore::Stored> stored;
  std::vector<Leases::Stage> stages;

  bool HasEnded(const Leases::Stage& stage) const {
    return stage.lapsed || committed_stages.contains(stage.name);
  }
};

Result<Inventory> TakeInventory(Core& core, const std::string& table);

// Returns the bytes freed. `inventory` only says whether there is anything to try: what goes is
// decided afresh. Frees nothing unless the catalog is reachable, checked against the ledgers and
// confirmed, and every kept version can be read. Only one thread may sweep or drop copies.
Result<uint64_t> Sweep(Core& core, const std::string& table, Inventory inventory);

}  // namespace lacuna::origin
