#include "origin/catalog/fates.h"

#include <algorithm>
#include <set>

namespace lacuna::origin {
namespace {

// Whether `longer` went on with a table that `shorter` has dropped. Its versions would then undo
// the drop, and the drop would free theirs.
bool GoesOnAfterDrop(const TableState& longer, const TableState& shorter) {
  return shorter.dropped() && !longer.retention.Dropped(shorter.head);
}

// Whether `shorter` would undo the drop of versions that it never had.
bool HasMissedDrop(const TableState& longer, const TableState& shorter) {
  return longer.retention.Dropped(shorter.head + 1);
}

// A later word on what stays says nothing of versions that it did not know, which may be kept, or
// have lost their files.
void KeepUnknownFates(const TableState& earlier, uint64_t known_through, Retention& later) {
  std::set<uint64_t> expired;
  for (uint64_t number = known_through + 1; number <= earlier.head; ++number) {
    if (earlier.retention.Expired(number)) expired.insert(number);
  }
  later.Expire(expired);
  const auto& kept = earlier.retention.kept;
  later.kept.insert(kept.upper_bound(known_through), kept.end());
}

bool HaveSeenAlike(const Retention& one, const Retention& other) {
  return one.seen_through == other.seen_through && one.unseen == other.unseen;
}

}  // namespace

bool DisputeADrop(const TableState& one, const TableState& other) {
  if (one.head == other.head) return false;
  const TableState& longer = one.head > other.head ? one : other;
  const TableState& shorter = one.head > other.head ? other : one;
  return longer.retention.revision < shorter.retention.revision &&
         (GoesOnAfterDrop(longer, shorter) || HasMissedDrop(longer, shorter));
}

Retention JoinFates(const TableState& preferred, const TableState& other) {
  const bool is_overruled = other.retention.revision > preferred.retention.revision;
  const TableState& later = is_overruled ? other : preferred;
  const TableState& earlier = is_overruled ? preferred : other;
  Retention joined = later.retention;
  const bool is_tie = earlier.retention.revision == joined.revision;
  if (!is_tie) KeepUnknownFates(earlier, later.head, joined);
  AddSeen(earlier.retention, earlier.head, joined);
  // A ledger passes on only what has a higher revision than the other's.
  if (joined != later.retention || (is_tie && !HaveSeenAlike(joined, earlier.retention))) {
    ++joined.revision;
  }
  return joined;
}

void AddSeen(const Retention& other, uint64_t through, Retention& retention) {
  through = std::min(through, other.seen_through);
  std::erase_if(retention.unseen, [&](uint64_t number) {
    return number <= through && !other.unseen.contains(number);
  });
  if (through <= retention.seen_through) return;
  retention.unseen.insert(other.unseen.upper_bound(retention.seen_through),
                          other.unseen.upper_bound(through));
  retention.seen_through = through;
}

}  // namespace lacuna::origin
