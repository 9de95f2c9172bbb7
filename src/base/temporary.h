// Files that a command makes for its own use.
#pragma once

#include <memory>

#include "base/file.h"
#include "base/result.h"

namespace lacuna {

// It has no name, so a killed command leaves nothing behind.
Result<std::unique_ptr<File>> OpenTemporary(const Path& folder);

}  // namespace lacuna
