// Which origins hold a blob: rendezvous hashing, the same on every node.
#pragma once

#include <cstddef>
#include <cstdint>
#include <vector>

#include "base/hash.h"
#include "net/wire.h"

namespace lacuna::net {

inline constexpr size_t kCopies = 3;

// Immutable. Adding or removing a member moves only the copies that it gains or had.
class Placement {
 public:
  explicit Placement(std::vector<Member> members);

  const std::vector<Member>& members() const { return members_; }
  // The members that are not retiring.
  size_t active() const { return active_; }
  // kCopies, or fewer if the cluster has fewer active members.
  size_t copies() const;

  // Every index into members(), best first and retiring members last. The first copies() are the
  // blob's owners. A writer gives an absent owner's copy to the next active member, so a reader
  // walks the whole ranking before it gives up.
  std::vector<size_t> Rank(const Digest& blob) const;

 private:
  std::vector<Member> members_;
  std::vector<uint64_t> seeds_;
  size_t active_ = 0;
};

}  // namespace lacuna::net
