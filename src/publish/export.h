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
#include "publish/head/table.h"
#include "publish/workspace.h"

namespace lacuna::publish {

// A column of an exported file. It is null if it has neither a source nor a constant.
struct ExportColumn {
  std::string name;
  std::string type;
  std::optional<uint32_t> source;       // a top-level column of the input
  std::optional<std::string> constant;  // a folder's value
  std::string source_type;              // as the input's seal has it
};

// Where a file has each of a version's columns. With no footer, none has a source.
std::vector<ExportColumn> ColumnsOfFile(std::span<const format::Column> columns,
                                        const format::FileEntry& file,
                                        const format::Footer* footer);

// Writes the rows of `input` as these columns: see query/inspect/rewrite.h. No input means no rows.
// `provenance` is for input/provenance.h's key.
using Rewriter =
    std::function<Status(const format::ByteSource* input, std::span<const ExportColumn> columns,
                         const Path& output, std::string_view provenance)>;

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
