// Earlier releases kept pins in the presence database, from which they move to the PinStore. A pin
// was a set of hashes, and its records were pages that it kept like any other.

#include <utility>

#include "mirror/store/pin_set.h"
#include "mirror/store/presence.h"

namespace lacuna::mirror {
namespace {

// Stands for the table in a record's row. No table can have this name.
constexpr std::string_view kRecords = "@pins";

using RecordsByPin = std::map<int64_t, std::vector<PinRecord>>;

Result<RecordsByPin> StoredRecords(Database& database) {
  RecordsByPin records;
  LACUNA_TRY(database.Query(
      "SELECT pin, id, bytes FROM pages CROSS JOIN pinned ON hash = id WHERE table_name = ? "
      "ORDER BY pages.rowid DESC",
      [&](const SqlRow& row) {
        std::vector<PinRecord>& of_pin = records[row.Int(0)];
        if (Sha256(row.Bytes(2)) != row.Hash(1)) return;
        if (auto record = DecodePinRecord(row.Bytes(2))) of_pin.push_back(*std::move(record));
      },
      kRecords));
  return records;
}

// For pins that were made before there were records, which have only the roots that they keep. The
// newest of each table count as fetched together, and the others as fetched alone.
Result<RecordsByPin> RecordsFromRoots(Database& database, const RecordsByPin& stored) {
  RecordsByPin records;
  LACUNA_TRY(database.Query(
      "SELECT pin, table_name, number, id FROM pages CROSS JOIN pinned ON hash = id "
      "WHERE number > 0 ORDER BY table_name, number DESC",
      [&](const SqlRow& row) {
        if (stored.contains(row.Int(0))) return;
        std::vector<PinRecord>& of_pin = records.try_emplace(row.Int(0), 1).first->second;
        const PinnedVersion version{{std::string(row.Bytes(1)), row.Uint(2), row.Hash(3)}};
        const std::vector<PinnedVersion>& newest = of_pin.front().versions;
        const bool older = !newest.empty() && newest.back().token.table == version.token.table;
        (older ? of_pin.emplace_back() : of_pin.front()).versions.push_back(version);
      }));
  return records;
}

}  // namespace

Status Presence::ReadEarlierPins(PinSet& pins) {
  return Use([&](Database& database) -> Status {
    std::map<int64_t, StoredPin*> by_key;
    LACUNA_TRY(database.Query("SELECT key, name, chunks, bytes, made_unix_us FROM pins",
                              [&](const SqlRow& row) {
                                StoredPin& pin = pins[std::string(row.Bytes(1))];
                                pin = {{row.Uint(2), row.Uint(3)}, row.Int(4)};
                                by_key[row.Int(0)] = &pin;
                              }));
    if (pins.empty()) return {};
    std::map<int64_t, std::vector<uint64_t>> prefixes;
    LACUNA_TRY(database.Query("SELECT pin, hash FROM pinned", [&](const SqlRow& row) {
      prefixes[row.Int(0)].push_back(row.Hash(1).Prefix());
    }));
    for (const auto& [key, pin] : by_key) pin->Keep(std::move(prefixes[key]));
    LACUNA_ASSIGN(RecordsByPin records, StoredRecords(database));
    LACUNA_ASSIGN(RecordsByPin derived, RecordsFromRoots(database, records));
    records.merge(derived);
    for (const auto& [key, pin] : by_key) pin->records = std::move(records[key]);
    return {};
  });
}

Status Presence::DropEarlierPins() {
  return Transact([](Database& database) -> Status {
    LACUNA_TRY(database.Run("DELETE FROM pinned"));
    LACUNA_TRY(database.Run("DELETE FROM pins"));
    return database.Run("DELETE FROM pages WHERE table_name = ?", kRecords);
  });
}

}  // namespace lacuna::mirror
