// Frees the copies on this origin that no kept version and no publish in progress needs.
#pragma once

#include <cstdint>

#include "origin/core.h"
#include "origin/upkeep/inventory.h"

namespace lacuna::origin {

// Whether the inventory knows all that the table needs.
bool MayFree(const Inventory& inventory);

struct Swept {
  uint64_t freed_bytes = 0;
  // It left garbage that was asked about meanwhile or that a later root names, or had not caught
  // up. Try again soon.
  bool unfinished = false;
};

// `inventory` must have followed the ledger, which it does again before anything goes.
// Frees nothing unless the catalog is reachable, checked against the ledgers and
// confirmed, every kept version can be read, and the origins have said which later roots they have.
// Only one thread may sweep or drop copies.
Result<Swept> Sweep(Core& core, Inventory& inventory);

}  // namespace lacuna::origin
