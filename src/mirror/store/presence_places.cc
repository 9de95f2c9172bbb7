// The presence database's index from a chunk's hash to its places.
#include <algorithm>
#include <thread>
#include <utility>

#include "base/bytes.h"
#include "mirror/store/presence.h"

namespace lacuna::mirror {
namespace {

// These bound how long other callers wait for the database.
constexpr size_t kPlacesPerLogRow = 4096;
constexpr size_t kPlacesPerTransaction = 4096;
constexpr int64_t kLogRowsPerTransaction = 32;
constexpr size_t kLookupsPerTurn = 256;
constexpr int kCourtesyTurnsMax = 50;
constexpr auto kCourtesyPause = std::chrono::microseconds(200);
// In changes that are not indexed, of 24 bytes each. Past these the background has not kept up.
constexpr size_t kBacklogOfLargeWritesMax = size_t{1} << 19U;
constexpr size_t kBacklogMax = size_t{1} << 23U;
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

Status FindPlacesOf(Database& database, const RecentPlaces::View& recent, uint64_t hash_prefix,
                    std::vector<Place>& found) {
  const auto add = [&](const SqlRow& row) {
    Place place{{std::string(row.Bytes(0)), row.Hash(1)}, static_cast<uint32_t>(row.Int(2))};
    if (found.size() < kPlacesPerHashMax && std::ranges::count(found, place) == 0 &&
        !recent.HasLost(hash_prefix, row.Int(3), place.index)) {
      found.push_back(std::move(place));
    }
  };
  const RecentPlaces::View::OfHash changed = recent.Find(hash_prefix, kPlacesPerHashMax);
  for (const PlaceChange& gained : changed.gained) {
    LACUNA_TRY(database.Query("SELECT table_name, id, ?, key FROM files WHERE key = ?", add,
                              gained.index, gained.file_key));
  }
  return database.Query(
      "SELECT table_name, id, chunk, key FROM places CROSS JOIN files ON key = file "
      "WHERE hash_prefix = ? ORDER BY file DESC LIMIT ?",
      add, hash_prefix, kPlacesPerHashMax + changed.lost);
}

Status Apply(Database& database, std::span<const PlaceChange> changes) {
  for (const PlaceChange& change : changes) {
    LACUNA_TRY(database.Run(
        change.held ? "INSERT OR IGNORE INTO places VALUES (?, ?, ?)"
                    : "DELETE FROM places WHERE hash_prefix = ? AND file = ? AND chunk = ?",
        change.hash_prefix, change.file_key, change.index));
  }
  return {};
}

// Removes the oldest few rows up to `last`, and returns whether that was all of them.
Result<bool> ShortenLog(Database& database, int64_t last) {
  int64_t rows = 0;
  int64_t through = 0;
  const auto on_row = [&](const SqlRow& row) {
    ++rows;
    through = std::max(through, row.Int(0));
  };
  LACUNA_TRY(database.Query("SELECT sequence FROM place_log WHERE sequence <= ? ORDER BY 1 LIMIT ?",
                            on_row, last, kLogRowsPerTransaction));
  LACUNA_TRY(database.Run("DELETE FROM place_log WHERE sequence <= ?", std::min(through, last)));
  if (database.Changes() >= rows) return rows < kLogRowsPerTransaction;
  // A damaged page can list rows that are out of order, and the log would then never be empty.
  return Fail(Code::kCorrupt, Reason::kDamagedDatabase, "the log of chunks' places is damaged");
}

constexpr std::string_view kChunksSql =
    "SELECT hash_prefix, table_name FROM places CROSS JOIN files ON key = file "
    "WHERE hash_prefix BETWEEN ? AND ? ORDER BY 1 LIMIT ?";
constexpr std::string_view kPagesSql =
    "SELECT rowid, table_name, id FROM pages WHERE rowid BETWEEN ? AND ? ORDER BY 1 LIMIT ?";
// See FileRow::footer_size.
constexpr std::string_view kFootersSql =
    "SELECT key, table_name, id FROM files WHERE key BETWEEN ? AND ? AND footer_size IS NOT "
    "(SELECT length(map) FROM maps WHERE maps.key = -files.key) ORDER BY 1 LIMIT ?";

// One of those, with the range of its first column.
struct Listing {
  std::string_view sql;
  int64_t from = 0;
  int64_t to = INT64_MAX;
};

std::vector<Listing> ListingsOf(uint64_t first, uint64_t last) {
  const auto from = static_cast<int64_t>(first);
  const auto to = static_cast<int64_t>(last);
  if (from <= to) return {{kPagesSql}, {kFootersSql}, {kChunksSql, from, to}};
  // SQLite's integers are signed, so the upper half of the prefixes comes first.
  return {{kPagesSql}, {kFootersSql}, {kChunksSql, from}, {kChunksSql, INT64_MIN, to}};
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
    LACUNA_TRY(database.Run("INSERT INTO place_log VALUES (?, ?)", ++last_logged_, writer.view()));
    changes = changes.subspan(count);
  }
  return {};
}

Status Presence::LoadPlaceLog(Database& database) {
  std::vector<PlaceChange> changes;
  int64_t last = 0;
  LACUNA_TRY(database.Query("SELECT sequence, changes FROM place_log", [&](const SqlRow& row) {
    last = std::max(last, row.Int(0));
    DecodePlaces(row.Bytes(1), changes);
  }));
  recent_places_.Clear();
  recent_places_.Add(changes);
  last_shown_ = last_logged_ = std::max(last, last_logged_.load());
  return {};
}

void Presence::ShowPlaces(const Update& update) {
  if (update.places.empty()) return;
  recent_places_.Add(update.places);
  last_shown_ = last_logged_.load();
}

// A round takes the whole backlog in the index's order, so it writes each page of the index once,
// however many transactions it needs. The log stays until the end, and a restart applies it again.
Status Presence::IndexSomePlaces() {
  const MutexLock one_indexer(index_mutex_);
  if (!round_ || round_->rebuilds != rebuilds_) {
    round_ = {.rebuilds = rebuilds_, .last_logged = last_shown_, .changes = recent_places_.Seal()};
  }
  IndexRound& round = *round_;
  // The database's lock is not fair, so a query could wait for the whole round.
  for (int turn = 0; waiting_ > 0 && turn < kCourtesyTurnsMax; ++turn) {
    std::this_thread::sleep_for(kCourtesyPause);
  }
  const auto rest = std::span(*round.changes).subspan(round.applied);
  const auto next = rest.first(std::min(rest.size(), kPlacesPerTransaction));
  bool ended = false;
  LACUNA_TRY(Transact([&](Database& database) -> Status {
    if (round.rebuilds != rebuilds_) return {};
    LACUNA_TRY(Apply(database, next));
    if (next.size() < rest.size()) return {};
    LACUNA_ASSIGN(ended, ShortenLog(database, round.last_logged));
    return {};
  }));
  round.applied += next.size();
  if (!ended) return {};
  recent_places_.Drop(round.changes);
  last_indexed_ = round.last_logged;
  round_.reset();
  return {};
}

void Presence::MakeRoomForPlaces(size_t count) {
  const size_t backlog_max = count < kPlacesPerTransaction ? kBacklogMax : kBacklogOfLargeWritesMax;
  for (size_t done = 0; done < count && recent_places_.size() > backlog_max;
       done += kPlacesPerTransaction) {
    // On a full disk this fails, and an eviction must still be recorded.
    if (!IndexSomePlaces().ok()) return;
  }
}

Status Presence::IndexPlaces(const std::function<bool(Duration)>& pause) {
  const int64_t goal = last_shown_;
  for (std::optional<Duration> last; last_indexed_ < goal;) {
    if (last && pause && !pause(*last)) break;
    const Deadline start = Clock::now();
    LACUNA_TRY(IndexSomePlaces());
    last = Clock::now() - start;
  }
  return {};
}

Result<std::vector<std::vector<Place>>> Presence::FindPlaces(std::span<const Digest> hashes) {
  std::vector<std::vector<Place>> places(hashes.size());
  if (totals().held.chunks == 0) return places;
  for (size_t next = 0; next < hashes.size();) {
    LACUNA_TRY(Read([&](Database& database) -> Status {
      // Before the index is read, since they may pass into it meanwhile.
      const RecentPlaces::View recent = recent_places_.Look();
      for (const size_t end = std::min(hashes.size(), next + kLookupsPerTurn); next < end; ++next) {
        LACUNA_TRY(FindPlacesOf(database, recent, hashes[next].Prefix(), places[next]));
      }
      return {};
    }));
  }
  return places;
}

Status Presence::ListHeld(uint64_t first, uint64_t last, size_t count_max,
                          const HeldPrefixesTaker& take) {
  // After a restart nothing else tells of what is still in the log. A full disk leaves that out.
  std::ignore = IndexPlaces({});
  HeldPrefixes batch;
  size_t count = 0;
  for (Listing listing : ListingsOf(first, last)) {
    for (bool more = true; more;) {
      size_t rows = 0;
      int64_t reached = listing.from;
      const auto on_row = [&](const SqlRow& row) {
        ++rows;
        reached = std::max(reached, row.Int(0));
        const uint64_t prefix = listing.sql == kChunksSql ? row.Uint(0) : row.Hash(2).Prefix();
        if (prefix < first || prefix > last) return;
        batch[std::string(row.Bytes(1))].push_back(prefix);
        ++count;
      };
      LACUNA_TRY(Read([&](Database& database) {
        return database.Query(listing.sql, on_row, listing.from, listing.to, kLookupsPerTurn);
      }));
      more = rows == kLookupsPerTurn && reached < listing.to;
      if (more) listing.from = reached + 1;
      if (count == 0 || count < count_max) continue;
      if (!take(std::exchange(batch, {}))) return {};
      count = 0;
    }
  }
  if (count > 0) take(batch);
  return {};
}

}  // namespace lacuna::mirror
