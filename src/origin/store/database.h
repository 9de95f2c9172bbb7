#pragma once

#include <memory>
#include <string>

#include "base/file.h"
#include "base/result.h"
#include "base/sqlite.h"

namespace lacuna::origin {

// Opens a database and checks its structure. Damage is kCorrupt.
Result<std::unique_ptr<Database>> OpenChecked(FileSystem& file_system, const Path& path,
                                              const std::string& schema);

// Renames a damaged database to `path`.damaged, so that the next open makes an empty one.
Status SetAside(FileSystem& file_system, const Path& path, const Error& damage);

}  // namespace lacuna::origin
