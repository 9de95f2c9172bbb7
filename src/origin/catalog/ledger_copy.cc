#include "origin/catalog/ledger_copy.h"

#include <spdlog/spdlog.h>

#include <algorithm>
#include <utility>

#include "origin/catalog/keys.h"

namespace lacuna::origin {

void LedgerCopy::Tick() {
  if (ledger_.roster().With(Standing::kActive).size() != 1) return;
  const Status copied = CopyChanges();
  if (!std::exchange(is_failing_, !copied) && !copied) spdlog::warn("{}", copied.error().message);
}

Status LedgerCopy::CopyChanges() {
  if (!store_) {
    LACUNA_ASSIGN(auto store, SqliteStore::Open(file_system_, path_));
    LACUNA_ASSIGN(Contents contents, ReadContents(*store, SqliteStore::kSession));
    copied_ = std::move(contents.summary.tables);
    store_ = std::move(store);
  }
  const uint64_t changes = ledger_.changes();
  for (const History& history : ledger_.Of(ledger_.ChangedSince(changes_seen_))) {
    LACUNA_TRY(Copy(history));
  }
  changes_seen_ = changes;
  return store_->Tidy();
}

Status LedgerCopy::Copy(const History& history) {
  const std::string& table = history.table();
  const TableState& state = history.state();
  if (state.head <= kRecordsInCatalog || !state.rivals.empty()) return {};
  TableState& copied = copied_[table];
  LACUNA_ASSIGN(const bool goes_on, history.Contains(copied.tip()));
  if (!goes_on) {  // No crash may leave one history's head on another's records.
    LACUNA_TRY(store_->Put({EntryOf(table, TableState())}));
    copied = {};
  }
  std::vector<Entry> entries;
  for (uint64_t first = copied.head + 1; first <= state.head; first += Ledger::kPageRecords) {
    if (!entries.empty()) LACUNA_TRY(store_->Put(std::exchange(entries, {})));
    LACUNA_ASSIGN(const std::vector<Record> records,
                  history.Range(first, std::min(state.head, first + Ledger::kPageRecords - 1)));
    for (const Record& record : records) entries.push_back(EntryOf(table, record));
  }
  entries.push_back(EntryOf(table, state));
  LACUNA_TRY(store_->Put(entries));
  copied = state;
  return store_->Pack(table, state).status();
}

}  // namespace lacuna::origin
