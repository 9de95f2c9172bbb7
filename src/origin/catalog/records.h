// What the catalog holds, and under which keys. Each origin's ledger holds the same.
#pragma once

#include <cstdint>
#include <map>
#include <set>
#include <string>
#include <string_view>
#include <vector>

#include "base/hash.h"
#include "base/result.h"
#include "origin/catalog/catalog_store.h"

namespace lacuna::origin {

// One commit. Kept for good, so that origins can vouch for descent and recognise a retry.
struct Record {
  uint64_t number = 0;
  Digest root;
  Digest parent;  // All zeros for version 1.
  std::string uuid;
  int64_t time_ms = 0;
  std::string operation;
  std::string publisher;
  std::string commit_id;
  std::string stage;  // Whose leases this commit ends.

  bool operator==(const Record&) const = default;
};

struct Retention {
  uint64_t revision = 0;  // Rises with every change.
  uint64_t expired_below = 0;
  std::set<uint64_t> spared;  // Below `expired_below`, yet not expired.
  std::set<uint64_t> kept;    // Marked to be kept for good.
  // Whose publishers have shown their tokens: all up to this, except those in `unseen`.
  uint64_t seen_through = 0;
  std::set<uint64_t> unseen;

  bool Expired(uint64_t number) const { return number < expired_below && !spared.contains(number); }
  bool operator==(const Retention&) const = default;
};

// All that changes about a table. Every change is a compare-and-set of the whole of it.
struct TableState {
  uint64_t head = 0;  // 0 before the first commit.
  Digest root;
  Retention retention;
  uint64_t epoch = 0;  // Raised before anything is freed, to fail the commits in progress.

  bool operator==(const TableState&) const = default;
};

enum class Standing : uint8_t { kActive, kRetiring, kForgotten };

struct Seat {
  Standing standing = Standing::kActive;
  uint64_t revision = 0;  // Rises with every change.

  bool operator==(const Seat&) const = default;
};

// Every origin that was ever a member, by address.
struct Roster {
  std::map<std::string, Seat> seats;

  // Takes the later seat of each address.
  void Merge(const Roster& other);
  std::set<std::string> With(Standing standing) const;
  bool operator==(const Roster&) const = default;
};

struct Summary {
  Roster roster;
  std::map<std::string, TableState> tables;

  TableState StateOf(const std::string& table) const;
};

Entry EntryOf(const Roster& roster);
Entry EntryOf(const std::string& table, const TableState& state);
Entry EntryOf(const std::string& table, const Record& record);

// These fail with kCorrupt if an entry can't be read or is absent from a run.
Result<Summary> ReadSummary(CatalogStore& store, Session session);
Result<std::vector<Record>> ReadRecords(CatalogStore& store, Session session,
                                        const std::string& table, uint64_t first, uint64_t last);

// Compare-and-set, with the result of CatalogStore::Swap. `added` go in with the new state.
Result<bool> SwapRoster(CatalogStore& store, Session session, const Roster& from, const Roster& to);
Result<bool> SwapTable(CatalogStore& store, Session session, const std::string& table,
                       const TableState& from, const TableState& to,
                       const std::vector<Record>& added = {});

}  // namespace lacuna::origin
