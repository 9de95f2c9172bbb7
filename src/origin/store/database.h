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

// Its two halves, of which only the second reads every page.
Result<std::unique_ptr<Database>> OpenUnchecked(FileSystem& file_system, const Path& path,
                                                const std::string& schema,
                                                Database::Readers readers);
Status CheckPages(Database& database, const Path& path);

// Whether that failure to read the database will last.
bool IsDamage(FileSystem& file_system, const Path& path, const Error& failure);

// Renames a damaged database to `path`.damaged, so that the next open makes an empty one.
Status SetAside(FileSystem& file_system, const Path& path, const Error& damage);

// Raises its format number, so that 0.3.0 refuses to start on the folder. It would otherwise take
// what it can't read for damage.
Status MarkSwitched(Database& database);

}  // namespace lacuna::origin
