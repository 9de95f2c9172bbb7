// `lacuna export`: a version as a folder of plain Parquet files that all have the same columns.
#pragma once

#include <cstdint>
#include <functional>
#include <optional>
#include <span>
#include <string>
#include <vector>

#include "base/file.h"
#include "base/result.h"
#include "format/byte_source.h"
#include "format/file_entry.h"
#include "format/root.h"
#include "format/rows/file_columns.h"
#include "publish/head/table.h"
#include "publish/workspace.h"

namespace lacuna::publish {

// Writes the rows of `input` as these columns: see query/inspect/rewrite.h. No input means no rows.
// `provenance` is the value for format::kProvenanceKey.
using Rewriter = std::function<Status(const format::ByteSource* input,
                                      std::span<const format::ExportColumn> columns, File& output,
                                      std::string_view provenance)>;

struct ExportTarget {
  Path folder;
  bool values_in_files = false;  // even where `column=value` folders would give them
};

// Writes `files`, which belong to `root`, into a folder that must be absent or empty. A file is
// copied as it is if it has just the version's columns, in the same Parquet types as the others,
// and is otherwise rewritten to have them. Either way it keeps its writer's metadata.
// Nothing but a hidden folder appears until every file is checked and durable.
Status Export(Table& table, const format::Root& root, std::span<const format::FileEntry> files,
              const ExportTarget& target, const Rewriter& rewrite, const Workspace& workspace);

}  // namespace lacuna::publish
