// Brings a catalog that may have been lost or restored up to date from the origins' ledgers.
#pragma once

#include "base/result.h"
#include "origin/catalog/catalog_store.h"
#include "origin/catalog/ledger.h"
#include "origin/catalog/peers.h"

namespace lacuna::origin {

// On success the catalog has every commit, expiry and mark that was ever confirmed: each is in
// WitnessesNeeded() ledgers, and fewer than that were silent or had lost their disks. Otherwise
// it fails with kUnavailable, naming those origins.
//
// It only appends, by compare-and-set, so any number of origins may run it at once and beside
// commits. Records that conflict with the catalog are left out. Returns the versions restored.
Result<uint64_t> RollForward(CatalogStore& store, Session session, const Ledger& ledger,
                             Peers& peers);

}  // namespace lacuna::origin
