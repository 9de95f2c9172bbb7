// A file that comes after a column was dropped is stored without that column, since whoever may
// read the table may also copy its files.
//
// The staged file keeps the id of the user's file. Its schema lists the columns that are stored, in
// their places, and then those that were left out, with an empty type. So a commit can still name
// them, and can tell whether the file suits the columns that are dropped by then.
#pragma once

#include <span>
#include <string>
#include <vector>

#include "base/result.h"
#include "format/root.h"
#include "format/rows/evaluator.h"
#include "format/seal.h"
#include "publish/input/schema_change.h"
#include "publish/input/staged_file.h"

namespace lacuna::publish {

inline bool IsStored(const format::FileFacts::Column& column) { return !column.type.empty(); }

// The names that are dropped once a commit of `file` has made these edits to `root`.
std::vector<std::string> DroppedAfter(const format::Root& root, const ColumnEdits& edits,
                                      const StagedFile& file);

// Fails with `code` (table_changed) unless the file leaves out just those of its columns that are
// `dropped`. Staging it again mends that. A file that the table has had before always passes.
Status CheckDroppedColumns(std::span<const std::string> dropped, const StagedFile& file,
                           Code code = Code::kConflict);

// `staged` describes `sealed`, of which `facts` tell. All three lose the `dropped` columns. Fails
// with kInvalid (columns_changed) if no other would be left.
Status LeaveOutDropped(std::span<const std::string> dropped, SchemaPool& schemas,
                       format::FileFacts& facts, format::SealedFile& sealed, StagedFile& staged);

}  // namespace lacuna::publish
