#pragma once

#include "format/root.h"

namespace lacuna::format {

// A table that is created under a dropped table's name goes on from that one's last root, so that
// no number ever names two versions. This remark tells its first root from an ordinary append.
inline constexpr const char* kNewTableRemark = "new_table";

inline bool FollowsADrop(const Root& root) { return root.remarks.contains(kNewTableRemark); }

}  // namespace lacuna::format
