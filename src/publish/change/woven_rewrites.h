// An export writes corrected rows into the files that they correct. So a rewrite of such files must
// replace both sides, or it would double those rows or lose them.
#pragma once

#include <span>

#include "format/moves/succession.h"
#include "publish/change/change.h"

namespace lacuna::publish {

// Fails with kConflict (rows_in_doubt) if it takes one side, and its number of rows does not show
// that it has just those files' own. `successions` are the change's.
Status CheckRewriteTakesBothSides(Table& table, const format::Tree& before, const Change& change,
                                  const format::Moves& moves,
                                  std::span<const format::Succession> successions);

}  // namespace lacuna::publish
