// The files of a table that store values which it passes over, though a new copy would give them.
// That is so once a column has been dropped, and let in again.
#pragma once

#include <set>
#include <string>

#include "base/result.h"
#include "publish/change/change.h"

namespace lacuna::sync {

struct UnreadValues {
  std::set<std::string> files;
  std::string column;  // one of the names that they are stored under
  // One of those files in which another name has come to mean another column, if there is one.
  std::string misleading;
};

// Reads every footer. Without `counts_absent`, only names that a column takes today count.
Result<UnreadValues> FindUnreadValues(publish::Table& table, const format::Root& head,
                                      bool counts_absent);

}  // namespace lacuna::sync
