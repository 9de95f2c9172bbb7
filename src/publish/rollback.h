// `lacuna rollback`: a new version with an earlier one's files and columns.
#pragma once

#include <string>

#include "base/result.h"
#include "publish/head/commit.h"
#include "publish/workspace.h"

namespace lacuna::publish {

// Fails with kConflict if another commit lands meanwhile, since the user has not seen what that
// would undo. `commit_id` is the user's, or empty.
Result<Outcome> Rollback(Table& table, const std::string& version, const std::string& commit_id,
                         const Workspace& workspace);

}  // namespace lacuna::publish
