// What a table needs and what this origin has of it.
#pragma once

#include <set>
#include <string>
#include <vector>

#include "origin/core.h"

namespace lacuna::origin {

// As of the ledger when it was taken.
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

}  // namespace lacuna::origin
