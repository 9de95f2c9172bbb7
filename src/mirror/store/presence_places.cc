// The presence database's index from a chunk's hash to its places.
#include <algorithm>
#include <ranges>
#include <unordered_map>

#include "base/bytes.h"
#include "mirror/store/presence.h"

namespace lacuna::mirror {
namespace {

// These bound how long other callers wait for the database.
constexpr size_t kPlacesPerLogRow = 4096;
constexpr int kLogRowsPerTransaction = 16;
constexpr size_t kLookupsPerTurn = 1024;
// A constant column has the same hash in every row group.
constexpr size_t kPlacesPerHashMax = 4;

void DecodePlaces(std::string_view bytes, std::vector<PlaceChange>& changes) {
  for (ByteReader reader(bytes); !reader.rest().empty();) {
    changes.push_back({.hash_prefix = reader.U64(),
                       .file_key = static_cast<int64_t>(reader.Varint()),
                       .index = static_cast<uint32_t>(reader.Varint()),
                       .held = reader.U8() != 0});
  }
}

Status SearchLog(Database& database, std::span<const Digest> hashes,
                 std::vector<std::vector<Place>>& places) {
  std::unordered_multimap<uint64_t, size_t> sought;
  for (size_t i = 0; i < hashes.size(); ++i) sought.emplace(hashes[i].Prefix(), i);
  std::vector<PlaceChange> changes;
  LACUNA_TRY(database.Query("SELECT changes FROM place_log",
                            [&](const SqlRow& row) { DecodePlaces(row.Bytes(0), changes); }));
  for (const PlaceChange& change : std::views::reverse(changes)) {
    for (auto [match, end] = sought.equal_range(change.hash_prefix); match != end; ++match) {
      std::vector<Place>& found = places[match->second];
      if (!change.held || found.size() >= kPlacesPerHashMax) continue;
      const auto on_row = [&](const SqlRow& row) {
        found.push_back({{std::string(row.Bytes(0)), row.Hash(1)}, change.index});
      };
      LACUNA_TRY(database.Query("SELECT table_name, id FROM files WHERE key = ?", on_row,
                                change.file_key));
    }
  }
  return {};
}

Status IndexSomePlaces(Database& database) {
  std::vector<PlaceChange> changes;
  int64_t last = 0;
  int64_t rows = 0;
  LACUNA_TRY(database.Query(
      "SELECT sequence, changes FROM place_log ORDER BY sequence LIMIT ?",
      [&](const SqlRow& row) {
        last = row.Int(0);
        ++rows;
        DecodePlaces(row.Bytes(1), changes);
      },
      kLogRowsPerTransaction));
  // In the index's order, so that each of its pages is visited once.
  std::ranges::stable_sort(changes, {}, &PlaceChange::hash_prefix);
  for (const PlaceChange& change : changes) {
    LACUNA_TRY(database.Run(
        change.held ? "INSERT OR IGNORE INTO places VALUES (?, ?, ?)"
                    : "DELETE FROM places WHERE hash_prefix = ? AND file = ? AND chunk = ?",
        change.hash_prefix, change.file_key, change.index));
  }
  LACUNA_TRY(database.Run("DELETE FROM place_log WHERE sequence <= ?", last));
  if (database.Changes() >= rows) return {};
  // A damaged page can list rows that are out of order, and the log would then never be empty.
  return Fail(Code::kCorrupt, Reason::kDamagedDatabase, "the log of chunks' places is damaged");
}

}  // namespace

Status Presence::LogPlaces(Database& database, std::span<const PlaceChange> changes) {
  while (!changes.empty()) {
    const size_t count = std::min(changes.size(), kPlacesPerLogRow);
    ByteWriter writer;
    for (const PlaceChange& change : changes.first(count)) {
      writer.U64(change.hash_prefix);
      writer.Varint(change.file_key);
      writer.Varint(change.index);
      writer.U8(change.held ? 1 : 0);
    }
    LACUNA_TRY(database.Run("INSERT INTO place_log (changes) VALUES (?)", writer.view()));
    changes = changes.subspan(count);
    places_logged_ = true;
  }
  return {};
}

Status Presence::IndexPlaces(const std::function<bool(Duration)>& pause) {
  for (std::optional<Duration> last; places_logged_;) {
    LACUNA_TRY(Use([&](Database& database) -> Status {
      return database.Query("SELECT EXISTS (SELECT 1 FROM place_log)",
                            [&](const SqlRow& row) { places_logged_ = row.Int(0) != 0; });
    }));
    if (!places_logged_ || (last && pause && !pause(*last))) break;
    const Deadline start = Clock::now();
    LACUNA_TRY(Transact(IndexSomePlaces));
    last = Clock::now() - start;
  }
  return {};
}

Result<std::vector<std::vector<Place>>> Presence::FindPlaces(std::span<const Digest> hashes) {
  std::vector<std::vector<Place>> places(hashes.size());
  if (totals().held.chunks == 0) return places;
  // On a full disk the log can't be applied, and what it lists must still be found.
  if (!IndexPlaces().ok()) {
    LACUNA_TRY(Use([&](Database& database) { return SearchLog(database, hashes, places); }));
  }
  for (size_t next = 0; next < hashes.size();) {
    // One transaction for many lookups, since starting one costs more than a lookup.
    LACUNA_TRY(Use([&](Database& database) {
      return database.Transaction([&]() -> Status {
        for (const size_t end = std::min(hashes.size(), next + kLookupsPerTurn); next < end;
             ++next) {
          LACUNA_TRY(database.Query(
              "SELECT table_name, id, chunk FROM places CROSS JOIN files ON key = file "
              "WHERE hash_prefix = ? ORDER BY file DESC LIMIT ?",
              [&](const SqlRow& row) {
                places[next].push_back(
                    {{std::string(row.Bytes(0)), row.Hash(1)}, static_cast<uint32_t>(row.Int(2))});
              },
              hashes[next].Prefix(), kPlacesPerHashMax));
        }
        return {};
      });
    }));
  }
  return places;
}

}  // namespace lacuna::mirror
