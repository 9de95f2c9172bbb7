// The order of some of a version's rows, for a tree that is made up of just those.
#pragma once

#include <span>

#include "base/result.h"
#include "format/moves/moves.h"
#include "format/tree/tree.h"

namespace lacuna::format {

// `files` are the tree's, with more marks. One that only another version has keeps its rows
// together.
Result<Moves::Builder> MovesAmong(std::span<const FileEntry> files, const Tree& tree,
                                  PageSource& pages);

}  // namespace lacuna::format
