// `lacuna rollback`: a new version with an earlier one's files and columns.
#pragma once

#include <string>

#include "base/result.h"
#include "publish/publish.h"

namespace lacuna::publish {

// Fails with kConflict if another commit lands meanwhile, since the user has not seen what that
// would undo. An empty `commit_id` means that one is chosen and remembered.
Result<Receipt> Rollback(Table& table, const std::string& version, const std::string& commit_id,
                         const Workspace& workspace);

}  // namespace lacuna::publish
