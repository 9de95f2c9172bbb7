// A version's Moves, as the pages that its root names. docs/formats.md has their layout.
#pragma once

#include <span>
#include <vector>

#include "base/result.h"
#include "format/moves/moves.h"
#include "format/root.h"
#include "format/tree/page.h"

namespace lacuna::format {

// Gives them to `tree`, which has its rows already, and adds the pages to be stored.
Status StoreMoves(Moves::Builder moves, Tree& tree, std::vector<PagePtr>& pages);

// Fails with kCorrupt, or as the source does. It reads no page if no row is moved.
Result<Moves> LoadMoves(const Tree& tree, PageSource& source);
// Its two steps.
Result<std::vector<PagePtr>> LoadMovePages(const Tree& tree, PageSource& source);
Result<Moves> DecodeMoves(const Tree& tree, std::span<const PagePtr> leaves);

}  // namespace lacuna::format
