// Giving a table just the columns and types that its files call for, once others have left.
#pragma once

#include <span>
#include <string>
#include <vector>

#include "base/result.h"
#include "format/root.h"
#include "publish/change/change.h"

namespace lacuna::publish {

// Takes out of `draft` each column that no file gives, unless it was renamed or typed, and gives
// the others the types that a new table of these files would have, where theirs are wider. It comes
// after the edits of columns, and before the `arriving` files are admitted. A type whose bounds
// differ takes a new id, in the `staying` entries too. Returns notes for the user.
// Without Change::refit_columns it only infers the types of the columns from folders again.
//
// It reads the footers of the first and last files that have each column, and the rest only if
// those and the arriving files leave some column unexplained. Floats that may all be whole are read
// through Change::remover.
Result<std::vector<std::string>> RefitColumns(Table& table, format::Root& draft,
                                              const Change& change,
                                              std::span<const StagedFile* const> arriving,
                                              std::span<format::FileEntry> staying);

// Whether the table had that column, or a struct's field at that path, until its last file left.
bool HasLeftWithItsFiles(const format::Root& root, const std::string& path);

}  // namespace lacuna::publish
