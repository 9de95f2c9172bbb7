// What this origin knows of every table's needs and of its own copies, and the work that keeps it
// so.
#pragma once

#include <atomic>
#include <cstdint>
#include <map>
#include <optional>
#include <set>
#include <span>
#include <string>
#include <utility>
#include <vector>

#include "origin/core.h"
#include "origin/upkeep/chores.h"
#include "origin/upkeep/inventory.h"

namespace lacuna::origin {

// Visiting a table follows its history, sweeps it, and reviews the chores of the blobs that this
// concerned. Its owner says which tables to visit. Not thread-safe.
class DiskSurvey {
 public:
  enum class Depth : uint8_t {
    kChanges,
    kDuties,   // It also reviews every other blob, since duties have changed.
    kRecount,  // It trusts nothing that it has counted.
  };

  DiskSurvey(Core& core, Chores& chores) : core_(core), chores_(chores) {}

  // Those that it has visited, and any that the ledger, the leases or the disk has.
  Result<std::set<std::string>> AllTables() const;
  void Visit(const std::string& table, Depth depth);
  void Review(const std::string& table, std::span<const BlobId> blobs);
  // Reviews copies that repair has stored. One that came after its version or its stage had ended
  // is left to the next sweep.
  void NoteCopies(const std::string& table, std::span<const BlobId> blobs);
  // As of the last visit, whether a version or a publish needs the blob, or may.
  bool MayBeWanted(const std::string& table, const BlobId& blob) const;
  // Takes in staged blobs that other origins hold. With `only`, these replace all earlier ones.
  // Returns the tables to visit.
  std::set<std::string> NoteOffers(const std::map<std::string, BlobSet>& offered, bool only);

  // The tables that should be visited again before long, though they have not changed.
  std::set<std::string> Unfinished() const;
  // Those of which a drop's grace is due to end.
  std::set<std::string> PastGrace() const;

  // Whether it knows all that each table needs.
  bool complete() const;
  bool neglects() const;        // See Backlog.
  std::string problem() const;  // That of some table, or empty.
  size_t tables() const { return tables_.size(); }
  uint64_t needed_blobs() const { return needed_blobs_; }  // Across the tier.
  uint64_t freed_bytes() const { return freed_bytes_; }

 private:
  struct Table {
    Inventory inventory;
    bool followed = false;  // The inventory can be used.
    BlobSet offered;
    std::vector<BlobId> unreviewed;  // Their offers have changed.
  };
  struct Trouble {
    bool incomplete = false;
    bool neglected = false;
    bool has_garbage = false;
    std::string problem;

    bool operator==(const Trouble&) const = default;
  };

  Table& Find(const std::string& name);
  void EndGraces(const std::string& name, Trouble& trouble);
  Status Tend(Table& table, Depth depth, Trouble& trouble);

  Core& core_;
  Chores& chores_;
  std::map<std::string, Table> tables_;
  std::map<std::string, Trouble> troubles_;
  std::map<std::string, Deadline> graces_;  // When the first of each table's ends.
  uint64_t needed_blobs_ = 0;
  std::atomic<uint64_t> freed_bytes_ = 0;  // Any thread may read it.
};

}  // namespace lacuna::origin
