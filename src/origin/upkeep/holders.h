// Finds out who has blobs, in a few questions for each however many origins there are.
#pragma once

#include <cstdint>
#include <map>
#include <string>
#include <vector>

#include "origin/core.h"

namespace lacuna::origin {

// It asks the origins that a blob's ranking points to. Copies can be elsewhere too, as after a
// publish that went round an origin, so it asks the others about blobs that seem short of copies.
// It stops that for an origin which has had none of many, except about a blob that nobody else has.
// Not thread-safe.
class HolderSearch {
 public:
  explicit HolderSearch(Peers& peers) : peers_(peers) {}

  // Which other origins have each blob, by blob and then by member of `placement`. One that is up
  // is taken to lack it if it was not asked. A stub counts only once it has been examined.
  // `is_here` says, for each blob, whether this origin has it.
  std::vector<std::vector<Holding>> Find(const std::string& table, std::span<const BlobId> blobs,
                                         const std::vector<bool>& is_here,
                                         const net::Placement& placement, const Ailments& ailments);
  // Gives every origin the benefit of the doubt again.
  void Reset() { misses_.clear(); }

 private:
  class Round;

  Peers& peers_;
  // By address: the unlikely blobs that it lacked, less an allowance for each that it had.
  std::map<std::string, int64_t> misses_;
};

}  // namespace lacuna::origin
