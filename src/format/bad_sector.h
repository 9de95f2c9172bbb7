// Tells a database with a bad sector from other failures of its disk, which may pass.
#pragma once

#include "base/file.h"

namespace lacuna::format {

// It reads all of the database and of its log.
bool HasBadSector(FileSystem& file_system, const Path& database);

}  // namespace lacuna::format
