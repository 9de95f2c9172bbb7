// Telling a table from an earlier one of the same name. A table that is created under a dropped
// table's name goes on from that one's last root and keeps its UUID, so that no number ever names
// two versions, and no host's floor goes back.
#pragma once

#include "format/root.h"

namespace lacuna::format {

// This remark tells a commit to a dropped table's name from an ordinary append.
inline constexpr const char* kNewTableRemark = "new_table";
// With the UUID, this property is a table's identity. The first table of a name has none.
inline constexpr const char* kFirstVersionProperty = "first_version";

inline bool FollowsADrop(const Root& root) { return root.remarks.contains(kNewTableRemark); }

// The number of the first version of the table that `root` is of, or 0 for a name's first table.
uint64_t FirstVersionNumber(const Root& root);

// Whether two versions under one name, in either order, are of the same table.
bool SameTable(const Root& one, const Root& other);

}  // namespace lacuna::format
