#include "origin/catalog/records.h"

#include <algorithm>

#include "format/token.h"
#include "origin/catalog/messages.h"

namespace lacuna::origin {
namespace {

// The 1 is the version of the keys and their values.
constexpr std::string_view kStateFrom = "lacuna/1/state/";
constexpr std::string_view kStateTo = "lacuna/1/state0";
constexpr std::string_view kRosterKey = "lacuna/1/state/roster";
constexpr std::string_view kTablePrefix = "lacuna/1/state/table/";

constexpr uint64_t kRecordsPerScan = 2'000;

std::string RecordKey(const std::string& table, uint64_t number) {
  return std::format("lacuna/1/version/{}/{:020}", table, number);
}

template <typename Value>
Result<Value> ValueOf(const Entry& entry) {
  Result<Value> value = net::FromJson<Value>(entry.value);
  if (value) return value;
  return Fail(Code::kCorrupt, "damaged_catalog", "catalog key {}: {}", entry.key,
              value.error().message);
}

}  // namespace

void Roster::Merge(const Roster& other) {
  for (const auto& [address, seat] : other.seats) {
    Seat& ours = seats.try_emplace(address, seat).first->second;
    if (seat.revision > ours.revision) ours = seat;
  }
}

std::set<std::string> Roster::With(Standing standing) const {
  std::set<std::string> addresses;
  for (const auto& [address, seat] : seats) {
    if (seat.standing == standing) addresses.insert(address);
  }
  return addresses;
}

TableState Summary::StateOf(const std::string& table) const {
  const auto found = tables.find(table);
  return found == tables.end() ? TableState{} : found->second;
}

Entry EntryOf(const Roster& roster) { return {std::string(kRosterKey), net::ToJson(roster)}; }

Entry EntryOf(const std::string& table, const TableState& state) {
  return {std::string(kTablePrefix) + table, net::ToJson(state)};
}

Entry EntryOf(const std::string& table, const Record& record) {
  return {RecordKey(table, record.number), net::ToJson(record)};
}

Result<Summary> ReadSummary(CatalogStore& store, Session session) {
  LACUNA_ASSIGN(const auto entries, store.Scan(session, kStateFrom, kStateTo));
  Summary summary;
  for (const Entry& entry : entries) {
    if (entry.key == kRosterKey) {
      LACUNA_ASSIGN(summary.roster, ValueOf<Roster>(entry));
    } else if (entry.key.starts_with(kTablePrefix)) {
      const std::string table = entry.key.substr(kTablePrefix.size());
      LACUNA_TRY(format::CheckTableName(table));
      LACUNA_ASSIGN(summary.tables[table], ValueOf<TableState>(entry));
    }
  }
  return summary;
}

Result<std::vector<Record>> ReadRecords(CatalogStore& store, Session session,
                                        const std::string& table, uint64_t first, uint64_t last) {
  std::vector<Record> records;
  for (uint64_t from = first; from <= last; from += kRecordsPerScan) {
    const uint64_t to = std::min(last + 1, from + kRecordsPerScan);
    LACUNA_ASSIGN(const auto entries,
                  store.Scan(session, RecordKey(table, from), RecordKey(table, to)));
    if (entries.size() != to - from) {
      return Fail(Code::kCorrupt, "damaged_catalog",
                  "the catalog lacks some of versions {} to {} of table {}; replace it with an "
                  "empty one, which the origins fill",
                  from, to - 1, table);
    }
    for (const Entry& entry : entries) {
      LACUNA_ASSIGN(records.emplace_back(), ValueOf<Record>(entry));
    }
  }
  return records;
}

Result<bool> SwapRoster(CatalogStore& store, Session session, const Roster& from,
                        const Roster& to) {
  return store.Swap(session, from == Roster{} ? "" : EntryOf(from).value, {EntryOf(to)});
}

Result<bool> SwapTable(CatalogStore& store, Session session, const std::string& table,
                       const TableState& from, const TableState& to,
                       const std::vector<Record>& added) {
  std::vector<Entry> entries = {EntryOf(table, to)};
  for (const Record& record : added) entries.push_back(EntryOf(table, record));
  return store.Swap(session, from == TableState{} ? "" : EntryOf(table, from).value, entries);
}

}  // namespace lacuna::origin
