// Which host passes a table's frames to which, among the hosts of one site that listen to one
// origin. The origin sends frames only to the tree's *roots*, of which there is usually one.
//
// Every member may read the table. Nobody is trusted: a relay that is slow or lies, or a child that
// complains without cause, only makes more hosts take their frames from the origin.
#pragma once

#include <cstdint>
#include <map>
#include <optional>
#include <set>
#include <vector>

#include "base/clock.h"
#include "net/address.h"

namespace lacuna::net::frames {

// Not thread-safe. It reads no clock and does no I/O, so the simulator runs it too.
class RelayTree {
 public:
  using Member = uint64_t;

  static constexpr size_t kChildrenMax = 32;
  static constexpr size_t kLevelsMax = 3;  // So one root serves 1,056 others.

  // For a new member, or one that has begun to relay. Port 0 means that it does not relay.
  void Join(Member member, const Address& relays_at, Deadline now);
  // Its children get other parents.
  void Leave(Member member, Deadline now);
  // The member's parent has failed it. That one gets no new children for a while, and the member
  // gets another. A member that gets nothing from several parents in a row is probably cut off, and
  // stays a root, for longer each time. It does nothing if the member has been given another parent
  // meanwhile.
  void Complain(Member member, const Address& parent, bool had_served, Deadline now);
  // Moves smaller trees into larger ones, as far as they fit. Call it about once a second.
  void Tidy(Deadline now);

  // Absent for a root.
  std::optional<Address> ParentOf(Member member) const;
  // The members that must be told their parents, since the last call.
  std::set<Member> TakeMoved();
  bool empty() const { return nodes_.empty(); }
  size_t roots() const { return roots_.size(); }

 private:
  struct Node {
    Address relays_at;
    std::optional<Member> parent;
    std::set<Member> children;
    Deadline suspect_until;
    unsigned complaints = 0;  // In a row, each soon after the last.
    Deadline root_until;
  };

  size_t LevelsUnder(Member member) const;  // With its own.
  size_t SizeUnder(Member member) const;    // Likewise.
  std::optional<Member> FindParent(Member member, Deadline now) const;
  std::optional<Member> FindParent(Member member, std::vector<Member> roots, Deadline now) const;
  bool MoveInto(Member member, const std::vector<Member>& roots, Deadline now);
  void Move(Member member, std::optional<Member> parent);

  std::map<Member, Node> nodes_;
  std::set<Member> roots_;
  std::set<Member> moved_;
};

}  // namespace lacuna::net::frames
