// What one table needs, and which of this origin's copies it may not, as the ledger moves on.
#pragma once

#include <cstdint>
#include <string>
#include <unordered_set>
#include <utility>
#include <vector>

#include "origin/core.h"
#include "origin/upkeep/needs.h"

namespace lacuna::origin {

// Not thread-safe. What it says is as of the last Follow() or Recount(), and means nothing if that
// failed.
class Inventory {
 public:
  // The blobs that have become wanted or unwanted.
  struct News {
    bool all = false;  // Any may have.
    std::vector<BlobId> blobs;
  };

  Inventory(Core& core, std::string table) : core_(core), table_(std::move(table)) {}

  // Takes in the commits and expiries since the last call, at the cost of what they changed. If
  // anything else has happened to the table's history, or there was no such call, it recounts.
  Status Follow();
  // Reads all unexpired records and lists the table's folder.
  Status Recount();
  News TakeNews() { return std::exchange(news_, {}); }

  const std::string& table() const { return table_; }
  const TableState& state() const { return state_; }
  const Needs& needs() const { return needs_; }
  bool IsCommitted(const Leases::Stage& stage) const;
  bool HasEnded(const Leases::Stage& stage) const { return stage.lapsed() || IsCommitted(stage); }
  // Whether a stage that has not ended has the blob.
  bool IsStaged(const BlobId& blob) const;
  void DropStage(const Leases::Stage& stage);

  // With the blobs of stages, these include every copy here that no version needs. The sweep takes
  // out those that it has dealt with.
  BlobSet& strays() { return strays_; }

 private:
  // Whether the history has only gained commits and expiries.
  Result<bool> LeadsTo(const History& history) const;
  Status AddVersions(const History& history, uint64_t after, const Needs::Reader& reader);
  void Add(const std::vector<Record>& records, const Needs::Reader& reader);
  void RemoveExpired(const Retention& retention);
  void NoteStagesOf(const Record& record);
  void NoteStagesOfExpired(const History& history, uint64_t first, uint64_t last);
  void NoteState(const History& history);

  Core& core_;
  const std::string table_;
  bool counted_ = false;
  TableState state_;
  bool restore_has_ended_ = false;
  Needs needs_;
  // Hashes of their names. An upload or another origin's lease can come after a stage's commit.
  std::unordered_set<uint64_t> committed_stages_;
  BlobSet strays_;
  News news_;
};

}  // namespace lacuna::origin
