// What versions' trees say of the rows that came and went.
#pragma once

#include "base/result.h"
#include "format/changes/balance.h"
#include "format/changes/changes.h"
#include "format/root.h"

namespace lacuna::format {

// The rows of files that only one of the trees has, and those that only one has marked.
Result<Balance> CompareTrees(const Tree& earlier, const Tree& later, PageSource& pages);

// A version that only moved rows to other files has inputs and outputs with the same rows, so
// adding one to each side of a balance changes nothing. This does so for each such version that
// makes one of the files that went cancel. It reads no more roots than those files' rows are worth.
Status UndoMerges(const Root& earlier, const Root& later, TableHistory& history, Balance& balance);
// The same, but it does nothing if a merge's output has lost rows since. The rows that came could
// then lie partly in its inputs and partly in its successor, whose positions can't be compared.
Status UndoMergesInOrder(const Root& earlier, const Root& later, TableHistory& history,
                         Balance& balance);

}  // namespace lacuna::format
