// What an origin has to fetch and may drop, to bring its disk in line with its duties.
#pragma once

#include <cstddef>
#include <map>
#include <optional>
#include <set>
#include <string>
#include <unordered_map>
#include <vector>

#include "origin/core.h"
#include "origin/replication/duty.h"
#include "origin/upkeep/holders.h"
#include "origin/upkeep/inventory.h"

namespace lacuna::origin {

// It remembers only the blobs with which something is amiss, and what it has found of a blob stands
// until that is reviewed again. It asks other origins what they hold only where this one lacks a
// blob or may have to cover for another. Not thread-safe.
class Chores {
 public:
  // Sorted, the most urgent comes first. Pages precede files: each stands for many.
  struct Missing {
    bool hopeless = false;  // No origin that answers has a sound copy. Trying can take long.
    size_t copies = 0;      // That the tier has, counted no further than a file needs.
    bool spread = false;    // They are not all in one failure domain.
    Duty duty = Duty::kOwner;
    std::string table;
    BlobId blob;

    auto operator<=>(const Missing&) const = default;
  };

  struct Totals {
    uint64_t missing = 0;
    uint64_t owed = 0;  // Those of the missing of which this origin is an owner.
    uint64_t surplus = 0;
    uint64_t staged_surplus = 0;  // Those of them that no version needs yet.
    // Of the blobs that versions need. See net::OriginStatus.
    std::map<size_t, uint64_t> short_blobs;  // By their copies.
    uint64_t exposed_blobs = 0;
  };

  // What duties depend on, besides the members and which of them are up.
  struct Conditions {
    Ailments ailments;
    bool crowded = false;          // It covers for others only where copies are short.
    std::set<std::string> adrift;  // See Peers::Adrift().
  };

  explicit Chores(Core& core) : core_(core) {}

  // For later reviews.
  void SetConditions(Conditions conditions);
  // `offered` has the staged blobs that other origins hold.
  void Review(const Inventory& inventory, const BlobSet& offered, std::span<const BlobId> blobs);
  Status ReviewAll(const Inventory& inventory, const BlobSet& offered);
  void Forget(const std::string& table);

  // The most urgent that has not been put off since its review, or null.
  const Missing* Next() const { return queue_.empty() ? nullptr : &*queue_.begin(); }
  // Next() and those that follow it, as long as they differ in no more than their digests.
  std::vector<BlobId> NextAlike(size_t most) const;
  // Takes a missing blob out of the queue until its next review.
  void PutOff(const std::string& table, const BlobId& blob);
  std::map<std::string, std::vector<BlobId>> put_off() const;  // By table.

  // Drops the surplus copies that their owners have. That is tried once for each after its review,
  // and then `again` for as long as most of them turn out to be replaced.
  Status DropSurplus(bool again);

  const Totals& totals() const { return totals_; }

 private:
  class Reviewer;

  // What is amiss with one blob.
  struct Finding {
    std::optional<Missing> missing;
    bool surplus = false;
    bool staged_surplus = false;
    std::optional<size_t> too_few_copies;
    bool exposed = false;

    bool operator==(const Finding&) const = default;
  };
  using Copy = std::pair<std::string, BlobId>;

  void Note(const std::string& table, const BlobId& blob, const Finding& finding);
  void Enter(const Copy& copy, const Finding& finding);
  void Withdraw(const Copy& copy, const Finding& finding);
  // Tries `first` and some that follow it in `copies`, and moves them to tried_surplus_ or drops
  // them. Returns how many more it dropped than it kept.
  Result<int64_t> TryToDrop(const std::set<Copy>& copies, std::set<Copy>::const_iterator first);

  Core& core_;
  Conditions conditions_;
  HolderSearch holders_{core_.peers()};
  std::map<std::string, std::unordered_map<BlobId, Finding, BlobHash>> findings_;  // By table.
  std::set<Missing> queue_;
  std::set<Copy> put_off_;
  std::set<Copy> new_surplus_;
  std::set<Copy> tried_surplus_;
  Copy last_tried_;
  Totals totals_;
};

}  // namespace lacuna::origin
