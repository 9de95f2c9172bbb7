// Writing tables that the catalog lacks into it, from a backup or from a ledger.
#pragma once

#include <functional>
#include <string>
#include <utility>
#include <vector>

#include "base/result.h"
#include "origin/catalog/keys.h"
#include "origin/catalog/ledger.h"

namespace lacuna::origin {

using RecordReader = std::function<Result<std::vector<Record>>(uint64_t first, uint64_t last)>;

// Writes the records from the first of `numbers` up to the second, which is left out. They mean
// nothing until a head reaches them. Returns false if the table is no longer as in `from`.
Result<bool> SendAhead(CatalogStore& store, StoreSession session, const std::string& table,
                       const TableState& from, std::pair<uint64_t, uint64_t> numbers,
                       const RecordReader& read);

// False if the tier has no such table. Fails with kConflict if it has one that lacks a version of
// the backup's.
Result<bool> IsRestored(const History& ours, const TableState& backup);

// Takes out of a backup's `summary` what an earlier run has restored. Fails with kConflict if the
// tier has a table or a tag of one of its names that is not as in the backup.
Status LeaveOutWhatIsThere(const Ledger& ledger, const Contents& catalog, Summary& summary);

// Writes `summary`, whose records are staged in the ledger, over `catalog`. No ledger takes any of
// it until all has come. Returns false if the catalog has changed. The reason of an error is
// kOutcomeUnknown, or kCatalogFull, if the tables may have appeared.
Result<bool> WriteImport(CatalogStore& store, StoreSession session, const Ledger& ledger,
                         const Contents& catalog, const Summary& summary);

}  // namespace lacuna::origin
