// Takes into this origin's ledger what the catalog or another ledger has.
#pragma once

#include <string>

#include "base/result.h"
#include "origin/catalog/keys.h"
#include "origin/catalog/ledger.h"
#include "origin/catalog/peers.h"

namespace lacuna::origin {

// The catalog's name in TableState::rivals.
inline constexpr std::string_view kCatalogsName = "the catalog";

// Each changes the ledger in one step or not at all, and only ever add to it. A history that does
// not continue the ledger's is left out, and both are noted as rivals, as are those of the tables
// that share a disputed commit. Only a verdict replaces the ledger's history, if it rejected that
// one, whose records are then set aside.
//
// Records that the catalog no longer has come from other origins. If none supplies them, that table
// alone is left as it was, and is not History::current().
Status MergeCatalog(Ledger& ledger, Peers& peers, CatalogStore& store, StoreSession session,
                    const Contents& catalog);
Status MergeLedger(Ledger& ledger, Peers& peers, const std::string& address,
                   const Summary& summary);
// Of the catalog that this origin had while it ran alone.
Status MergeFormerCatalog(Ledger& ledger, Peers& peers, SqliteStore& store);

// Fails with kNotFound unless that origin's history of the table has the version `through`.
Result<std::vector<Record>> FetchRecords(Peers& peers, const std::string& address,
                                         const std::string& table, const Tip& through,
                                         uint64_t first, uint64_t last);

}  // namespace lacuna::origin
