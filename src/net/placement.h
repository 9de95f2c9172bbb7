// Which origins hold a blob: weighted rendezvous hashing within failure domains, the same on every
// node. journal/placement.md gives the reasons.
#pragma once

#include <cstddef>
#include <cstdint>
#include <functional>
#include <span>
#include <vector>

#include "base/hash.h"
#include "net/domains.h"
#include "net/wire.h"

namespace lacuna::net {

inline constexpr size_t kCopies = 3;
inline constexpr size_t kPageCopies = 5;  // In a tier with domains, and more if it has more sites.

// Immutable. Members are named by their index into members(). Among equal members without domains,
// adding or removing one moves only the copies that it gains or had. Otherwise a few more move.
class Placement {
 public:
  using Usable = std::function<bool(size_t member)>;

  explicit Placement(std::vector<Member> members);

  const std::vector<Member>& members() const { return members_; }
  const Domains& domains() const { return domains_; }
  // The members that are not retiring.
  size_t active() const { return active_; }
  // How many owners a blob has. A file has kCopies, or fewer if there are fewer active members.
  size_t copies(BlobKind kind = BlobKind::kFile) const;

  // Every member, best first and retiring members last. The first copies(kind) are the blob's
  // owners. A file's are never all in one domain, and a page's are at every site. A writer gives an
  // absent owner's copy to another member, so a reader walks the whole ranking before it gives up.
  std::vector<size_t> Rank(const Digest& blob) const;
  // The same among the active members that are usable, so that each stand-in is in the domain that
  // needs it. The other active members follow them.
  std::vector<size_t> Rank(const Digest& blob, const Usable& usable) const;

  // The rule of confirmation, for either kind of blob: these members' copies survive the loss of
  // any two origins, and of any one domain. Retiring members count for nothing.
  bool Suffice(std::span<const size_t> holders) const;
  // The fewest `candidates` to add to `holders` so that they suffice, the earlier ones if there is
  // a choice. If they can't suffice, those that bring them nearer to it.
  std::vector<size_t> Complete(std::span<const size_t> holders,
                               std::span<const size_t> candidates) const;
  // The domain of an active member. Without domains, all are in domain 0.
  size_t DomainOf(size_t member) const { return domain_of_[member]; }

 private:
  void MoveOwnersFirst(std::span<size_t> ranking) const;

  std::vector<Member> members_;
  Domains domains_;
  size_t active_ = 0;
  std::vector<uint64_t> seeds_;
  std::vector<size_t> domain_of_;
  std::vector<size_t> quotas_;   // By domain: the most of a file's copies that it should have.
  std::vector<double> weights_;  // By member. Empty if they are all the same.
};

}  // namespace lacuna::net
