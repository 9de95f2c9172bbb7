// Keeps each corrected row in its place through a publish: see format/moves/moves.h.
#pragma once

#include "base/result.h"
#include "format/tree/tree_edit.h"
#include "publish/change/arrangement.h"

namespace lacuna::publish {

// What a change has done to the files of the tree `before`.
struct Rearranged {
  const format::Tree& before;
  const Removed& removed;
  const Arrivals& arrivals;
  const Arranged& arranged;
  const format::TreeEdit& edit;
};

// `draft` has the edited tree.
Status CarryMoves(Table& table, const Change& change, const Rearranged& done,
                  const Workspace& workspace, Draft& draft);

}  // namespace lacuna::publish
