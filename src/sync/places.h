// Keeps the files that a sync reads again where they were in the table's order.
#pragma once

#include "sync/difference.h"

namespace lacuna::sync {

// Call after Difference::Complete. Names the leaving file whose place each such file takes, and
// puts those files in the order that their rows had, which need not be the source's. In a
// lake, a file that has lost or regained rows under another name counts as read again.
Status KeepPlaces(publish::Table& table, const format::Tree& tree, const Difference& difference,
                  bool is_lake, publish::Change& change);

}  // namespace lacuna::sync
