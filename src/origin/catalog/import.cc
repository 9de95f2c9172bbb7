#include "origin/catalog/import.h"

#include <algorithm>

#include "origin/catalog/recovery.h"

namespace lacuna::origin {
namespace {

Error InUse(std::string_view kind, const std::string& name) {
  return Fail(Code::kConflict, Reason::kTableExists,
              "the tier has another {} {}, so nothing was restored", kind, name);
}

Status CheckNoOtherIsWithheld(const std::set<std::string>& withheld, const Summary& summary) {
  for (const std::string& table : withheld) {
    if (summary.tables.contains(table)) continue;
    return Fail(Code::kConflict, Reason::kTableExists,
                "a restore of table {} has not finished, so nothing was restored; wait for it, or "
                "run it again, first. Emptying the catalog gives it up.",
                table);
  }
  return {};
}

Result<bool> HasAnyVersion(const Ledger& ledger, const Tag& tag) {
  for (const auto& [table, tip] : tag.versions) {
    if (auto has = ledger.Of(table).Contains(tip); !has || *has) return has;
  }
  return false;
}

// With `withhold`, the last one is not among them.
Result<std::vector<Change>> ChangesOf(const Ledger& ledger, const Summary& catalog,
                                      const Summary& summary, bool withhold) {
  std::vector<Change> changes(1);
  const auto next = [&]() -> Change& {
    return changes.back().Full() ? changes.emplace_back() : changes.back();
  };
  for (const auto& [table, state] : summary.tables) {
    LACUNA_ASSIGN(const auto head, ledger.Staged(table, state.head, state.head));
    Change& change = next().Set(table, catalog.StateOf(table), state).Add(table, head.front());
    if (withhold) change.Withhold(table);
  }
  for (const auto& [name, tag] : summary.tags) next().Set(name, catalog.TagOf(name), tag);
  return changes;
}

}  // namespace

Result<bool> SendAhead(CatalogStore& store, StoreSession session, const std::string& table,
                       const TableState& from, std::pair<uint64_t, uint64_t> numbers,
                       const RecordReader& read) {
  for (auto [first, end] = numbers; first < end; first += Transaction::kOperationsMax) {
    LACUNA_ASSIGN(const auto records,
                  read(first, std::min(end, first + Transaction::kOperationsMax) - 1));
    Change ahead;
    ahead.Expect(table, from);
    for (const Record& record : records) ahead.Add(table, record);
    if (auto sent = store.Swap(session, ahead.transaction()); !sent || !*sent) return sent;
  }
  return true;
}

Result<bool> IsRestored(const History& ours, const TableState& backup) {
  LACUNA_TRY(ours.current());
  const TableState& state = ours.state();
  if (state.head == 0 && state.rivals.empty()) return false;
  LACUNA_ASSIGN(bool same, ours.Contains(backup.tip()));
  same = same && state.rivals.empty();
  for (uint64_t number = 1; same && number <= backup.head; ++number) {
    same = backup.retention.Expired(number) ||
           (!state.retention.Expired(number) && !state.retention.Dropped(number));
  }
  if (same) return true;
  return InUse("table", ours.table());
}

Status LeaveOutWhatIsThere(const Ledger& ledger, const Contents& catalog, Summary& summary) {
  LACUNA_TRY(CheckNoOtherIsWithheld(catalog.withheld, summary));
  std::set<std::string> there;
  for (const auto& [table, state] : summary.tables) {
    LACUNA_ASSIGN(const bool restored, IsRestored(ledger.Of(table), state));
    if (restored) there.insert(table);
  }
  std::erase_if(summary.tables, [&](const auto& table) { return there.contains(table.first); });
  for (auto& [name, tag] : summary.tags) {
    // Its other tables may have been restored by an earlier command.
    const Tag ours = ledger.TagOf(name);
    if (ours.revision == 0) continue;
    // An earlier restore kept the name for tables that it left out.
    LACUNA_ASSIGN(const bool has_any, HasAnyVersion(ledger, ours));
    if (ours.removed && !tag.removed && tag.time_ms == ours.time_ms && !has_any) {
      tag.revision = ours.revision + 1;
      continue;
    }
    if (tag.removed) tag = ours;  // The name is taken already.
    for (const auto& [table, tip] : ours.versions) {
      if (tag.versions.try_emplace(table, tip).first->second != tip ||
          tag.time_ms != ours.time_ms) {
        return InUse("tag", name);
      }
    }
    if (ours.removed && !tag.removed && tag.versions == ours.versions) {
      return Fail(
          Code::kConflict, Reason::kTableExists,
          "the tier has removed the tag {0}, which a restore does not bring back; give it to "
          "the same versions again with `lacuna tag {0}`",
          name);
    }
    tag.removed = ours.removed;
    tag.revision = ours.revision + (tag.versions == ours.versions ? 0 : 1);
  }
  std::erase_if(summary.tags, [&](const auto& tag) {
    return tag.second.revision == ledger.TagOf(tag.first).revision;
  });
  return {};
}

Result<bool> WriteImport(CatalogStore& store, StoreSession session, const Ledger& ledger,
                         const Contents& catalog, const Summary& summary) {
  if (summary.tables.empty() && summary.tags.empty()) return true;
  // A lone origin has no roster, and its catalog keeps every record.
  const uint64_t records_max = ledger.roster().seats.empty() ? UINT64_MAX : kRecordsInCatalog;
  for (const auto& [table, state] : summary.tables) {
    const uint64_t first = state.head - std::min(state.head, records_max) + 1;
    const auto read = std::bind_front(&Ledger::Staged, &ledger, table);
    auto sent =
        SendAhead(store, session, table, catalog.summary.StateOf(table), {first, state.head}, read);
    if (!sent || !*sent) return sent;
  }
  LACUNA_ASSIGN(std::vector<Change> changes, ChangesOf(ledger, catalog.summary, summary, false));
  Change last = changes.front();
  if (changes.size() > 1 || !catalog.withheld.empty()) {
    LACUNA_ASSIGN(changes, ChangesOf(ledger, catalog.summary, summary, true));
    for (const Change& change : changes) {
      if (auto sent = store.Swap(session, change.transaction()); !sent || !*sent) return sent;
    }
    LACUNA_ASSIGN(const auto withheld, ReadWithheld(store, session));
    LACUNA_TRY(CheckNoOtherIsWithheld(withheld, summary));
    last = Change().ReleaseAll();
  }
  Result<bool> sent = store.Swap(session, last.transaction());
  if (sent || sent.error().code == Code::kInvalid || sent.error().reason == Reason::kCatalogFull) {
    return sent;
  }
  return Fail(Code::kUnavailable, Reason::kOutcomeUnknown,
              "the tables may have been restored, but that can't be confirmed: {}",
              sent.error().message);
}

}  // namespace lacuna::origin
